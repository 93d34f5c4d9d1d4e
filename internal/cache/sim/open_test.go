package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

// The input all but fills what the caches keep, and the stack takes each node's cores half as long as the input takes the root's link.
func TestAStackThatIsLoadedDuringTheHoldAddsOnlyItsBytes(t *testing.T) {
	t.Parallel()
	s, ranks, stackChunks, chunks := setup{nodes: 8, linkRate: 50e6, cache: 512 * MiB}, 64, 256, 2048
	if *whole {
		s, ranks, stackChunks, chunks = setup{nodes: 125, linkRate: 850e6, cache: 12 * GiB}, 64, 2000, 192_000
	}
	floor := time.Duration(float64((stackChunks+chunks)*MiB) / float64(s.linkRate) * float64(time.Second))
	run := func(t *testing.T, loadsAt item.Key, victimOf func(*world) *node, fault func(*node)) (*world, time.Duration) {
		w := start(t, s)
		stack, input := w.files("stack", stackChunks, item.ChunkSize), w.files("input/file", chunks, item.ChunkSize)
		w.spec.Ranks, w.spec.Paths, w.spec.Snapshots = ranks*w.nodes, []string{"/input"}, []string{"/stack"}
		began, victim, share := w.now, victimOf(w), chunks/w.spec.Ranks
		for i, n := range w.all {
			if n == victim {
				continue
			}
			n.read([]item.Key{loadsAt}, readPattern{}).then = func() {
				left := 2
				readShards := func() {
					if left--; left == 0 {
						for rank := range ranks {
							n.read(input[(i*ranks+rank)*share:][:share], readPattern{})
						}
					}
				}
				n.read([]item.Key{item.Start}, readPattern{}).then = readShards
				n.read(stack, readPattern{ahead: 8, work: floor / 2 / time.Duration(stackChunks)}).then = readShards
			}
		}
		w.after(floor/4, func() { fault(victim) })
		took := w.finish()
		t.Logf("%v against %v, held for %v, slowest call %v, %d refetches", took, floor, w.released-began, w.slowest, w.refetches())
		require.Empty(t, w.errors)
		return w, took
	}
	t.Run("no fault", func(t *testing.T) {
		t.Parallel()
		_, after := run(t, item.Start, (*world).busiest, func(*node) {})
		require.Greater(t, after, floor*5/4)
		w, during := run(t, item.Open, (*world).busiest, func(*node) {})
		require.Less(t, during, floor*11/10)
		require.Zero(t, w.refetches())
	})
	for who, victimOf := range map[string]func(*world) *node{"root": func(w *world) *node { return w.leader }, "head": (*world).busiest} {
		for how, fault := range map[string]func(*node){"killed": (*node).kill, "paused": (*node).pause} {
			t.Run(who+" "+how, func(t *testing.T) {
				t.Parallel()
				_, took := run(t, item.Open, victimOf, fault)
				require.Less(t, took, floor*5/4)
			})
		}
	}
}
