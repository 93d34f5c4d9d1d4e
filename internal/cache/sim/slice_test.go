package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

// readPages has so many ranks on each node but one read pages of chunks at random, by items of one kind.
func (w *world) readPages(kind item.Kind, chunks []item.Key, ranks, reads int, except *node) {
	for i := range w.nodes * ranks {
		var keys []item.Key
		for range reads {
			off := w.random.Int64N(int64(len(chunks))*MiB) &^ (item.MinPiece - 1)
			for key := range item.Cover(kind, chunks[0].Path, off, off+item.MinPiece) {
				_, length := key.Range()
				keys, w.sizes[salt.ID(key)] = append(keys, key), int(length)
			}
		}
		if n := w.all[i/ranks]; n != except {
			n.read(keys, readPattern{})
		}
	}
}

func TestACrowdOfScatteredReadsIsServedSoonerBySlices(t *testing.T) {
	t.Parallel()
	nodes, ranks := 200, 8
	if *whole {
		nodes, ranks = 1024, 100
	}
	run := func(kind item.Kind) (*world, time.Duration) {
		w := start(t, setup{nodes: nodes, linkRate: slowLink, oneLog: true})
		input := w.files("input", nodes, item.ChunkSize)
		w.preload(input)
		w.readPages(kind, input, ranks, 4, nil)
		took := w.finish()
		t.Logf("%v, slowest call %v, %d MiB moved, %d peers, %d errors", took, w.slowest, w.bytes/MiB, w.mostPeers(), len(w.errors))
		return w, took
	}
	byChunks, limit := run(item.KindChunk)
	w, took := run(item.KindSlice)
	require.Empty(t, w.errors)
	require.Zero(t, w.refetches())
	require.Less(t, took, limit)
	require.Less(t, w.bytes, byChunks.bytes/2)
	require.Less(t, w.mostPeers(), 200)
}

func TestAColdCrowdOfScatteredReadsGetsNoErrorIfTheRootsLinkIsEnough(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ nodes, ranks, chunks int }{{600, 16, 1900}, {1024, 8, 2000}} { // the link needs 20 s and 21, and a call may take 25
		t.Run(fmt.Sprint(c.nodes), func(t *testing.T) {
			t.Parallel()
			w := start(t, setup{nodes: c.nodes, linkRate: slowLink, oneLog: true})
			w.readPages(item.KindSlice, w.files("input", c.chunks, item.ChunkSize), c.ranks, 2, nil)
			t.Log(w.finish(), w.slowest, w.leader.given/MiB)
			require.Empty(t, w.errors)
			require.Zero(t, w.refetches())
			require.Less(t, w.leader.given, int64(c.chunks)*MiB*102/100, "the root's link carries each chunk once")
		})
	}
}

func TestAColdCrowdGoesRoundAHeadWhoseLinkCrawls(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 200, linkRate: slowLink, oneLog: true})
	w.busiest().linkRate = 1e6
	w.readPages(item.KindChunk, w.files("input", 1200, item.ChunkSize), 8, 2, w.busiest())
	t.Log(w.finish(), w.slowest)
	require.Empty(t, w.errors)
}

func TestSlicesOutliveALostNode(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*node){
		"killed": (*node).kill, "paused": (*node).pause,
		"crawling": func(n *node) { n.linkRate = 10 * kB }, "stalled": func(n *node) { n.cache.stall(true) },
	} {
		for _, nodes := range []int{8, 200} {
			t.Run(fmt.Sprint(name, nodes), func(t *testing.T) {
				w := start(t, setup{nodes: nodes, linkRate: slowLink})
				input, victim := w.files("input", nodes, item.ChunkSize), w.busiest()
				w.preload(input)
				w.readPages(item.KindSlice, input, 1, 40, victim)
				w.after(time.Millisecond, func() { fault(victim) })
				t.Log(w.finish(), w.slowest)
				require.Empty(t, w.errors)
				require.Zero(t, w.refetches())
				require.Less(t, w.slowest, 8*time.Second)
			})
		}
	}
}
