package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/ledger"
)

// filled returns a job whose input takes so many percent of its caches.
func filled(t *testing.T, nodes, percent int, seed uint64) (*world, []item.Key) {
	const cache = 64
	w := start(t, setup{nodes: nodes, cache: cache * MiB, seed: seed})
	return w, w.files("input", nodes*cache*percent/100, item.ChunkSize)
}

// readAgain has the root read keys, which shows whether the job still has them.
func (w *world) readAgain(keys []item.Key) {
	w.leader.read(keys, readPattern{})
	w.finish()
}

// unkept returns how many of keys no node keeps.
func (w *world) unkept(keys []item.Key) int {
	return len(slices.DeleteFunc(slices.Clone(keys), func(key item.Key) bool { return w.copies(key) > 0 }))
}

// reboot takes nodes down for a while, and brings them back with nothing.
func (w *world) reboot(down time.Duration, nodes ...*node) {
	for _, n := range nodes {
		n.kill()
	}
	w.wait(down)
	for _, n := range nodes {
		n.boot()
	}
}

func TestANodeThatKeepsRebootingLosesLittleAndThenNothing(t *testing.T) {
	t.Parallel()
	for _, percent := range []int{45, 59} {
		for seed := range uint64(*seeds) {
			w, input := filled(t, 8, percent, seed)
			for round := range 8 {
				w.readAgain(input)
				more := w.files(fmt.Sprint("more", round), 4, item.ChunkSize)
				w.readAgain(more)
				input = append(input, more...)
				before := w.unkept(input)
				w.reboot(time.Second, w.all[5])
				w.wait(3 * time.Second)
				if round >= 2 {
					require.LessOrEqual(t, w.unkept(input), before, "%d%%, seed %d, reboot %d", percent, seed, round+1)
				}
			}
			w.readAgain(input)
			require.Empty(t, w.errors, "%d%%, seed %d", percent, seed)
			t.Logf("%d%%, seed %d: %d refetches of %d", percent, seed, w.refetches(), len(input))
			require.Less(t, w.refetches(), len(input)/8)
		}
	}
}

// Ranks read all the while, so that copies in transit compete for the room.
func TestWhereTwoCopiesFitLosingOneNodeAtATimeCostsNoFetch(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{4, 10} {
		for seed := range uint64(*seeds) {
			w, input := filled(t, nodes, 30, seed)
			w.readAgain(input)
			for _, n := range w.all {
				n.read(w.epochs(input, 4), readPattern{ahead: 4, work: 60 * time.Second / time.Duration(4*len(input))})
			}
			for range 12 {
				w.wait(3 * time.Second)
				w.reboot(time.Duration(w.random.Int64N(int64(4*time.Second))), w.all[w.random.IntN(nodes)])
			}
			w.finish()
			w.readAgain(input)
			require.Empty(t, w.errors, "%d nodes, seed %d", nodes, seed)
			require.Zero(t, w.refetches(), "%d nodes, seed %d", nodes, seed)
		}
	}
}

// The root and its standbys are neighbours, so they share many items.
func TestLosingSeveralNodesAtOnceAgainAndAgainCausesNoError(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ percent, atOnce int }{{31, 2}, {40, 3}} {
		for seed := range uint64(*seeds) {
			w, input := filled(t, 10, c.percent, seed)
			for range 10 {
				w.readAgain(input)
				w.wait(time.Second)
				var struck []*node
				for _, member := range w.leader.view.Members {
					struck = append(struck, w.all[member])
				}
				w.reboot(3*time.Second, slices.Clip(struck[:c.atOnce])...)
				w.wait(3 * time.Second)
			}
			w.readAgain(input)
			t.Logf("%v, seed %d: %d refetches of %d", c, seed, w.refetches(), len(input))
			require.Empty(t, w.errors, "%v, seed %d", c, seed)
		}
	}
}

// Links are as on small machines: the root's carries 724 MB/s, and the others' differ by a factor of four.
func TestAHoldFillsTheRootsLinkAndCarriesEachCopyOnce(t *testing.T) {
	t.Parallel()
	const rootRate, span = 724e6, 6 * time.Second
	for _, nodes := range []int{16, 125} {
		for name, strike := range map[string]func(*node){"no fault": nil, "killed": (*node).kill, "paused": (*node).pause, "crawling": func(n *node) { n.linkRate = 5e6 }} {
			t.Run(fmt.Sprint(nodes, " ", name), func(t *testing.T) {
				t.Parallel()
				w := start(t, setup{nodes: nodes, cache: 16 * GiB, latency: 300 * time.Microsecond})
				for _, n := range w.all {
					n.linkRate = 120e6 + w.random.IntN(360e6)
				}
				w.leader.linkRate = rootRate
				w.files("input/file", 100_000, item.ChunkSize)
				w.spec.Ranks, w.spec.Paths = 100_000, []string{"/input"}
				w.all[1].read([]item.Key{item.Start}, readPattern{})
				w.wait(2 * time.Second)
				fetched, carried := len(w.fetches), w.bytes
				if strike != nil {
					strike(w.all[5])
				}
				w.wait(span)
				bytes := float64(len(w.fetches)-fetched) * MiB
				lost, times := span-time.Duration(bytes/rootRate*float64(time.Second)), float64(w.bytes-carried)/bytes
				t.Logf("%.0f MB/s, %v lost, %.2f times the input", bytes/1e6/span.Seconds(), lost, times)
				require.Zero(t, w.refetches())
				require.Less(t, times, 2.2)
				if strike == nil {
					require.Less(t, lost, span/20)
				}
				require.Less(t, lost, 1500*time.Millisecond)
			})
		}
	}
}

// Sixteen small machines have 275 GB for an input of 200 GB.
func TestShardsThatFitOnlyOnceAreFetchedOnceAtTheRootsRate(t *testing.T) {
	t.Parallel()
	const nodes, cache = 16, 512
	w := start(t, setup{nodes: nodes, cache: cache * MiB, linkRate: 400e6})
	l := launch{ranks: 4, chunks: nodes * cache * 70 / 100 / 64 * 64, sharded: true}
	floor := l.start(w)
	took := w.finish()
	times := float64(w.bytes) / float64(l.chunks*MiB)
	t.Logf("%v against %v, %.2f times the input", took, floor, times)
	require.Empty(t, w.errors)
	require.Zero(t, w.refetches())
	require.Less(t, took, floor*6/5)
	require.Less(t, times, 4.0) // the tree, to the reader and to two replicas
}

func TestAHoldOfALargeJobNeedsFewConnections(t *testing.T) {
	t.Parallel()
	nodes := 900
	if *whole {
		nodes = 9600
	}
	w := start(t, setup{nodes: nodes, cache: 16 * GiB, linkRate: 724e6, oneLog: true})
	w.files("input/file", 100_000, item.ChunkSize)
	w.spec.Ranks, w.spec.Paths = 100_000, []string{"/input"}
	w.all[1].read([]item.Key{item.Start}, readPattern{})
	most := w.peakLinks()
	for len(w.fetches) < 2*nodes {
		w.wait(time.Second)
	}
	times := float64(w.bytes-w.ledgerBytes) / float64(len(w.fetches)*MiB)
	t.Logf("%d connections, %.2f times the input, %d chunks at %v", *most, times, len(w.fetches), w.now)
	require.Less(t, *most, 400)
	require.Less(t, times, 3.1)
}

func TestManyItemsOnTheirLastFetchShareTheSearchOfTheJob(t *testing.T) {
	t.Parallel()
	const nodes, items = 400, 300
	w := start(t, setup{nodes: nodes})
	keys := w.files("f", items, kB)
	for seen := range maxFetches - 1 { // as if two roots had died with their grants
		for _, key := range keys {
			w.leader.inLedger(func(l *ledger.Core) {
				l.Grant(w.now, salt.ID(key), seen, func(err error) { require.NoError(t, err) })
			})
		}
		w.wait(time.Second)
	}
	stray := w.all[nodes-1] // it is no replica, so only a search finds what it has
	found := keys[slices.IndexFunc(keys, func(key item.Key) bool {
		return !slices.Contains(w.topology.Replicas(salt.ID(key)), stray.self)
	})]
	stray.cache.put(salt.ID(found))
	messages := w.messages
	for i, key := range keys {
		w.all[i].read([]item.Key{key}, readPattern{})
	}
	w.finish()
	t.Logf("%d messages", w.messages-messages)
	require.Empty(t, w.errors)
	require.Zero(t, w.fetches[salt.ID(found)])
	require.Less(t, w.messages-messages, int64(nodes*items)) // half of one survey each
}

func TestANewItemIsKeptByItsFirstTwoReplicas(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 8})
	keys := w.files("f", 16, item.ChunkSize)
	w.readAgain(keys)
	w.wait(time.Second)
	for _, key := range keys {
		for place, replica := range w.topology.Replicas(salt.ID(key)) {
			require.Equal(t, place < 2, w.all[replica].cache.Class(salt.ID(key)) == store.Last, "keeper %d of %v", place, key)
		}
	}
}

func TestMendedCopiesGoToTheFirstTwoReplicasThatAreUp(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 8})
	keys := w.files("f", 1, item.ChunkSize)
	w.readAgain(keys)
	w.wait(time.Second)
	replicas := w.topology.Replicas(salt.ID(keys[0]))
	keeps := func(place int) bool { return w.all[replicas[place]].cache.Class(salt.ID(keys[0])) == store.Last }

	w.reboot(0, w.all[replicas[0]])
	require.False(t, keeps(0))
	w.wait(10 * time.Second)
	require.True(t, keeps(0) && keeps(1), "a copy on the empty disk")

	w.all[replicas[0]].kill()
	w.wait(10 * time.Second)
	require.True(t, keeps(1) && keeps(2), "two copies without the first keeper")
}
