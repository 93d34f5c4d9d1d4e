package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

// dealOut has some nodes read a share each of keys, in a new order in each epoch.
func (w *world) dealOut(keys []item.Key, epochs int, nodes []*node) {
	for range epochs {
		for i, share := range slices.Collect(slices.Chunk(w.epochs(keys, 1), (len(keys)+len(nodes)-1)/len(nodes))) {
			nodes[i].read(share, readPattern{})
		}
		w.finish()
	}
}

func TestInputThatFitsUnequalCachesIsFetchedOnce(t *testing.T) {
	t.Parallel()
	for _, large := range [][]int{{5, 6}, {0, 13}} { // node 0 is the root
		w := plan(t, setup{nodes: 24, cache: 32 * MiB})
		for _, n := range w.all {
			if n.boot(); slices.Contains(large, int(n.self)) {
				n.cache.size = GiB
			}
		}
		w.wait(4 * time.Second)
		w.dealOut(w.files("set", (22*32+2*1024)*55/100, item.ChunkSize), 3, w.all)
		require.Empty(t, w.errors)
		require.Zero(t, w.refetches())
	}
}

func TestUnequalCachesKeepEqualSharesOfASmallInput(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 24, cache: 64 * MiB})
	w.all[5].cache.size = GiB
	w.dealOut(w.files("set", 24*16, item.ChunkSize), 1, w.all)
	require.Nil(t, w.topology.Rooms())
}

func TestInputThatFitsTheCachesThatALostRackLeavesIsFetchedOnceMore(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 80, cache: 32 * MiB})
	set := w.files("set", 64*32*59/100, item.ChunkSize)
	w.preload(set)
	for _, n := range w.all[16:32] {
		n.kill()
	}
	w.wait(8 * time.Second)
	left := slices.Concat(w.all[:16], w.all[32:])
	w.dealOut(set, 5, left)
	require.Empty(t, w.errors)
	require.False(t, w.leader.core.Replica.Crowded)
	require.Less(t, w.refetches(), len(set)*16/80, "which is the rack's share")
}

func TestOnePassInOrderOutlivesTheNodeWithTheLargestCache(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 9, cache: 40 * MiB})
	large, input := w.all[8], w.files("input", 768, item.ChunkSize)
	large.cache.size = 640 * MiB
	for i, n := range w.all[:8] {
		n.read(input, readPattern{ahead: 4, work: time.Duration(i) * 8 * time.Millisecond})
	}
	for len(w.fetches) < 250 {
		w.step()
	}
	require.NotNil(t, w.topology.Rooms())
	large.kill()
	w.finish()
	require.Empty(t, w.errors)
	require.Less(t, w.refetches(), len(input)/2)
}
