package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/health"
)

// Meanwhile the others fill up, and nothing tells them when it is over.
func TestCopiesThatSlowNodesDeclinedAreMadeOnceTheyAreWellAgain(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2 * *seeds) {
		w := start(t, setup{nodes: 8, cache: 64 * MiB, seed: seed, allowed: []int{1, maxFetches}[seed%2]})
		input := w.files("input", 8*64/4, item.ChunkSize)
		for i := 1; i < len(w.all); i += 2 {
			n := w.all[i]
			n.in(n.process, func() { n.core.Keeper.Decline(health.ShunFor) })
		}
		w.readAgain(input)
		w.wait(3 * health.ShunFor.Duration())
		for _, key := range input {
			require.GreaterOrEqual(t, w.copies(key), 2, "seed %d", seed)
		}
		w.reboot(time.Second, w.all[4])
		w.readAgain(input)
		require.Zero(t, w.refetches(), "seed %d", seed)
	}
}
