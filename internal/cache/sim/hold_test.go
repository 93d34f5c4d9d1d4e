package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

var heldNodes = flag.Int("held", 256, "the nodes of the jobs in hold_test.go")

// hold returns a job that has been held for a while, and has far more input to fetch.
func hold(t *testing.T, linkRate int, roundTrip time.Duration) *world {
	return holdFor(t, setup{nodes: *heldNodes, linkRate: linkRate, latency: roundTrip / 3}, 3*time.Second)
}

func holdFor(t *testing.T, s setup, d time.Duration) *world {
	s.cache, s.bloated = 16*GiB, true
	w := start(t, s)
	w.files("input/file", 100_000, item.ChunkSize)
	w.spec.Ranks, w.spec.Paths = 100_000, []string{"/input"}
	w.all[1].read([]item.Key{item.Start}, readPattern{})
	w.wait(d)
	return w
}

// Each fetch waits for half of the job to record it, and then for a replica far down a tree.
func TestTheHoldFetchesAsFastAsStorageAndTheRootsLinkAllow(t *testing.T) {
	t.Parallel()
	const span = 2 * time.Second
	for _, linkRate := range []int{490e6, 2500e6} {
		for _, roundTrip := range []time.Duration{300 * time.Microsecond, 5 * time.Millisecond} {
			t.Run(fmt.Sprint(linkRate/1e6, "MB,", roundTrip), func(t *testing.T) {
				w := hold(t, linkRate, roundTrip)
				// Replicas confirm in bursts of 7% of what the span brings, so it goes by what leaves the root.
				before, messages := w.leader.given, w.ledgerMessages
				w.wait(span)
				rate := float64(w.leader.given-before) / MiB / span.Seconds()
				share := rate / min(float64(w.storageRate), float64(linkRate)/MiB)
				sent := float64(w.ledgerMessages-messages) / float64(w.nodes) / span.Seconds()
				t.Logf("%.0f chunks a second, %.0f%% of the limit; the ledger has a node send %.0f messages a second", rate, 100*share, sent)
				require.Zero(t, w.refetches())
				require.LessOrEqual(t, w.leader.given/MiB, int64(len(w.fetches)), "each chunk is sent once")
				require.Less(t, w.leader.root().Unkept(), int64(GiB/4), "keepers keep up")
				require.Greater(t, share, 0.95)
				require.Less(t, sent, 100.0)
			})
		}
	}
}

func TestTheHoldFillsFarStorageThatHasNoLimit(t *testing.T) {
	t.Parallel()
	w := holdFor(t, setup{nodes: 32, linkRate: 12_500e6, storageRate: 1e6, storageLatency: 20 * time.Millisecond}, 1500*time.Millisecond)
	fetched := len(w.fetches)
	w.wait(time.Second / 2)
	rate := float64(len(w.fetches)-fetched) * 2 * MiB / 1e9
	t.Logf("%.1f GB/s", rate)
	require.Zero(t, w.refetches())
	require.Greater(t, rate, 10.0)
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

// The root keeps for itself what no replica has confirmed in 20 s, and ranks then all need its link.
func TestAPreloadGoesNoFasterThanReplicasTakeIt(t *testing.T) {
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

// requireHeldForAll requires that ranks are released only when storage has given all of the input.
func (w *world) requireHeldForAll(input []item.Key) {
	for w.released == 0 {
		w.step()
	}
	for _, key := range input {
		require.Positive(w, w.fetches[salt.ID(key)], key)
	}
}

func TestSmallFilesDoNotStandForTheLargeOnesAfterThem(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 8, linkRate: 5e6})
	input := w.files("input", 2000, 100)
	for i := range 64 {
		input = append(input, w.files(fmt.Sprint("input/shard", i), 4, item.ChunkSize)...)
	}
	w.spec.Ranks, w.spec.Paths = 400, []string{"/input"}
	w.all[1].read([]item.Key{item.Start}, readPattern{})
	w.requireHeldForAll(input)
}

func TestANewRootGoesOnWithTheHoldForSmallFiles(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 8, storageRate: 100, fileOps: 3})
	var input []item.Key
	for dir := range 150 {
		input = append(input, w.files(fmt.Sprint("input/", dir), 20, 100)...)
	}
	w.spec.Ranks, w.spec.Paths = 400, []string{"/input"}
	w.all[1].read([]item.Key{item.Start}, readPattern{})
	w.wait(15 * time.Second)
	w.leader.pause()
	w.requireHeldForAll(input)
}

// Requests pile up at the nodes on the way to a root that is paused, and one of those becomes the next.
func TestWhatWaitedForANewRootDoesNotCrossItsLink(t *testing.T) {
	t.Parallel()
	const chunks = 1600
	w := start(t, setup{nodes: 16, linkRate: 80e6, cache: 2 * GiB})
	paused := w.leader
	wholeLaunch{ranks: 100, stackChunks: 16, chunks: chunks, reads: inShards}.start(w, paused)
	for w.released == 0 {
		w.step()
	}
	paused.pause()
	for _, n := range w.all {
		n.taken = 0
	}
	w.finish()
	t.Logf("the new root took %d MiB, slowest call %v", w.leader.taken/MiB, w.slowest)
	require.Empty(t, w.errors)
	require.Less(t, w.leader.taken, int64(chunks*MiB/5))
	require.Less(t, w.slowest, 8*time.Second)
}

// Each node's link needs 11 s for what it lacks of the input, and most of its reads begin at once.
func TestANewRootGetsItsOwnRanksChunksOnce(t *testing.T) {
	t.Parallel()
	const chunks, readers = 176, 112
	w := start(t, setup{nodes: 8, linkRate: 13e6, cache: 96 * MiB})
	input, lost := w.files("input/file", chunks, item.ChunkSize), w.leader
	w.spec.Ranks, w.spec.Paths = 1024, []string{"/input"}
	w.all[1].read([]item.Key{item.Start}, readPattern{})
	w.finish()
	for _, n := range w.all {
		if n.taken = 0; n == lost {
			continue
		}
		keys := w.epochs(input, 1)
		for first := range readers {
			n.read(slices.Concat(keys[first:first+1], keys[min(first+readers, chunks):min(first+readers+1, chunks)]), readPattern{})
		}
	}
	w.after(2*time.Second, lost.kill)
	w.finish()
	t.Logf("the new root took %d MiB, slowest call %v", w.leader.taken/MiB, w.slowest)
	require.Empty(t, w.errors)
	require.Less(t, w.leader.taken, int64(chunks*MiB*9/10))
}
