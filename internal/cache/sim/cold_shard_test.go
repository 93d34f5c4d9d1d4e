package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

const coldLink = 500e6

// readColdShards has every node but one, which may be nil, begin to read its part of an input. It returns what the root's link needs for all.
func readColdShards(w *world, each int, except *node) (input []item.Key, floor time.Duration) {
	input = w.files("input", w.nodes*each, item.ChunkSize)
	for i, n := range w.all {
		if n != except {
			n.read(input[i*each:][:each], readPattern{ahead: 32})
		}
	}
	return input, time.Duration(float64(len(input)*MiB) / coldLink * float64(time.Second))
}

func TestColdShardsCrossTheNetworkOnceForEachCopy(t *testing.T) {
	t.Parallel()
	for nodes, most := range map[int]float64{4: 1.9, 8: 2.1, 30: 2.4} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			w := start(t, setup{nodes: nodes, linkRate: coldLink, cache: 8 * GiB})
			input, floor := readColdShards(w, 4000/nodes, nil)
			took := w.finish()
			carried := float64(w.bytes) / float64(len(input)*MiB)
			t.Logf("%v against %v, %.2f times the input", took, floor, carried)
			require.Empty(t, w.errors)
			require.Zero(t, w.refetches())
			require.Less(t, carried, most)
			require.Less(t, took, floor*11/10)

			w.wait(3 * time.Second)
			for _, key := range input {
				require.Equal(t, 2, w.copies(key), key)
			}
		})
	}
}

// Its trees would carry them seven times. Each passes a proxy and two replicas on the way to its reader.
func TestColdShardsOfALargeJobLeaveTheTrees(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*node){"no fault": func(*node) {}, "killed": (*node).kill, "paused": (*node).pause} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, setup{nodes: 150, linkRate: coldLink, cache: 8 * GiB})
			victim := w.all[w.topology.Across(w.leader.self, salt.ID(item.ChunkOf("/input", 0)))]
			input, floor := readColdShards(w, 20, victim)
			w.after(floor/2, func() { fault(victim) })
			took := w.finish()
			carried := float64(w.bytes) / float64(len(input)*MiB)
			t.Logf("%v against %v, slowest call %v, %.2f times the input", took, floor, w.slowest, carried)
			require.Empty(t, w.errors)
			require.Zero(t, w.refetches())
			require.Less(t, carried, 4.5)
			require.Less(t, took, floor*5/4)
			require.Less(t, w.slowest, 3*time.Second)
		})
	}
}

func TestShortShardsThatAreReadAsSlicesLeaveTheTreesToo(t *testing.T) {
	t.Parallel()
	const each = 30
	w := start(t, setup{nodes: 100, linkRate: coldLink, cache: 8 * GiB})
	input := w.files("input", w.nodes*each, item.ChunkSize)
	for i, n := range w.all {
		var reads []item.Key
		for _, chunk := range input[i*each:][:each] {
			off, _ := chunk.Range()
			for slice := range item.Cover(item.KindSlice, chunk.Path, off, off+item.MinPiece) {
				reads, w.sizes[salt.ID(slice)] = append(reads, slice, chunk), item.MinPiece
			}
		}
		n.read(reads, readPattern{})
	}
	took := w.finish()
	carried := float64(w.bytes) / float64(len(input)*MiB)
	t.Logf("%v, %.2f times the input", took, carried)
	require.Empty(t, w.errors)
	require.Zero(t, w.refetches())
	require.Less(t, carried, 4.5)
}

func TestColdShardsOutliveALostNode(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*node){"killed": (*node).kill, "paused": (*node).pause, "crawling": func(n *node) { n.linkRate = 1e6 }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, setup{nodes: 8, linkRate: coldLink, cache: 8 * GiB})
			victim := w.busiest()
			input, floor := readColdShards(w, 500, victim)
			w.after(floor/2, func() { fault(victim) })
			took := w.finish()
			t.Logf("%s: %v against %v, slowest call %v, %.2f times the input, %d refetches", name, took, floor, w.slowest, float64(w.bytes)/float64(len(input)*MiB), w.refetches())
			require.Empty(t, w.errors)
			require.Less(t, took, 2*floor)
			if name != "crawling" {
				require.Zero(t, w.refetches())
				require.Less(t, took, floor+2*time.Second)
			}
		})
	}
}

// Other nodes come for a shard before its reader has had time to place it again.
func TestAReadersCopyIsFoundWhenTheFirstReplicaIsLost(t *testing.T) {
	t.Parallel()
	const each = 200
	w := start(t, setup{nodes: 16, linkRate: coldLink, cache: 8 * GiB})
	input, _ := readColdShards(w, each, nil)
	w.finish()
	w.wait(time.Second)
	victim := w.busiest()
	for _, key := range input { // as if the root's cache were small
		if id := salt.ID(key); !w.leader.core.Replica.Holds(id) {
			w.leader.cache.unfile(w.leader.cache.copies[id])
			w.leader.cache.copies[id] = nil
		}
	}
	victim.kill()
	for i, n := range w.all {
		if n != victim {
			n.read(input[(i+1)%w.nodes*each:][:each], readPattern{ahead: each})
		}
	}
	w.finish()
	require.Empty(t, w.errors)
	require.Zero(t, w.refetches())
}
