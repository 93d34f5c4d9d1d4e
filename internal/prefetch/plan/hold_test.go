package plan

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

const heldInput = 1 << 30

var held = item.Opening{Input: heldInput, Room: 200 << 20}

func entriesOf(paths []string) (keys []item.Key) {
	for _, p := range paths {
		keys = append(keys, item.EntryOf(p))
	}
	return keys
}

func TestAHoldLoadsAllTheSoftwareOfATraceAndNotItsData(t *testing.T) {
	inWorld(t, func(w *world) {
		code, data := w.files("/sw", 20*stepNames, 100), w.files("/data", 2*stepNames, 100)
		w.start(job.Spec{Software: []string{"/sw"}}, entriesOf(append(code, data...))...)
		assert.Len(t, w.stored, firstSteps*stepNames)

		over, end := context.WithCancel(w.t.Context())
		end()
		w.plan.LoadSoftware(over, held, 0)
		assert.Len(t, w.stored, firstSteps*stepNames, "ranks that run must earn their steps")

		w.plan.LoadSoftware(w.t.Context(), held, 0)
		assert.Len(t, w.stored, len(code))
		assert.True(t, w.named[code[len(code)-1]])
		assert.Zero(t, w.fetched(item.KindEntry, "/data"))
	})
}

func TestSoftwareThatIsLoadedInAHoldLeavesTheInputItsRoom(t *testing.T) {
	inWorld(t, func(w *world) {
		const size = 128 << 10
		w.start(job.Spec{Software: []string{"/sw"}}, entriesOf(w.files("/sw", 3000, size))...)
		w.plan.LoadSoftware(w.t.Context(), held, 0)
		fetched := int64(w.fetched(item.KindEntry, "/sw")) * size
		assert.InDelta(t, held.Room, fetched, stepNames*size)
	})
}

func TestAHoldLoadsASnapshotWithNoTraceOnlyIfThatIsCheap(t *testing.T) {
	for _, c := range []struct {
		input, saved int64
		loaded       bool
	}{{heldInput, 100 << 20, true}, {heldInput / 4, 100 << 20, false}, {100 * heldInput, 300 << 20, false}} {
		inWorld(t, func(w *world) {
			w.tree(30)
			large := w.files("/sw/lib", 1, 3*item.ChunkSize)[0]
			w.start(job.Spec{SavedDirs: []string{"/sw"}})
			w.plan.LoadSoftware(w.t.Context(), item.Opening{Input: c.input, Room: held.Room}, c.saved)
			if !c.loaded {
				assert.Empty(t, w.ahead, fmt.Sprint(c))
				return
			}
			assert.Len(t, w.stored, 300)
			assert.Equal(t, 3, w.fetched(item.KindChunk, large))
			assert.Zero(t, w.stored[large], "the trace must see which parts of it are read")
		})
	}
}

func TestAHoldLoadsLiveSoftwareWithNoTraceButNotItsInput(t *testing.T) {
	inWorld(t, func(w *world) {
		w.tree(30)
		w.files("/sw/data", 10, 100)
		w.files("/beside", 10, 100)
		large := w.files("/sw/lib", 1, 3*item.ChunkSize)[0]
		w.start(job.Spec{Software: []string{"/sw"}, Paths: []string{"/sw/data"}})
		w.plan.LoadSoftware(w.t.Context(), item.Opening{Input: 4 * heldInput, Room: held.Room}, 0)
		assert.Len(t, w.stored, 300)
		assert.Equal(t, 3, w.fetched(item.KindChunk, large))
		assert.Zero(t, w.stored[large], "the trace must see which parts of it are read")
		assert.Zero(t, w.fetched(item.KindEntry, "/sw/data/")+w.fetched(item.KindEntry, "/beside"))
	})
}

func TestGuessesAtLiveSoftwareCostLessThanTheInput(t *testing.T) {
	for _, size := range []int64{100, item.ChunkSize, 20 * item.ChunkSize} {
		inWorld(t, func(w *world) {
			w.files("/sw/a", 1000, size)
			w.start(job.Spec{Software: []string{"/sw"}})
			w.plan.LoadSoftware(w.t.Context(), held, 0)
			names := int64(w.fetched(item.KindEntry, "/sw/a/"))
			bytes := int64(w.fetched(item.KindChunk, "/sw/a/")) * item.ChunkSize
			if size <= item.ChunkSize {
				bytes = names * size
			}
			assert.Positive(t, bytes)
			assert.LessOrEqual(t, bytes, int64(heldInput/blindShare))
			assert.LessOrEqual(t, names, int64(heldInput/item.ChunkSize/chunksPerName))
		})
	}
}
