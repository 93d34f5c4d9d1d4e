package plan

import (
	"math/rand/v2"
	"path"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/prefetch/trace"
	"kestrel.example/treecache/internal/view"
)

// A starting kernel has a warmer that has yet to make a blank.
type starting struct{ *world }

func (s starting) Fill([]view.File, func([]view.Blank)) { <-s.t.Context().Done() }

func TestTheFirstStepsContentIsAskedForBeforeTheWarmerHasStarted(t *testing.T) {
	inWorld(t, func(w *world) {
		files := w.files("/sw", 2, budget)
		var r trace.Recorder
		for _, base := range []string{"f0000", "f0001"} {
			r.Read(r.Found("/sw", base), trace.Range{Length: budget})
		}
		w.start(job.Spec{Software: []string{"/sw"}})
		w.plan.Start(starting{w})
		w.plan.Replay(r.Trace())
		synctest.Wait()
		assert.Equal(t, budget/2/item.ChunkSize, w.fetched(item.KindChunk, files[0]))
		assert.Zero(t, w.fetched(item.KindChunk, files[1]))
	})
}

func TestOnlySavedStepsRunFarAheadOfTheWarmer(t *testing.T) {
	const passed = firstSteps
	for want, spec := range map[int]job.Spec{
		firstSteps + passed*stepsEarned: {SavedDirs: []string{"/sw"}},
		firstSteps:                      {Software: []string{"/sw"}},
	} {
		inWorld(t, func(w *world) {
			var r trace.Recorder
			files := w.files("/sw", stepsAhead*stepNames, 100)
			for _, p := range files {
				r.Read(r.Found("/sw", path.Base(p)), trace.Range{Length: 100})
			}
			w.start(spec)
			w.plan.Start(stalled{w})
			w.plan.Replay(r.Trace())
			for step := range passed {
				w.stat(files[step*stepNames])
			}
			assert.Len(t, w.stored, want*stepNames)
		})
	}
}

func TestAStalledWarmerHoldsRanksAtFewOfASnapshotsGates(t *testing.T) {
	inWorld(t, func(w *world) {
		steps := w.files("/sw", 80, stepBytes)
		var r trace.Recorder
		for _, p := range steps {
			w.content[p] = "data"
			r.Read(r.Found(path.Dir(p), path.Base(p)), trace.Range{Length: stepBytes})
		}
		w.recorder = new(trace.Recorder)
		w.start(job.Spec{SavedDirs: []string{"/sw"}})
		w.plan.Start(stalled{w})
		w.plan.Replay(r.Trace())
		synctest.Wait()
		began := time.Now()
		for _, p := range steps {
			w.stat(p)
		}
		assert.Equal(t, firstSteps*longestHold, time.Since(began))
	})
}

func TestASnapshotIsFilledAsFarAheadAsHalfOfTheJobsMemory(t *testing.T) {
	const passed = 2 * stepsAhead
	for memory, ahead := range map[int64]int{1 << 20: stepsAhead, 100 * stepBytes: 50} {
		inWorld(t, func(w *world) {
			var r trace.Recorder
			files := w.files("/sw", 2*passed*stepNames, 100)
			for _, p := range files {
				r.Read(r.Found("/sw", path.Base(p)), trace.Range{Length: 100})
			}
			w.start(job.Spec{SavedDirs: []string{"/sw"}})
			w.plan.Memory, w.plan.SnapshotsFit = memory, true
			w.plan.Replay(r.Trace())
			for step := range passed {
				w.stat(files[step*stepNames])
			}
			assert.Len(t, w.stored, (passed+ahead)*stepNames)
		})
	}
}

// Each is a step by itself, so to reach its gate shows no use of any other file.
func TestAFewOfASnapshotsLargeFilesInAnotherOrderEarnOnlyTheirNeighbours(t *testing.T) {
	const steps, gates = 200, 12
	inWorld(t, func(w *world) {
		var r trace.Recorder
		files := w.files("/sw", steps, 100)
		for _, p := range files {
			r.Read(r.Found("/sw", path.Base(p)), trace.Range{Length: stepBytes})
		}
		w.start(job.Spec{SavedDirs: []string{"/sw"}})
		w.plan.Memory, w.plan.SnapshotsFit = 2*steps*stepBytes, true
		w.plan.Replay(r.Trace())
		for gate := range gates {
			w.stat(files[steps-3*(gate+1)])
		}
		assert.Equal(t, firstSteps+gates*stepsEarned, len(w.stored))
	})
}

func TestALaunchInAnotherOrderMakesANewTrace(t *testing.T) {
	const steps = 300
	inWorld(t, func(w *world) {
		var r trace.Recorder
		files := w.files("/sw", steps*stepNames, 100)
		for _, p := range files {
			r.Read(r.Found("/sw", path.Base(p)), trace.Range{Length: 100})
		}
		w.recorder = new(trace.Recorder)
		w.start(job.Spec{SavedDirs: []string{"/sw"}})
		w.plan.Memory, w.plan.SnapshotsFit = 2*steps*stepBytes, true
		w.plan.Replay(r.Trace())
		for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(len(files)) {
			if !w.named[files[i]] { // or the kernel answers
				w.stat(files[i])
			}
		}
		assert.True(t, w.recorder.IsNew())
	})
}
