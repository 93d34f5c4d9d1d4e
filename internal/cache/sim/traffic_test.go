package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestARunDependsOnlyOnItsSeed(t *testing.T) {
	t.Parallel()
	run := func(seed uint64) []int64 {
		w := storm(t, seed)
		return []int64{int64(w.now), int64(w.events.Pushed()), w.messages, w.bytes}
	}
	require.Equal(t, run(7), run(7))
}

func TestShardedTrafficGrowsOnlyWithTheDepth(t *testing.T) {
	t.Parallel()
	for _, nodes := range sizes() {
		w := start(t, setup{nodes: nodes, storageRate: 20_000})
		each := max(2048/nodes, 2)
		for _, n := range w.all {
			n.read(w.files(fmt.Sprint(n.self), each, 40*kB), readPattern{ahead: 8})
		}
		took := w.finish()
		w.wait(100 * time.Millisecond)
		depth := len(w.topology.Path(0, 0))
		carried, messages := float64(w.bytes)/float64(w.readBytes), float64(w.messages-w.ledgerMessages)/float64(nodes*each)
		ledger := float64(w.ledgerBytes) / float64(w.readBytes) // every node holds the log, so this does grow with the nodes
		t.Logf("%d nodes, depth %d: %.1f times what was read (the ledger %.1f), %.1f messages a file", nodes, depth, carried, ledger, messages)
		require.Empty(t, w.errors)
		require.Zero(t, w.refetches())
		require.LessOrEqual(t, carried-ledger, float64(2*depth))
		require.LessOrEqual(t, messages, float64(10*depth))
		// A round of the ledger is two messages a node. So their rate is what is bounded.
		require.LessOrEqual(t, float64(w.ledgerMessages)/took.Seconds(), float64(max(40_000, 400*nodes)))
		if nodes == 64 {
			require.LessOrEqual(t, carried, 8.0)
		}
	}
}

func TestLaterEpochsOfShardsComeStraightFromReplicas(t *testing.T) {
	t.Parallel()
	const nodes, each = 128, 40
	w := start(t, setup{nodes: nodes, cache: 4 * MiB, storageRate: 20_000})
	files := w.files("samples", nodes*each, 40*kB)
	var most int64
	for range 2 {
		w.bytes, w.readBytes = 0, 0
		for i, shard := range slices.Collect(slices.Chunk(w.epochs(files, 1), each)) {
			w.all[i].taken = 0
			w.all[i].read(shard, readPattern{ahead: 4})
		}
		w.finish()
		w.wait(time.Second)
	}
	for _, n := range w.all {
		most = max(most, n.taken)
	}
	carried := float64(w.bytes) / float64(w.readBytes)
	t.Logf("%.1f times what was read; the busiest node took in %.1f shards", carried, float64(most)/(each*40*kB))
	require.Empty(t, w.errors)
	require.Zero(t, w.refetches())
	require.Less(t, carried, 2.0)
	require.Less(t, most, int64(4*each*40*kB))
}

func TestASharedInputEntersEachNodeOnceAtLinkSpeed(t *testing.T) {
	t.Parallel()
	const chunks, rate = 1024, 250e6
	for _, nodes := range []int{4, 16, 64} {
		w := start(t, setup{nodes: nodes, cache: 4 * GiB, linkRate: rate})
		w.readAll(w.files("input", chunks, item.ChunkSize), readPattern{ahead: 96})
		share := chunks * MiB / w.finish().Seconds() / rate
		t.Logf("%d nodes: %.0f%% of a link", nodes, 100*share)
		require.Empty(t, w.errors)
		require.Zero(t, w.refetches())
		require.Greater(t, share, 0.85)
		for _, n := range w.all {
			require.LessOrEqual(t, n.taken, int64(chunks*MiB*101/100), "node %d", n.self)
		}
	}
}

func TestNodesThatStartLateDoNotSendOthersToTheRoot(t *testing.T) {
	t.Parallel()
	w := plan(t, setup{nodes: 960})
	keys := w.files("stack", 20, 10*kB)
	for _, n := range w.all {
		w.after(time.Duration(w.random.Int64N(int64(time.Second))), func() { n.boot(); n.read(keys, readPattern{}) })
	}
	w.wait(time.Second)
	took := w.finish()
	t.Logf("done %v after the last start, with %d children of the root", took, len(w.leader.children))
	require.Empty(t, w.errors)
	require.Less(t, took, time.Second/2)
	require.Less(t, len(w.leader.peers), 200)
	require.Less(t, len(w.leader.children), 24)
}

func TestAnIdleNodeHardlyWakes(t *testing.T) {
	t.Parallel()
	const idle = 60
	w := start(t, setup{nodes: 64})
	w.readAll(w.files("stack", 300, 10*kB), readPattern{ahead: 64})
	w.finish()
	w.wait(10 * time.Second)
	for _, n := range w.all {
		n.wakeUps = 0
	}
	w.wait(idle * time.Second)
	var most, all int64
	for _, n := range w.all {
		most, all = max(most, n.wakeUps), all+n.wakeUps
	}
	t.Logf("%.1f wake-ups a second, and %.1f on the busiest", float64(all)/float64(w.nodes*idle), float64(most)/idle)
	require.LessOrEqual(t, all, int64(5*idle*w.nodes))
	require.LessOrEqual(t, most, int64(15*idle))
}

// Every node but the first root has children in some tree.
func TestAStreamKeepsItsSpeedUnderALaterRoot(t *testing.T) {
	t.Parallel()
	const chunks = 1024
	w := start(t, setup{nodes: 16, cache: 4 * GiB, linkRate: slowLink})
	first := w.leader
	first.kill()
	w.readAll(w.files("input", chunks, item.ChunkSize), readPattern{ahead: 96}, first)
	share := chunks * MiB / w.finish().Seconds() / slowLink
	t.Logf("%.0f%% of a link", 100*share)
	require.Empty(t, w.errors)
	require.Greater(t, share, 0.7)
}

func TestPrefetchesDoNotKeepARankWaitingOnASlowLink(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 16})
	input, small, slow := w.files("input", 64, item.ChunkSize), w.files("small", 40, kB), w.all[15]
	w.readAll(slices.Concat(input, small), readPattern{ahead: 8}, slow)
	w.finish()
	slow.linkRate, w.slowest = 1e6, 0
	slow.read(input, readPattern{ahead: 64, work: 2 * time.Second})
	slow.read(small, readPattern{work: time.Second})
	w.finish()
	t.Logf("slowest call %v", w.slowest)
	require.Empty(t, w.errors)
	require.Less(t, w.slowest, 10*time.Second)
}
