package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/ledger"
)

// unevenJob has uplinks of 120 to 480 MB/s, and returns their mean. One stream carries 30 to 180.
func unevenJob(t *testing.T, nodes int) (_ *world, mean float64) {
	w := start(t, setup{nodes: nodes, linkRate: 400e6, bloated: true})
	for i, n := range w.all {
		n.uplinkRate, n.streamRate = 120e6+i*7%16*24e6, 30e6+i*5%16*10e6
		mean += float64(n.uplinkRate) / float64(nodes)
	}
	w.leader.uplinkRate, w.leader.streamRate = 500e6, 0 // it must send all of the input once
	return w, mean
}

func TestAStreamMovesAtTheMeanOfUnevenUplinks(t *testing.T) {
	t.Parallel()
	const chunks = 2048
	for _, nodes := range []int{16, 125} {
		if nodes > 16 && !*whole {
			break
		}
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			w, mean := unevenJob(t, nodes)
			w.readAll(w.files("input", chunks, item.ChunkSize), readPattern{ahead: 96})
			share := chunks * MiB / w.finish().Seconds() / mean
			t.Logf("%.0f%% of the mean uplink, %d peers", 100*share, w.mostPeers())
			require.Empty(t, w.errors)
			require.Greater(t, share, 0.85)
			require.Less(t, w.bytes, w.readBytes*101/100)
		})
	}
}

// It ends over twice its parents' caches behind them.
func TestANodeThatFallsBehindStaysWithItsParents(t *testing.T) {
	t.Parallel()
	const chunks = 1536
	w := start(t, setup{nodes: 30, cache: 512 * MiB, linkRate: 400e6})
	input, slow := w.files("input", chunks, item.ChunkSize), w.all[29]
	w.readAll(input, readPattern{ahead: 32}, slow)
	slow.read(input, readPattern{ahead: 32, work: 20 * time.Millisecond})
	w.finish()
	t.Logf("%d chunks from keepers", slow.core.Router.Found)
	require.Empty(t, w.errors)
	require.Less(t, slow.core.Router.Found, int64(chunks/5))
}

func TestAStreamOverUnevenUplinksSoonGetsPastALostParent(t *testing.T) {
	t.Parallel()
	run := func(fault func(*node)) time.Duration {
		w, _ := unevenJob(t, 16)
		victim := w.busiest()
		w.readAll(w.files("input", 1024, item.ChunkSize), readPattern{ahead: 96}, victim)
		w.after(time.Second, func() { fault(victim) })
		took := w.finish()
		require.Empty(t, w.errors)
		return took
	}
	healthy := run(func(*node) {})
	require.Less(t, run((*node).kill), healthy+3*time.Second)
	require.Less(t, run((*node).pause), healthy+3*time.Second)
}

// The new root's children leave it, and one becomes the only child of a node whose uplink is weak.
func TestNoNodeFallsBehindAStreamOnceTheRootHasHandedOver(t *testing.T) {
	t.Parallel()
	w, _ := unevenJob(t, 5)
	former, successor, input := w.leader, w.all[1], w.files("input", 3000, item.ChunkSize)
	successor.uplinkRate, successor.streamRate = former.uplinkRate, 0
	var ends []time.Duration
	for _, n := range w.all {
		n.read(input, readPattern{ahead: 96}).then = func() { ends = append(ends, w.now) }
	}
	w.after(time.Second, func() {
		former.in(former.process, func() { former.inLedger(func(l *ledger.Core) { l.Transfer(w.now, successor.self) }) })
		for _, n := range w.all[1:] {
			n.in(n.process, func() { n.core.Health.Shun(former.self) })
		}
	})
	w.finish()
	t.Log(ends)
	require.Same(t, successor, w.leader)
	require.Empty(t, w.errors)
	require.Less(t, ends[len(ends)-1]-ends[len(ends)/2], time.Second)
}

// The root may be only so far ahead of the replicas, whose copies take several hops.
func TestAStreamIsNotPacedByTheMemoryOfASmallMachine(t *testing.T) {
	t.Parallel()
	const chunks, rate = 1024, 300e6
	w := start(t, setup{nodes: 16, cache: 500 * MiB, linkRate: rate, bloated: true, latency: 10 * time.Millisecond})
	w.readAll(w.files("input", chunks, item.ChunkSize), readPattern{ahead: 64})
	share := chunks * MiB / w.finish().Seconds() / rate
	t.Logf("%.0f%% of a link", 100*share)
	require.Empty(t, w.errors)
	require.Greater(t, share, 0.68)
}
