package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// Meanwhile the others fill up, and nothing tells them when it is over.
func TestCopiesThatSlowNodesDeclinedAreMadeOnceTheyAreWellAgain(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2 * *seeds) {
		w := start(t, setup{nodes: 8, cache: 64 * MiB, seed: seed, allowed: []int{1, maxFetches}[seed%2]})
		input := w.files("input", 8*64/4, item.ChunkSize)
		for i := 1; i < len(w.all); i += 2 {
			n := w.all[i]
			n.in(n.process, func() { n.core.Replica.Decline(health.ShunFor) })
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

// The last replica is not there to see the others decline.
func TestItemsThatOnlyTheirLastReplicaTookGetTheirSecondCopies(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 32, cache: 64 * MiB})
	taker := w.all[31]
	input := slices.DeleteFunc(w.files("input", 1024, item.ChunkSize), func(key item.Key) bool {
		replicas := w.topology.Replicas(salt.ID(key))
		passed := append(w.topology.Path(taker.self, w.topology.TreeOf(key)), w.leader.self) // who would take what they have already
		return slices.IndexFunc(replicas, func(k topology.Node) bool { return slices.Contains(passed, k) }) != len(replicas)-1 || replicas[len(replicas)-1] != taker.self
	})
	require.Greater(t, len(input), 8)
	for _, n := range w.all[:31] {
		n.in(n.process, func() { n.core.Replica.Decline(health.ShunFor) })
	}
	w.readAgain(input)
	w.wait(3 * health.ShunFor.Duration())
	for _, key := range input {
		require.GreaterOrEqual(t, w.copies(key), 2)
	}
}

// The root needs no link for its own copies, so it alone is never too busy for one.
func TestNoFirstCopyGivesWayWhileReplicasThatAreBusyHaveRoom(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 8, cache: 128 * MiB})
	input := w.files("input", 192, item.ChunkSize)
	for i, n := range w.all[1:] {
		if n.linkRate = 10 * MiB; i > 1 {
			n.in(n.process, func() { n.core.Replica.Decline(health.ShunFor) })
		}
	}
	const ranks = 32
	for i := range ranks {
		w.leader.read(input[i*len(input)/ranks:(i+1)*len(input)/ranks], readPattern{})
	}
	w.finish()
	w.wait(3 * health.ShunFor.Duration())
	require.Zero(t, w.unkept(input))
	require.False(t, w.leader.core.Replica.Crowded)
	for _, n := range w.all {
		require.False(t, n.cache.crowded, "a copy has forced its way in")
	}
}

func TestAJobWithRoomCountsAsCrowdedOnlyWhileItsDiskIsStalled(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 1, cache: 128 * MiB})
	w.leader.cache.refusing = true
	w.leader.read(w.files("input", 8, item.ChunkSize), readPattern{})
	w.finish()
	require.True(t, w.leader.core.Replica.Crowded)
	w.leader.cache.refusing = false
	w.wait(10 * time.Second)
	require.False(t, w.leader.core.Replica.Crowded)
}
