package storage

import (
	"fmt"
	"os"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/testbed/seeded"
	"kestrel.example/treecache/testbed/standin"
)

// cost returns the stand-in's operations during do.
func (j *job) cost(do func()) int64 {
	before := j.server.Counts().Ops.Total
	do()
	return j.server.Counts().Ops.Total - before
}

func TestEachItemCostsItsLeast(t *testing.T) {
	t.Parallel()
	s := onStandIn(t)
	s.write("a/b/c/small", noise(item.ChunkSize), "a/b/c/later", "text", "a/b/c/large", large, "a/b/c/empty", "", "a/b/c/d/x", "")
	s.link("a/b/c/link", "small")
	j := s.start()
	j.list("a/b/c")

	const way = 2 // every other directory above, since a FUSE server may go by paths
	assert.EqualValues(t, 3+way, j.cost(func() { j.stat("a/b/c/small") }))
	assert.EqualValues(t, 3+way, j.cost(func() { j.stat("a/b/c/link") }))
	assert.EqualValues(t, 3+way, j.cost(func() { j.stat("a/b/c/empty") }))
	assert.EqualValues(t, 2+way, j.cost(func() { j.stat("a/b/c/large") }))
	assert.EqualValues(t, 3+2*way, j.cost(func() { j.list("a/b/c/d") }))
	time.Sleep(standin.CacheTime + 100*time.Millisecond)
	assert.EqualValues(t, 3+way, j.cost(func() { j.stat("a/b/c/later") }), "no ancestor is walked again")
	assert.EqualValues(t, (2+way)*3, j.cost(func() { j.gives("a/b/c/large", large) }))

	counts := j.server.Counts()
	assert.Equal(t, 1, counts.MostFetches)
	_, bytes := j.Counts()
	assert.Equal(t, counts.Ops.Bytes, bytes)
}

func TestAnUrgentStatPassesADirectorysOthersAndIsAsFresh(t *testing.T) {
	t.Parallel()
	s := onStandIn(t)
	s.write("d/guessed", "text", "d/urgent", "text", "d/cached", "text")
	s.start().stat("d/cached")
	s.write("d/cached", "longer text")
	j := s.start()
	dir := j.stat("d")
	j.list("d")
	ask := func(name string, urgent bool) (e item.Entry) {
		row, err := j.row(j.abs(name), dir)
		require.NoError(t, err)
		answer, err := j.Entry(t.Context(), EntryRequest{Path: j.abs(name), Parent: dir, Listed: row, Urgent: urgent}, nil)
		require.NoError(t, err)
		e, err = answer.Entry()
		require.NoError(t, err)
		return e
	}
	h := j.handles.get(j.abs("d"), true)
	defer h.release()
	h.forcers.Add(worthWaitingFor)
	const way = 1
	assert.EqualValues(t, 1+way, j.cost(func() { ask("d/guessed", false) }))
	h.forcing.Lock()
	defer h.forcing.Unlock()
	assert.EqualValues(t, 2+way, j.cost(func() { ask("d/urgent", true) }))
	assert.EqualValues(t, len("longer text"), ask("d/cached", true).Size)
}

func TestRemovedFileIsLookedUpOnceForAllItsChunks(t *testing.T) {
	t.Parallel()
	s := onStandIn(t)
	s.write("d/large", large)
	j := s.start()
	j.stat("d/large")
	s.remove("d/large")
	j.changeRoot()
	var all sync.WaitGroup
	for i := range uint32(12) {
		all.Go(func() {
			_, err := j.chunkOf("d/large", i%3)
			assertRefusal(t, unix.ESTALE, err)
		})
	}
	all.Wait()
	assert.LessOrEqual(t, s.server.Counts().MostFetches, 2, "a client asks twice about a name that it had")
}

func TestRemovedDirectoryIsLookedUpOnceForAllBelowIt(t *testing.T) {
	t.Parallel()
	s := onStandIn(t)
	const subdirs = 12
	below := func(i int, name string) string { return fmt.Sprintf("d/removed/%d/%s", i, name) }
	for i := range subdirs {
		s.write(below(i, "a"), "a", below(i, "b"), "b")
	}
	j := s.startWith(Config{Removals: new(ownRemovals)})
	for i := range subdirs {
		j.list(below(i, ""))
	}
	s.remove("d/removed")
	for _, name := range []string{"a", "b"} {
		j.changeRoot()
		var all sync.WaitGroup
		for i := range subdirs {
			all.Go(func() { j.refuses(below(i, name), unix.ESTALE) })
		}
		all.Wait()
	}
	assert.LessOrEqual(t, s.server.Counts().MostFetches, 2, "a client asks twice about a name that it had")
}

func TestNothingIsReadWithoutItsPermit(t *testing.T) {
	t.Parallel()
	s := onStandIn(t)
	s.write("d/file", "text")
	s.link("d/link", "file")
	j := s.start()
	for _, name := range []string{"d/file", "d/link"} {
		row, err := j.row(j.abs(name), j.stat("d"))
		require.NoError(t, err)
		request := EntryRequest{Path: j.abs(name), Parent: j.stat("d"), Listed: row, Inline: true}
		request.Permit = func() error { return os.ErrClosed }
		_, err = j.Entry(t.Context(), request, NewBuffer())
		assert.ErrorIs(t, err, ErrNothingRead)
	}
	ops := j.server.Counts().Ops
	assert.Zero(t, ops.Reads+ops.Readlinks)
}

func TestOneChunkBringsNoReadahead(t *testing.T) {
	t.Parallel()
	s := onStandIn(t)
	s.write("large", large)
	j := s.start()
	_, err := j.chunkOf("large", 0)
	require.NoError(t, err)
	time.Sleep(300 * time.Millisecond) // readahead would go on after the read
	assert.EqualValues(t, item.ChunkSize, j.server.Counts().Ops.Bytes)
}

func TestReadsThatEndDuringAStatShareOneThatFollowsThemAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			g            groupStat
			all          sync.WaitGroup
			clock, stats atomic.Int64
		)
		const reads = 64
		answer := make(chan struct{})
		look := func() (stat, error) { //nolint:unparam // the type that validate takes
			began := clock.Add(1)
			if stats.Add(1) == 1 {
				<-answer
			}
			return stat{Entry: item.Entry{Size: began}}, t.Context().Err()
		}
		for range reads {
			all.Go(func() {
				var ended int64
				st, err := g.validate(alone{}, func() { ended = clock.Add(1) }, look)
				assert.NoError(t, err)
				assert.Greater(t, st.Size, ended)
			})
			synctest.Wait()
		}
		assert.EqualValues(t, 1, stats.Load(), "the first read waits for no other")
		close(answer)
		all.Wait()
		assert.EqualValues(t, 2, stats.Load())
	})
}

func TestAStatWaitsForReadsThatAreUnderWayButNotForLong(t *testing.T) {
	const statTime = 10 * time.Millisecond
	for _, c := range []struct {
		reads       int
		apart, wait time.Duration // of the first
		stats       int64
	}{
		{1, 0, 0, 1},
		{8, time.Millisecond, 7 * time.Millisecond, 1},
		{fullGroup + 8, time.Millisecond / 2, (fullGroup - 1) * time.Millisecond / 2, 2},
		{2, time.Minute, longestWait, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			var (
				g     groupStat
				all   sync.WaitGroup
				stats atomic.Int64
			)
			read := func(took time.Duration) {
				_, _ = g.validate(alone{}, func() { time.Sleep(took) }, func() (stat, error) {
					stats.Add(1)
					time.Sleep(statTime)
					return stat{}, nil
				})
			}
			read(0) // shows how long a stat takes
			stats.Store(0)
			for i := 1; i < c.reads; i++ {
				all.Go(func() { read(time.Duration(i) * c.apart) })
			}
			synctest.Wait()
			began := time.Now()
			read(0)
			assert.Equal(t, c.wait+statTime, time.Since(began))
			all.Wait()
			assert.Equal(t, c.stats, stats.Load())
		})
	}
}

func TestBudgetLimitsOperations(t *testing.T) {
	t.Parallel()
	s := onDisk(t)
	for i := range 30 {
		s.write(fmt.Sprint(i), "text")
	}
	began := time.Now()
	j := s.startWith(Config{OpsPerSecond: 200})
	for i := range 30 {
		j.gives(fmt.Sprint(i), "text")
	}
	calls, _ := j.Counts()
	assert.GreaterOrEqual(t, calls, int64(90))
	assert.LessOrEqual(t, float64(calls), 200*time.Since(began).Seconds()+3)
}

func TestDescriptorsAreBoundedAndAllClosed(t *testing.T) {
	s := onDisk(t)
	open := func() (n int) {
		fds, err := os.ReadDir("/proc/self/fd")
		require.NoError(t, err)
		for _, fd := range fds {
			if target, _ := os.Readlink("/proc/self/fd/" + fd.Name()); strings.HasPrefix(target, s.top) {
				n++
			}
		}
		return n
	}
	for i := range 10 {
		s.write(fmt.Sprint(i, "/d/large"), large)
	}
	j := s.start()
	j.handles.dirs.Resize(3)
	j.handles.files.Resize(2)
	for range 2 {
		for i := range 10 {
			j.gives(fmt.Sprint(i, "/d/large"), large)
		}
	}
	assert.LessOrEqual(t, open(), 3+2*2)
	require.NoError(t, j.Close())
	assert.Zero(t, open())
}

// BenchmarkTree reads a whole seeded tree from throttled storage, with as many
// calls in flight as the root has.
func BenchmarkTree(b *testing.B) {
	stack, err := seeded.Preset(seeded.Stack, "full", 1)
	require.NoError(b, err)
	input := seeded.Spec{Kind: seeded.Input, Seed: 1, Files: 16, Bytes: 8 << 30}
	for _, spec := range []seeded.Spec{stack, input} {
		b.Run(string(spec.Kind), func(b *testing.B) {
			for b.Loop() {
				readTree(b, spec)
			}
		})
	}
}

func readTree(b *testing.B, spec seeded.Spec) {
	tree, err := seeded.New(spec)
	require.NoError(b, err)
	j := standIn(b, standin.Config{Ops: standin.DefaultOps, Trees: []standin.Tree{{Name: "t", Spec: spec}}}).start()
	var calls errgroup.Group
	calls.SetLimit(32)
	for _, dir := range tree.Dirs {
		j.list(path.Join("t", dir))
	}
	dirOps := j.server.Counts().Ops.Total
	for _, f := range tree.All() {
		calls.Go(func() error {
			defer j.bodies.Delete(j.abs("t/" + f.Path))
			_, err := j.ask("t/" + f.Path)
			return err
		})
	}
	require.NoError(b, calls.Wait())
	fileOps, chunks := j.server.Counts().Ops.Total, 0
	for _, f := range tree.All() {
		for index := range j.stat("t/" + f.Path).Chunks() {
			chunks++
			calls.Go(func() error { _, err := j.chunkOf("t/"+f.Path, index); return err })
		}
	}
	require.NoError(b, calls.Wait())

	counts := j.server.Counts()
	require.Equal(b, 1, counts.MostFetches)
	b.ReportMetric(float64(counts.Ops.Total), "ops")
	b.ReportMetric(float64(dirOps)/float64(len(tree.Dirs)), "ops/dir")
	b.ReportMetric(float64(fileOps-dirOps)/float64(spec.Files), "ops/file")
	b.ReportMetric(float64(counts.Ops.Total-fileOps)/float64(chunks), "ops/chunk")
}
