package topology

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestReadersAreFewAndShareAFileEvenly(t *testing.T) {
	const nodes, root = 20, Node(17)
	hosts := make([]string, nodes)
	for i := range hosts {
		hosts[i] = fmt.Sprint(i)
	}
	top := New(hosts, 8, 8, item.Salt{1, 2})
	shares := func(readers int, file string, chunks uint32) map[Node]uint32 {
		counts := map[Node]uint32{}
		for i := range chunks {
			counts[top.Reader(root, readers, item.ChunkOf(file, i), chunks, 0)]++
		}
		return counts
	}
	require.Equal(t, map[Node]uint32{root: 600}, shares(1, "/large", 600))
	require.Equal(t, map[Node]uint32{17: 96, 18: 96, 19: 96, 0: 96, 1: 96, 2: 96}, shares(6, "/large", 576))
	require.Len(t, shares(6, "/small", 2*runLength-1), 1, "each further reader would have to find the file")
	require.Len(t, shares(6, "/medium", 3*runLength), 3)

	var turns []Node
	for i := range uint32(600) {
		key := item.ChunkOf("/large", i)
		require.Equal(t, top.Replicas(top.ID(key))[0], top.Reader(root, 2*nodes, key, 600, 0))
		require.Equal(t, top.Reader(root, 6, item.ChunkOf("/large", i/16*16), 600, 0), top.Reader(root, 6, key, 600, 0), "a run shares its reader's stat")
		if i < 6 {
			turns = append(turns, top.Reader(root, 6, item.ChunkOf("/large", 0), 600, int(i)))
		}
	}
	require.ElementsMatch(t, []Node{17, 18, 19, 0, 1, 2}, turns, "passing over all others leads to the root")
}
