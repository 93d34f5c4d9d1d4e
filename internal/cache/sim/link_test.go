package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/item"
)

func TestAHeadThatAloneCannotReachTheRootMakesADetour(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 5, 64} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			w := start(t, setup{nodes: nodes})
			root := w.leader
			w.busiest().parted = []*node{root}
			w.readAll(w.files("stack", 300, 20*kB), readPattern{work: time.Millisecond})
			w.finish()
			require.Empty(t, w.errors)
			require.Less(t, w.slowest, 5*time.Second)
			require.Same(t, root, w.leader)
			require.Zero(t, w.refetches())
		})
	}
}

// The head then waits for a member, who waits for the head.
func TestADetourEndsWhenTheRootIsLostAndAnotherLeads(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 5})
	root := w.leader
	w.busiest().parted = []*node{root}
	w.readAll(w.files("stack", 300, 20*kB), readPattern{work: 20 * time.Millisecond}, root)
	w.after(4*time.Second, root.pause)
	w.finish()
	require.Empty(t, w.errors)
	require.Less(t, w.slowest, 5*time.Second)
}

func TestRanksDoNotWaitForTheOnlyCopyOnALinkThatIsKnownToCrawl(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 6, cache: 64 * MiB})
	input, slow := w.files("input", 6*64*55/100, item.ChunkSize), w.all[5]
	w.readAgain(input)
	slow.linkRate = 100 * kB
	var stepBack func()
	stepBack = func() {
		slow.in(slow.process, func() { slow.core.Replica.Decline(health.ShunFor) })
		for _, n := range w.all[:5] {
			n.in(n.process, func() { n.core.Health.Shun(slow.self) })
		}
		w.after(health.ShunFor.Duration(), stepBack)
	}
	stepBack()
	const ranks = 40
	for i := range ranks {
		w.all[i%5].read(input[i*len(input)/ranks:(i+1)*len(input)/ranks], readPattern{})
	}
	w.finish()
	t.Logf("slowest call %v, %d refetches", w.slowest, w.refetches())
	require.Empty(t, w.errors)
	require.Less(t, w.slowest, 10*time.Second)
}

func TestEveryNodeIsServedThoughTwoRacksOfThreeAreParted(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{36, 71, 200} {
		w := start(t, setup{nodes: nodes})
		w.readAll(w.files("stack", 100, 20*kB), readPattern{work: 10 * time.Millisecond})
		w.after(100*time.Millisecond, func() {
			rack := (nodes + 2) / 3
			for _, n := range w.all[:rack] {
				n.parted = w.all[rack : 2*rack]
			}
		})
		took := w.finish()
		t.Logf("%d nodes: %v, slowest call %v", nodes, took, w.slowest)
		require.Empty(t, w.errors)
	}
}

func TestSurvivorsWithNoRootReadEachOthersCopies(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 7})
	keys, survivors := w.files("f", 90, 20*kB), w.all[4:]
	for i, n := range survivors {
		n.read(keys[30*i:][:30], readPattern{})
	}
	w.finish()
	for _, n := range w.all[:4] {
		n.kill()
	}
	for _, n := range survivors {
		for _, key := range keys {
			n.read([]item.Key{key}, readPattern{})
		}
	}
	w.finish()
	require.Empty(t, w.errors)
}
