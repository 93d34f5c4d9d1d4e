package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

// A launch from a snapshot is a few chunks that all nodes want, and busy nodes come to them
// over some seconds. So each parent sees only one or two children at a time, as it would for shards.
func TestACrowdNeverConvergesOnOneNode(t *testing.T) {
	t.Parallel()
	nodes := 1024
	if *whole {
		nodes = 9600
	}
	for _, spread := range []time.Duration{time.Millisecond, 3 * time.Second, 15 * time.Second} {
		w := start(t, setup{nodes: nodes, linkRate: slowLink})
		chunks, began := w.files("snapshot", 4, item.ChunkSize), w.now
		for _, n := range w.all {
			w.after(time.Duration(w.random.Int64N(int64(spread))), func() { n.read(chunks, readPattern{ahead: 1}) })
		}
		w.wait(spread)
		w.finish()
		t.Logf("over %v: done in %v, slowest call %v, %d peers, %.2f times what was read", spread, w.now-began, w.slowest, w.mostPeers(), float64(w.bytes)/float64(w.readBytes))
		require.Empty(t, w.errors)
		require.Less(t, w.mostPeers(), 128)
		require.Less(t, w.slowest, time.Second)
	}
}

// Each node has evicted the chunks, and none was ever asked for often enough at once to count as popular.
func TestACrowdThatRereadsWhatItHasEvictedGoesThroughProxies(t *testing.T) {
	t.Parallel()
	const spread = 20 * time.Second
	w := start(t, setup{nodes: 400, cache: 16 * MiB})
	first, rest := w.files("first", 2, item.ChunkSize), w.files("rest", 32, item.ChunkSize)
	for _, n := range w.all {
		w.after(time.Duration(w.random.Int64N(int64(spread))), func() { n.read(first, readPattern{}) })
	}
	w.wait(spread)
	for _, keys := range [][]item.Key{rest, first} {
		w.readAll(keys, readPattern{})
		w.finish()
	}
	t.Logf("%d peers", w.mostPeers())
	require.Empty(t, w.errors)
	require.Zero(t, w.refetches())
	require.Less(t, w.mostPeers(), 128)
}
