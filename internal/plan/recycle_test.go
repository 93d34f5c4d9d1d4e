package plan

import (
	"context"
	"maps"
	"path"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/plan/trace"
	"kestrel.example/treecache/internal/view"
)

// A longLaunch has two ranks, and a trace in which each file is a step.
type longLaunch struct {
	*world
	steps []string

	mu sync.Mutex // guards gone
	// gone holds how many bytes of each file are out of the page cache.
	gone map[string]int64
}

func inLongLaunch(t *testing.T, test func(*longLaunch)) {
	inWorld(t, func(w *world) {
		l := &longLaunch{world: w, steps: w.files("/sw", 80, stepBytes), gone: map[string]int64{}}
		for _, p := range l.steps {
			w.content[p] = "data"
		}
		w.recorder = new(trace.Recorder)
		w.start(job.Spec{SavedDirs: []string{"/sw"}})
		w.plan.Pages, w.plan.Ranks = l, func() int { return 2 }
		test(l)
	})
}

func (l *longLaunch) Drop(path string, _, length int64) { l.change(path, length) }

func (l *longLaunch) ReadAhead(path string, _, length int64) { l.change(path, -length) }

func (l *longLaunch) change(path string, by int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.gone[path] += by
}

func (l *longLaunch) dropped() []string { return slices.Sorted(maps.Keys(l.gone)) }

func (l *longLaunch) readWhole() *trace.Trace {
	var r trace.Recorder
	for _, p := range l.steps {
		r.Read(r.Found(path.Dir(p), path.Base(p)), trace.Range{Length: stepBytes})
	}
	return r.Trace()
}

func (l *longLaunch) replayInDearMemory(t *trace.Trace) {
	l.plan.touch.note(dearBytes, time.Second)
	l.plan.Replay(t)
	synctest.Wait()
}

// A thread is a rank's context.
type thread struct {
	context.Context
	number uint32
	again  *bool
}

func (t thread) Value(key any) any {
	return map[any]any{view.ThreadKey{}: t.number, view.AgainKey{}: t.again}[key]
}

// walk has a rank find files, and reports whether the kernel would ask for any of them again.
func (l *longLaunch) walk(rank uint32, paths ...string) (again bool) {
	for _, p := range paths {
		_, err := view.Resolve(thread{l.t.Context(), rank, &again}, l.top, p)
		require.NoError(l.t, err)
		synctest.Wait()
	}
	return again
}

func TestOnlyWhatEveryRankHasPassedIsDropped(t *testing.T) {
	inLongLaunch(t, func(l *longLaunch) {
		l.replayInDearMemory(l.readWhole())
		assert.True(t, l.walk(1, l.steps[:20]...), "the second rank must be seen too")
		assert.Empty(t, l.gone)
		l.walk(2, l.steps[:10]...)
		assert.Equal(t, l.steps[:10-gatesBehind], l.dropped())
		assert.False(t, l.recorder.IsNew())
	})
}

func TestNothingIsDroppedUnlessItIsLikelyToPay(t *testing.T) {
	for name, launch := range map[string]func(*longLaunch){
		"memory is cheap": func(l *longLaunch) {
			l.plan.Replay(l.readWhole())
			assert.False(t, l.walk(3, l.steps[0]))
		},
		"the trace is short": func(l *longLaunch) {
			short := l.readWhole()
			short.Uses = short.Uses[:leastRecycled/stepBytes-1]
			l.replayInDearMemory(short)
		},
		"ranks go in another order": func(l *longLaunch) {
			l.replayInDearMemory(l.readWhole())
			slices.Reverse(l.steps[:20])
		},
		"they are libraries": func(l *longLaunch) {
			for _, p := range l.steps {
				l.content[p] = "\x7fELF\x02\x01"
			}
			l.replayInDearMemory(l.readWhole())
		},
		"the caches could not bring them back": func(l *longLaunch) {
			l.plan.Keepable = stepBytes
			l.replayInDearMemory(l.readWhole())
		},
	} {
		inLongLaunch(t, func(l *longLaunch) {
			launch(l)
			l.walk(1, l.steps[:20]...)
			l.walk(2, l.steps[:20]...)
			assert.Empty(t, l.gone, name)
		})
	}
}

func TestFilesThatRanksComeBackForAreRestoredAndThenKept(t *testing.T) {
	var learnt []byte
	inLongLaunch(t, func(l *longLaunch) {
		l.replayInDearMemory(l.readWhole())
		l.walk(1, l.steps[:20]...)
		l.walk(2, l.steps[:20]...)
		before := l.dropped()
		require.NoError(t, l.stat(l.steps[0]).ReadAt(t.Context(), make([]byte, view.KernelRead), 0))
		synctest.Wait()
		assert.EqualValues(t, view.KernelRead, l.gone[l.steps[stepsRestored-1]], "its start shows when ranks are there")
		assert.EqualValues(t, stepBytes, l.gone[l.steps[stepsRestored]])

		l.walk(1, l.steps[20:]...)
		l.walk(2, l.steps[20:]...)
		assert.Equal(t, before, l.dropped())
		require.True(t, l.recorder.IsNew())
		learnt = l.recorder.Trace().Encode()
	})
	inLongLaunch(t, func(l *longLaunch) {
		l.replayInDearMemory(trace.Decode(learnt))
		l.walk(1, l.steps[:20]...)
		l.walk(2, l.steps[:20]...)
		assert.True(t, l.isStored(l.steps[19]))
		assert.Empty(t, l.gone)
	})
}

func TestAFewSlowStoresDoNotMakeMemoryDear(t *testing.T) {
	var m touchMeter
	for range 1000 {
		m.note(item.ChunkSize, 10*dearStore)
		m.note(item.ChunkSize, dearStore/3)
	}
	assert.False(t, m.dear())
	for range dearBytes / item.ChunkSize {
		m.note(item.ChunkSize, 2*dearStore)
	}
	m.note(dearBytes, 0)
	assert.True(t, m.dear(), "and cheap ones that follow are of recycled pages")
}
