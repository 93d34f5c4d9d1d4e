package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

var heldNodes = flag.Int("held", 256, "the nodes of the jobs in hold_test.go")

// hold returns a job that has been held for a while, and has far more input to fetch.
func hold(t *testing.T, linkRate int, roundTrip time.Duration) *world {
	w := start(t, setup{nodes: *heldNodes, linkRate: linkRate, cache: 16 * GiB, latency: roundTrip / 3, bloated: true})
	w.files("input/file", 100_000, item.ChunkSize)
	w.spec.Ranks, w.spec.Paths = 100_000, []string{"/input"}
	w.all[1].read([]item.Key{item.Start}, readPattern{})
	w.wait(3 * time.Second)
	return w
}

// Each fetch waits for half of the job to record it, and then for a keeper far down a tree.
func TestTheHoldFetchesAsFastAsStorageAndTheRootsLinkAllow(t *testing.T) {
	t.Parallel()
	const span = 2 * time.Second
	for _, linkRate := range []int{490e6, 2500e6} {
		for _, roundTrip := range []time.Duration{300 * time.Microsecond, 5 * time.Millisecond} {
			t.Run(fmt.Sprint(linkRate/1e6, "MB,", roundTrip), func(t *testing.T) {
				w := hold(t, linkRate, roundTrip)
				fetched, messages := len(w.fetches), w.ledgerMessages
				w.wait(span)
				rate := float64(len(w.fetches)-fetched) / span.Seconds()
				share := rate / min(float64(w.storageRate), float64(linkRate)/MiB)
				sent := float64(w.ledgerMessages-messages) / float64(w.nodes) / span.Seconds()
				t.Logf("%.0f chunks a second, %.0f%% of the limit; the ledger has a node send %.0f messages a second", rate, 100*share, sent)
				require.Zero(t, w.refetches())
				require.Greater(t, share, 0.95)
				require.Less(t, sent, 100.0)
			})
		}
	}
}

func TestALostRootWastesFewGrantsAndTheHoldSkipsNoChunk(t *testing.T) {
	t.Parallel()
	w := hold(t, 490e6, 5*time.Millisecond)
	w.leader.kill()
	reached := len(w.fetches)
	w.wait(10 * time.Second)
	wasted := 0
	for i := range uint32(reached + 500) {
		id := salt.ID(item.ChunkOf("/input/file", i))
		require.Positive(t, w.fetches[id], i)
		require.LessOrEqual(t, w.leader.ledger.Fetches(id), 2)
		wasted += w.leader.ledger.Fetches(id) - w.fetches[id]
	}
	t.Logf("%d grants wasted, %d chunks fetched again", wasted, w.refetches())
	require.Less(t, wasted, 100)
}

// The root keeps for itself what no keeper has confirmed in 20 s, and ranks then all need its link.
func TestAPreloadGoesNoFasterThanKeepersTakeIt(t *testing.T) {
	t.Parallel()
	const ranks, chunks = 4, 960
	w := start(t, setup{nodes: 30, linkRate: 50e6 / 8})
	began := w.now
	floor := launch{ranks: ranks, chunks: chunks, sharded: true}.start(w)
	w.spec.Paths, w.spec.Preloads = nil, []string{"/input"}
	took := w.finish()
	t.Logf("%v against %v, held for %v, slowest call %v", took, floor, w.released-began, w.slowest)
	require.Empty(t, w.errors)
	require.Greater(t, w.released-began, floor*9/10)
	require.Less(t, took, floor*5/4)
}
