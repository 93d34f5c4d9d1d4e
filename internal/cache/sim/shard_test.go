package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
)

const slowLink = 100e6

// preload has the root fetch keys for their replicas alone, as it does while ranks are held.
// Storage and links are fast meanwhile, or a large job would take hours to simulate.
func (w *world) preload(keys []item.Key) {
	const atOnce, speedUp = 256, 250
	w.storageRate *= speedUp
	for _, n := range w.all {
		n.linkRate *= speedUp
	}
	top := w.leader
	var next func(error)
	next = func(err error) {
		require.NoError(w, err)
		if len(keys) == 0 {
			w.reading--
			return
		}
		key := keys[0]
		keys = keys[1:]
		top.later(0, func() { top.core.Router.Await(key, protocol.Idle, next) })
	}
	for range atOnce {
		w.reading++
		next(nil)
	}
	w.finish()
	w.storageRate /= speedUp
	for _, n := range w.all {
		n.linkRate /= speedUp
	}
	w.wait(4 * time.Second)
	w.bytes, w.readBytes = 0, 0
}

// readShards gives each of so many ranks on every node an equal part of keys.
func (w *world) readShards(keys []item.Key, ranks int, h readPattern) {
	for i, shard := range slices.Collect(slices.Chunk(keys, len(keys)/(w.nodes*ranks))) {
		w.all[i/ranks].read(shard, h)
	}
}

func (w *world) mostPeers() (most int) {
	for _, n := range w.all {
		if n.process != nil {
			most = max(most, len(n.peers))
		}
	}
	return most
}

func shardedSizes() []int {
	if *whole {
		return []int{8, 16, 30, 125, 256, 1024, 9600}
	}
	return []int{8, 30, 256}
}

func TestCachedShardsComeAtHalfOfAllLinksOrMore(t *testing.T) {
	t.Parallel()
	const ranks, each = 10, 2 // 200 GB on 9,600 nodes
	for _, nodes := range shardedSizes() {
		w := start(t, setup{nodes: nodes, linkRate: slowLink, oneLog: true})
		input := w.files("input", nodes*ranks*each, item.ChunkSize)
		w.preload(input)
		w.readShards(input, ranks, readPattern{ahead: 4})
		took := w.finish()
		share := float64(w.readBytes) / took.Seconds() / (slowLink * float64(nodes))
		t.Logf("%d nodes: %v, %.0f%% of all links, %.2f times what was read, %d peers", nodes, took, 100*share, float64(w.bytes)/float64(w.readBytes), w.mostPeers())
		require.Empty(t, w.errors)
		require.Zero(t, w.refetches())
		require.Greater(t, share, 0.5)
	}
}

func TestACachedInputThatAllNodesReadStillComesThroughTheTrees(t *testing.T) {
	t.Parallel()
	const chunks = 512
	for _, nodes := range shardedSizes() {
		if nodes > 64 && !*whole {
			break
		}
		w := start(t, setup{nodes: nodes, linkRate: slowLink})
		input := w.files("input", chunks, item.ChunkSize)
		w.preload(input)
		w.readAll(input, readPattern{ahead: 96})
		share, least := chunks*MiB/w.finish().Seconds()/slowLink, 0.9
		if nodes > 64 { // relays even out the queues of a deep tree, which once costs most of a rank's window
			least = 0.8
		}
		t.Logf("%d nodes: %.0f%% of a link, %d peers", nodes, 100*share, w.mostPeers())
		require.Empty(t, w.errors)
		require.Greater(t, share, least)
		require.Less(t, w.mostPeers(), 300)
	}
}

func TestShuffledSmallFilesNeedFewPeers(t *testing.T) {
	t.Parallel()
	nodes, each, epochs, most := 400, 20, 8, 100
	if *whole {
		nodes, each, epochs, most = 9600, 40, 3, 300
	}
	w := start(t, setup{nodes: nodes, linkRate: slowLink, oneLog: true})
	files := w.files("samples", nodes*each, 100*kB)
	w.preload(files)
	for epoch := range epochs {
		w.bytes, w.readBytes = 0, 0
		w.readShards(w.epochs(files, 1), 4, readPattern{ahead: 4})
		took := w.finish()
		t.Logf("epoch %d: %v, %.2f times what was read, %d peers", epoch, took, float64(w.bytes)/float64(w.readBytes), w.mostPeers())
		require.Less(t, w.bytes, 5*w.readBytes/2)
		w.wait(2 * time.Second)
	}
	require.Empty(t, w.errors)
	require.Zero(t, w.refetches())
	require.Less(t, w.mostPeers(), most)
}

// Each node's ranks ask at once for what takes its link 12 s, so nearly every request is late.
func TestOverloadIsNotMultipliedByHedging(t *testing.T) {
	t.Parallel()
	const nodes, ranks = 32, 64
	w := start(t, setup{nodes: nodes, linkRate: slowLink})
	input := w.files("input", nodes*ranks, item.ChunkSize)
	w.preload(input)
	for _, n := range w.all {
		n.linkRate = ranks * MiB / 12
	}
	w.readShards(input, ranks, readPattern{})
	took := w.finish()
	carried := float64(w.bytes) / float64(w.readBytes)
	t.Logf("%v, %.2f times what was read", took, carried)
	require.Empty(t, w.errors)
	require.Zero(t, w.refetches())
	require.Less(t, carried, 1.25)
}

func TestShardsOutliveALostReplica(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*node){"killed": (*node).kill, "paused": (*node).pause} {
		for _, nodes := range []int{30, 400} {
			t.Run(fmt.Sprint(name, nodes), func(t *testing.T) {
				const each = 10
				w := start(t, setup{nodes: nodes, linkRate: slowLink})
				input, victim := w.files("input", nodes*each, item.ChunkSize), w.busiest()
				w.preload(input)
				for i, n := range w.all {
					if n != victim {
						n.read(input[i*each:][:each], readPattern{ahead: 4})
					}
				}
				w.after(20*time.Millisecond, func() { fault(victim) })
				took := w.finish()
				t.Log(took)
				require.Empty(t, w.errors)
				require.Zero(t, w.refetches())
				require.Less(t, took, 2*time.Second)
			})
		}
	}
}

var (
	jobNodes = flag.Int("nodes", 16, "TestPredict's machines")
	jobRanks = flag.Int("ranks", 4, "TestPredict's ranks on each")
	jobMiB   = flag.Int("mib", 512, "TestPredict's input")
	jobLinks = flag.Int("links", 100, "TestPredict's MB/s")
)

// TestPredict prints how long a cold launch takes to read its input, to compare with real machines.
func TestPredict(t *testing.T) {
	t.Parallel()
	for _, sharded := range []bool{false, true} {
		w := start(t, setup{nodes: *jobNodes, linkRate: *jobLinks * 1e6, cache: 16 * GiB})
		began := w.now
		floor := launch{ranks: *jobRanks, chunks: *jobMiB, sharded: sharded}.start(w)
		took := w.finish()
		t.Logf("sharded %v: %v, held for %v; the root's link needs %v", sharded, took, w.released-began, floor)
		require.Empty(t, w.errors)
		require.Less(t, w.now-w.released, floor*5/4)
	}
}
