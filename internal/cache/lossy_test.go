package cache

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestAReplicaThatHasLostACopyHasItMadeAgainElsewhere(t *testing.T) {
	j := startJob(t, 8, 2)
	require.NoError(t, j.read(j.root(), 0))
	id := j.id(j.chunk(0))
	lossy := j.nodes[j.twoCopies()[1]].store
	lossy.Unchecked(id)[item.ChunkSize/2]++
	require.False(t, lossy.Check(id))
	j.twoCopies()
	require.Equal(t, item.ChunkSize, j.bytesFetched())
}
