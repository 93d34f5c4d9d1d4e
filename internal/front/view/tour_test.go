package view

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

// tourist reads files of a directory in which each has two chunks.
type tourist struct {
	*fakeItems
	t   *testing.T
	dir Node
}

func newTourist(t *testing.T, names ...string) tourist {
	f, content := newFake(), make([]byte, 2*item.ChunkSize)
	for _, name := range names {
		f.file("/d/"+name, content)
	}
	return tourist{f, t, f.open(t, "/d")}
}

// read reads a file up to end, and returns the chunks of other files that this fetched.
func (r tourist) read(name string, end int64) (guessed []item.Key) {
	file, err := r.dir.Lookup(r.t.Context(), name)
	require.NoError(r.t, err)
	r.prefetched = nil
	for off := int64(0); off < end; off += kernelRead {
		require.NoError(r.t, file.ReadAt(r.t.Context(), make([]byte, kernelRead), off))
		time.Sleep(2 * topUpEvery) // on synctest's clock
		synctest.Wait()
	}
	for _, key := range r.prefetched {
		if key.Kind == item.KindChunk && key.Path != "/d/"+name {
			guessed = append(guessed, key)
		}
	}
	return guessed
}

func bothChunks(names ...string) (keys []item.Key) {
	for _, name := range names {
		keys = append(keys, item.ChunkOf("/d/"+name, 0), item.ChunkOf("/d/"+name, 1))
	}
	return keys
}

func TestReadingFilesWholeFetchesTheNextOfTheirKindInProportion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newTourist(t, "a.h5", "b.h5", "c.log", "d.h5", "e.h5", "f.h5", "g.h5", "h.h5")
		assert.Empty(t, r.read("d.h5", 2*item.ChunkSize))
		assert.Equal(t, bothChunks("h.h5", "a.h5"), r.read("g.h5", 2*item.ChunkSize)[:4])
		assert.Subset(t, r.read("a.h5", 2*item.ChunkSize), bothChunks("f.h5"))
		assert.NotContains(t, r.asked, item.EntryOf("/d/c.log"))
	})
}

func TestFilesThatAreReadInPartFetchNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newTourist(t, "a.so", "b.so", "c.so", "d.so", "e.so", "f.so")
		assert.Empty(t, r.read("a.so", item.ChunkSize))
		assert.Empty(t, r.read("b.so", 2*item.ChunkSize))
		r.pending = fullPipeline
		r.read("c.so", item.ChunkSize)
		r.pending = 0
		assert.Empty(t, r.read("d.so", item.ChunkSize), "one that was left unfinished outweighs one that was read whole")
	})
}

func TestGuessesOnlyFillThePipelineUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newTourist(t, "a", "b", "c", "d")
		r.read("a", 2*item.ChunkSize)
		r.pending = fullPipeline
		assert.Empty(t, r.read("b", 2*item.ChunkSize))
		r.pending -= 2 // room for one beside the file's own
		assert.Equal(t, []item.Key{item.ChunkOf("/d/d", 0)}, r.read("c", kernelRead))
	})
}

func TestGuessesStayWithinTheBudget(t *testing.T) {
	tour := newTour(3*item.ChunkSize, "a", 1<<30)
	_, to := tour.guess("b", 1<<30, fullPipeline)
	assert.EqualValues(t, 3*item.ChunkSize, to)
	assert.False(t, tour.hasRoom())
	tour.begin("b", 1<<30)
	assert.True(t, tour.hasRoom())
}

func TestAStreamedFileFetchesOnlyWhatFollowsARun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks = 24
		r := newTourist(t, "b")
		r.file("/d/a", make([]byte, chunks*item.ChunkSize))
		file, p := Streamed(r.open(t, "/d/a")), make([]byte, kernelRead)
		for chunk := int64(chunks - 1); chunk > 0; chunk-- {
			require.NoError(t, file.ReadAt(t.Context(), p, chunk*item.ChunkSize))
		}
		assert.Empty(t, r.prefetched)

		file = Streamed(r.open(t, "/d/a"))
		for off := int64(0); off < chunks*item.ChunkSize; off += kernelRead {
			require.NoError(t, file.ReadAt(t.Context(), p, off))
		}
		time.Sleep(2 * topUpEvery)
		synctest.Wait()
		assert.Len(t, r.prefetched, chunks-1)
	})
}
