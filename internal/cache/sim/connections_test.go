package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

// peakLinks follows the most connections that any node has.
func (w *world) peakLinks() *int {
	most := new(int)
	var look func()
	look = func() {
		for _, n := range w.all {
			if n.process != nil && n.side == 0 { // one that is cut off only tries to dial
				*most = max(*most, len(n.dialled)+len(n.accepted))
			}
		}
		w.after(250*time.Millisecond, look)
	}
	look()
	return most
}

// Nodes start over ten seconds, so the first candidate for the root has to go round many that are late.
func TestNoNodeHasMoreThanAFewHundredConnections(t *testing.T) {
	t.Parallel()
	const spread = 10 * time.Second
	nodes, limit := 1000, 150
	if *whole {
		nodes, limit = 9600, 400
	}
	w := plan(t, setup{nodes: nodes, cache: 16 * GiB})
	stack, most := append([]item.Key{item.Start}, w.files("stack", 20, 20*kB)...), w.peakLinks()
	for _, n := range w.all {
		w.after(spread*time.Duration(min(n.self, 1))*time.Duration(w.random.IntN(1000))/1000, func() {
			n.boot()
			n.read(stack, readPattern{work: 500 * time.Millisecond})
		})
	}
	w.wait(spread + time.Second)
	t.Logf("%d connections at the start", *most)
	w.leader.kill()
	w.wait(8 * time.Second)
	t.Logf("%d after the root was lost", *most)
	require.Empty(t, w.errors)
	require.Less(t, *most, limit)
}

// All the nodes of a machine have the same stand-ins on other machines.
func TestNodesWhoseParentsAreLateDoNotRushOtherMachines(t *testing.T) {
	t.Parallel()
	const spread = 3 * time.Second
	w := plan(t, setup{nodes: 1232, perMachine: 77})
	most := w.peakLinks()
	w.bootOver(spread, append([]item.Key{item.Start}, w.files("stack", 8, 20*kB)...), readPattern{ahead: 8})
	w.wait(spread + time.Second)
	t.Logf("%d connections", *most)
	require.Empty(t, w.errors)
	require.Less(t, *most, 150)
}

// Ranks overtake the root's walk of their input, which then asks after chunks that they have had fetched.
// The root has a link each way along its column of the ring, and a few for its trees and the ledger.
func TestTheRootOfAShardedJobHasFewConnections(t *testing.T) {
	t.Parallel()
	limits, each := map[int]int{2400: 200}, 1
	if *whole {
		limits, each = map[int]int{10_624: 500, 20_000: 500}, 2
	}
	for nodes, limit := range limits {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			w := start(t, setup{nodes: nodes, fileOps: 3, oneLog: true, cache: 16 * GiB})
			most := w.peakLinks()
			launch{ranks: 1, chunks: each * nodes, sharded: true}.start(w)
			w.finish()
			w.wait(time.Second)
			t.Logf("%d connections, and the root has had %d peers", *most, len(w.leader.peers))
			require.Empty(t, w.errors)
			require.Zero(t, w.refetches())
			require.Less(t, *most, limit)
			require.Less(t, len(w.leader.peers), limit)
		})
	}
}
