package readahead

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// kinds reads so many pages of a file at random, and counts the reads of each kind.
func kinds(rd *reader, file view.LargeFile, reads int) map[item.Kind]int {
	counts, random := map[item.Kind]int{}, rand.New(rand.NewPCG(1, 1))
	for range reads {
		counts[rd.note(file, random.Int64N(file.Size)&^4095, 4096).kind]++
	}
	return counts
}

func ofNodes(nodes int64) *reader {
	return newReader(view.Room{Ahead: 256 * mib, Node: 8 * gib, Job: nodes * 8 * gib / 5 * 3})
}

func TestScatteredReadsBringOnlyTheirPagesToTheNode(t *testing.T) {
	rd := ofNodes(6)
	assert.Greater(t, kinds(rd, newFile(256*mib), 1000)[item.KindSlice], 1000-2*fewChunks)
	require.InDelta(t, 256, len(rd.fetched), 8, "the file is fetched ahead, but only for its keepers")
	for _, key := range rd.fetched {
		require.Equal(t, item.KindSlice, key.Kind)
	}
}

func TestChunksComeWholeWhereSlicesWouldCostMore(t *testing.T) {
	library := hugeFile()
	library.Path += ".so"
	assert.Zero(t, kinds(ofNodes(6), library, 1000)[item.KindSlice])
	assert.Zero(t, kinds(ofNodes(1), hugeFile(), 1000)[item.KindSlice])
	assert.Zero(t, kinds(ofNodes(9600), hugeFile(), 1000)[item.KindSlice], "it has too few keepers")
	assert.InDelta(t, 32*slicesPerChunk, kinds(ofNodes(6), newFile(32*mib), 8000)[item.KindSlice], 16*slicesPerChunk)
}
