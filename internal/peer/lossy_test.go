package peer

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestAKeeperThatHasLostACopyHasItMadeAgainElsewhere(t *testing.T) {
	j := startJob(t, 8, 2)
	require.NoError(t, j.read(j.root(), 0))
	id := j.id(j.chunk(0))
	keepers := j.root().topology.Keepers(id)
	j.eventually("two copies", func() bool { return j.keeps(keepers[0]) && j.keeps(keepers[1]) })
	lossy := j.nodes[keepers[1]].store
	lossy.Unchecked(id)[item.ChunkSize/2]++
	require.False(t, lossy.Check(id))
	j.eventually("a second copy again", func() bool { return slices.ContainsFunc(keepers[1:], j.keeps) })
	require.Equal(t, item.ChunkSize, j.bytesFetched())
}
