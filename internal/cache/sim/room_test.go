package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/ledger"
)

// copies returns how many nodes keep an item.
func (w *world) copies(key item.Key) (count int) {
	for _, n := range w.all {
		if n.process != nil && n.cache.Class(salt.ID(key)) == store.Last {
			count++
		}
	}
	return count
}

func TestWhatFitsIsFetchedOnce(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 8, cache: 64 * MiB})
	set := w.files("set", 8*64*70/100, item.ChunkSize)
	for _, n := range w.all {
		n.read(w.epochs(set, 3), readPattern{ahead: 4})
	}
	w.finish()
	require.Empty(t, w.errors)
	require.Zero(t, w.refetches())
}

func TestDataReadOnceGivesWayToDataInUse(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 8, cache: 128 * MiB})
	w.readAll(w.files("once", 1500, item.ChunkSize), readPattern{ahead: 8})
	w.finish()
	set := w.files("set", 1000, 250*kB)
	for _, n := range w.all {
		n.read(w.epochs(set, 10), readPattern{})
	}
	w.finish()
	require.Empty(t, w.errors)
	require.Zero(t, w.refetches())
}

func TestDataInUseOutlastsAStream(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 8, cache: 128 * MiB})
	set := w.files("set", 1000, 250*kB)
	for round := range 4 {
		for _, n := range w.all {
			n.read(w.epochs(set, 2), readPattern{})
		}
		w.finish()
		w.readAll(w.files(fmt.Sprint("stream", round), 1500, item.ChunkSize), readPattern{ahead: 8})
		w.finish()
	}
	t.Logf("%d refetches", w.refetches())
	require.Empty(t, w.errors)
	require.Less(t, w.refetches(), len(set)/2)
}

func TestAHugeInputStreamsThroughSmallCachesAtFullRate(t *testing.T) {
	t.Parallel()
	chunks := 8000
	if *whole {
		chunks = 200_000_000_000 / MiB
	}
	w := start(t, setup{nodes: 4, cache: 512 * MiB})
	w.readAll(w.files("input", chunks, item.ChunkSize), readPattern{ahead: 32})
	took, floor := w.finish(), time.Duration(chunks)*time.Second/time.Duration(w.storageRate)
	t.Logf("%v, where storage alone takes %v", took, floor)
	require.Empty(t, w.errors)
	require.Zero(t, w.refetches())
	require.Less(t, took, floor*11/10)
}

func TestAStreamDoesNotWaitForChunksThatRanksHaveSkipped(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 4, cache: 128 * MiB})
	input := w.files("input", 4000, item.ChunkSize)
	w.readAll(input, readPattern{ahead: 16})
	guess := w.files("guess", 40, item.ChunkSize)
	w.wait(time.Second)
	for _, key := range guess {
		w.all[0].ranks[0].want(key, protocol.Ahead)
	}
	took := w.finish()
	require.Empty(t, w.errors)
	require.Less(t, took, time.Duration(len(input))*time.Second/time.Duration(w.storageRate)*3/2)
}

func TestFastReadersDoNotLeaveSlowOnesBehindTheCaches(t *testing.T) {
	t.Parallel()
	const chunks, slowest = 10_000, 2 * time.Millisecond
	w := start(t, setup{nodes: 4, cache: 256 * MiB})
	input := w.files("input", chunks, item.ChunkSize)
	for i, n := range w.all {
		n.read(input, readPattern{ahead: 16, work: slowest * time.Duration(i+1) / 4})
	}
	took := w.finish()
	t.Logf("%v, %d refetches, %d errors", took, w.refetches(), len(w.errors))
	require.Empty(t, w.errors)
	require.Less(t, w.refetches(), chunks/100)
	require.Less(t, took, chunks*slowest*11/10)
}

func TestNodesReadAnInputThatOutgrowsTheCachesOnceEachAtItsOwnPace(t *testing.T) {
	t.Parallel()
	for _, size := range []int{item.ChunkSize, 600 * kB} {
		w := start(t, setup{nodes: 8, cache: 64 * MiB})
		input := w.files("input", 8*64*MiB*3/2/size, size)
		for i, n := range w.all {
			n.read(input, readPattern{ahead: 4, work: time.Millisecond << i})
		}
		took := w.finish()
		t.Logf("%v, %d refetches, slowest read %v", took, w.refetches(), w.slowest)
		require.Empty(t, w.errors)
		require.Less(t, w.refetches(), len(input)/50)
		require.Less(t, took, time.Duration(len(input))*(time.Millisecond<<7)*11/10)
	}
}

func TestACrawlingReaderCostsOthersNoErrorAndOneThatHasStoppedNoTime(t *testing.T) {
	t.Parallel()
	const chunks = 400
	for name, c := range map[string]struct {
		reads      int
		work, most time.Duration
	}{"crawling": {40, 5 * time.Second, 200 * time.Second}, "stopped": {20, 0, 8 * time.Second}} {
		w := start(t, setup{nodes: 4, cache: 64 * MiB})
		input, began := w.files("input", chunks, item.ChunkSize), w.now
		w.all[3].read(input[:c.reads], readPattern{work: c.work})
		w.all[1].read(input, readPattern{ahead: 4}).then = func() { require.Less(t, w.now-began, c.most, name) }
		w.finish()
		require.Empty(t, w.errors, name)
		require.Less(t, w.slowest, deadline/9, name)
	}
}

func TestShuffledEpochsThatOutgrowTheCachesAreNotSlowed(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 8, cache: 64 * MiB})
	set := w.files("set", 8*64, item.ChunkSize)
	for range 2 {
		order := w.epochs(set, 1)
		for i, n := range w.all {
			n.read(order[i*64:][:64], readPattern{work: 10 * time.Millisecond})
		}
		require.Less(t, w.finish(), 1500*time.Millisecond)
	}
	require.Empty(t, w.errors)
}

func TestAHealedJobIsWhole(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		w := start(t, setup{nodes: 8, cache: 64 * MiB, seed: seed})
		input := w.files("input", 8*64/2, item.ChunkSize)
		for _, n := range w.all {
			n.read(w.epochs(input, 12), readPattern{work: 20 * time.Millisecond})
		}
		for range 8 {
			w.wait(3 * time.Second)
			for _, i := range w.random.Perm(8)[:1+w.random.IntN(4)] {
				w.cut(w.all[i])
			}
			w.wait(7 * time.Second)
			w.heal()
		}
		w.finish()
		require.Empty(t, w.errors, "seed %d", seed)

		w.wait(10 * time.Second)
		extra := 0
		for _, key := range input {
			irreplaceable := func(n *node) bool {
				return n.cache.Lists(salt.ID(key)) && n.cache.Marks(salt.ID(key))&store.Irreplaceable != 0
			}
			if !slices.ContainsFunc(w.all, irreplaceable) { // whose extra copies are meant
				extra += max(w.copies(key)-2, 0)
			}
		}
		t.Logf("seed %d: %d refetches, %d extra copies", seed, w.refetches(), extra)
		require.LessOrEqual(t, extra, len(input)/20, "seed %d", seed)
		w.readAll(input, readPattern{})
		w.finish()
		require.Empty(t, w.errors, "seed %d", seed)
	}
}

func TestAJobThatCannotFitLosesNothingThatIsIrreplaceable(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 4, cache: 32 * MiB})
	input := w.files("input", 400, item.ChunkSize)
	for range maxFetches + 1 {
		w.all[1].read(input, readPattern{})
		w.finish()
	}
	require.NotEmpty(t, w.errors)
	require.LessOrEqual(t, len(w.errors), len(input)-4*24)
	require.Less(t, w.slowest, time.Second)
}

func TestReplicasMendCopies(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 16})
	keys := w.files("set", 200, 10*kB)
	w.all[0].read(keys, readPattern{})
	w.finish()
	whole := func(what string) {
		w.wait(8 * time.Second)
		for _, key := range keys {
			require.Equal(t, 2, w.copies(key), "%v %s", key, what)
		}
	}
	whole("at first")
	w.all[5].kill()
	w.all[5].boot()
	whole("after a restart with an empty cache")
	w.all[6].kill()
	whole("after a loss")
	w.all[7].kill()
	whole("after the loss of its neighbour")
	w.all[6].spawn()
	w.all[7].spawn()
	whole("after both are back")
	require.Zero(t, w.refetches())
}

func TestAnItemOnItsLastFetchIsKeptByAllItsReplicas(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 16})
	keys := w.files("f", 1, kB)
	for seen := range maxFetches - 1 { // as if two roots had died with their grants
		w.leader.inLedger(func(l *ledger.Core) {
			l.Grant(w.now, salt.ID(keys[0]), seen, func(err error) { require.NoError(t, err) })
		})
		w.wait(time.Second)
	}
	w.all[3].read(keys, readPattern{})
	w.finish()
	replicas := w.topology.Replicas(salt.ID(keys[0]))
	for _, wiped := range replicas {
		w.wait(6 * time.Second)
		require.Equal(t, len(replicas), w.copies(keys[0]))
		w.all[wiped].kill()
		w.all[wiped].boot()
	}
}

func TestALateChildGoesToTheReplicasAndNotThroughItsParent(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 16, cache: 64 * MiB})
	input, late := w.files("input", 256, item.ChunkSize), w.all[9]
	w.readAll(input, readPattern{ahead: 8}, late)
	w.finish()
	w.bytes = 0
	late.read(input, readPattern{ahead: 8})
	w.finish()
	require.Empty(t, w.errors)
	require.Zero(t, w.refetches())
	require.Less(t, w.bytes, int64(len(input)*MiB*11/10))
}
