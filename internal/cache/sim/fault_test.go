package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

var (
	seeds = flag.Int("seeds", 2, "how many seeds the random scenarios try")
	whole = flag.Bool("whole", false, "run at full size: 9,600 nodes, and 200 GB")
)

// sizes returns the numbers of nodes to try.
func sizes() []int {
	if *whole {
		return []int{8, 64, 512, 9600}
	}
	return []int{8, 64, 200}
}

func TestWhatAFaultCostsALaunch(t *testing.T) {
	t.Parallel()
	interior, root := (*world).busiest, func(w *world) *node { return w.leader }
	cutOff := func(n *node) { n.cut(n) }
	for _, c := range []struct {
		name   string
		victim func(*world) *node
		fault  func(*node)
		limit  time.Duration
	}{
		{"interior killed", interior, (*node).kill, time.Second / 10},
		{"interior paused", interior, (*node).pause, time.Second},
		{"interior cut off", interior, cutOff, time.Second},
		{"interior's disk stalled", interior, func(n *node) { n.cache.stall(true) }, time.Second / 10},
		{"root killed", root, (*node).kill, time.Second},
		{"root paused", root, (*node).pause, 3 * time.Second},
		{"root cut off", root, cutOff, 3 * time.Second},
	} {
		for _, nodes := range sizes() {
			t.Run(fmt.Sprint(c.name, " ", nodes), func(t *testing.T) {
				w := start(t, setup{nodes: nodes})
				const work = time.Millisecond
				keys, victim := w.files("stack", min(400, 20+3000/nodes), 20*kB), c.victim(w)
				w.readAll(keys, readPattern{work: work}, victim)
				w.after(5*work, func() { c.fault(victim) })
				cost := w.finish() - time.Duration(len(keys))*work
				t.Logf("slowest call %v, %d refetches, %d children of the root", w.slowest, w.refetches(), len(w.leader.children))
				require.Empty(t, w.errors)
				require.Less(t, w.slowest, c.limit)
				require.Less(t, cost, c.limit+time.Duration(len(keys))*3*work) // each read has its trip to storage
				require.Less(t, len(w.leader.children), 24)
			})
		}
	}
}

func TestTheGreaterPartOfACutJobCarriesOn(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 65})
	lost := w.all[33:]
	w.readAll(w.files("stack", 500, 20*kB), readPattern{work: time.Millisecond}, lost...)
	w.after(100*time.Millisecond, func() { w.cut(lost...) })
	took := w.finish()
	t.Logf("%v, slowest call %v", took, w.slowest)
	require.Empty(t, w.errors)
	require.Less(t, w.slowest, 5*time.Second)
}

// leaf returns a node that has stand-ins in the first tree, its parent, and items of that tree.
func (w *world) leaf(count, size int) (leaf, parent *node, keys []item.Key) {
	for _, key := range w.files("f", 16*count, size) {
		if w.topology.TreeOf(key) == 0 && len(keys) < count {
			keys = append(keys, key)
		}
	}
	path := w.topology.Path(topology.Node(w.nodes-1), 0)
	return w.all[path[len(path)-1]], w.all[path[len(path)-2]], keys
}

func TestAParentThatAnswersOnlyPingsIsLeft(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*node){
		"crawling link":      func(n *node) { n.linkRate = 10 * kB },
		"cut off from above": func(n *node) { n.kill(); n.deaf = true; n.spawn() },
	} {
		w := start(t, setup{nodes: 64})
		leaf, parent, keys := w.leaf(50, item.ChunkSize)
		fault(parent)
		leaf.read(keys, readPattern{})
		took := w.finish()
		t.Logf("%s: %v", name, took)
		require.Empty(t, w.errors, name)
		require.Less(t, took, 8*time.Second, name)
	}
}

func TestASlowReplicaIsPassedOverForTheSpare(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 16, cache: 32 * MiB})
	reader, input := w.all[0], w.files("input", 64, item.ChunkSize)
	reader.read(input, readPattern{})
	w.finish()
	for _, key := range input {
		if replicas := w.topology.Replicas(salt.ID(key)); reader.cache.Evicted(salt.ID(key)) {
			w.all[replicas[0]].linkRate = kB
			reader.read([]item.Key{key}, readPattern{})
			break
		}
	}
	require.InDelta(t, 2.5, w.finish().Seconds(), 1)
	require.Empty(t, w.errors)
	require.Zero(t, w.refetches())
}

func TestSlowStorageDoesNotShakeTheTrees(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 64, storageRate: 10})
	for _, n := range w.all {
		n.read(w.files(fmt.Sprint(n.self), 5, 40*kB), readPattern{})
	}
	w.finish()
	require.Empty(t, w.errors)
	require.Less(t, len(w.leader.children), 24)
	require.Less(t, w.bytes-w.ledgerBytes, 10*w.readBytes)
	require.Less(t, w.ledgerBytes, w.readBytes/2, "though each grant has a round to itself")
}

// A read's error names the lost root only if the last word of it is fresh.
func TestRanksAreToldThatThereIsNoRoot(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{2, 64} {
		w := start(t, setup{nodes: nodes})
		for _, n := range w.all[:nodes/2] {
			n.kill()
		}
		r := w.all[nodes-1].read(w.files("f", 1, kB), readPattern{})
		require.Equal(t, deadline, w.finish())
		require.Len(t, w.errors, 1)
		require.NotEmpty(t, r.told)
		for i, next := range append(r.told[1:], w.now) {
			require.Less(t, next-r.told[i], protocol.StrandedLasts)
		}
	}
}

func TestStatusHasEveryNodeThatIsWell(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 960})
	w.busiest().pause()
	w.all[500].kill()
	w.all[2].cache.stall(true)
	answered := 0
	w.all[7].later(0, func() { w.all[7].core.Statuses(func(joined []byte) { answered = len(joined) }) })
	w.wait(2 * time.Second)
	require.Equal(t, w.nodes-2, answered)
}

// storm has a few nodes suffer one fault after another, while the rest read.
func storm(t *testing.T, seed uint64) *world {
	w := start(t, setup{nodes: 24, cache: 32 * MiB, seed: seed, fanOut: 2 + int(seed%7)})
	keys := append(w.files("small", 600, 30*kB), w.files("large", 200, item.ChunkSize)...)
	for _, n := range w.all {
		n.read(w.epochs(keys, 3), readPattern{ahead: int(n.self) % 4, work: 20 * time.Millisecond})
	}
	for range 24 {
		n, lasts := w.all[w.random.IntN(w.nodes)], time.Duration(w.random.Int64N(int64(4*time.Second)))
		if w.random.IntN(4) == 0 {
			n = w.leader
		}
		var undo func()
		switch w.random.IntN(5) {
		case 0:
			n.kill()
			undo = n.boot
		case 1:
			n.kill()
			undo = n.spawn
		case 2:
			n.pause()
			undo = n.resume
		case 3:
			w.cut(n, w.all[w.random.IntN(w.nodes)], w.all[w.random.IntN(w.nodes)])
			undo = w.heal
		default:
			n.cache.stall(true)
			undo = func() { n.cache.stall(false) }
		}
		w.wait(lasts)
		undo()
		w.wait(time.Duration(w.random.Int64N(int64(time.Second))))
	}
	w.finish()
	return w
}

func TestRandomFaultsCauseNoError(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		w := storm(t, seed)
		t.Logf("seed %d: slowest call %v, %d refetches", seed, w.slowest, w.refetches())
		require.Empty(t, w.errors, "seed %d", seed)
		w.wait(30 * time.Second)
		for _, n := range w.all {
			require.False(t, n.core.Router.Busy() || n.core.Replica.Busy(), "seed %d: node %d has work left", seed, n.self)
		}
	}
}

func TestOneCrawlingLinkDoesNotHoldUpAStream(t *testing.T) {
	t.Parallel()
	const chunks = 4000
	for _, nodes := range []int{8, 32} {
		if nodes > 8 && !*whole {
			break
		}
		w := start(t, setup{nodes: nodes, cache: 2 * GiB, linkRate: 250e6})
		slow := w.busiest()
		slow.linkRate = 1e6
		w.readAll(w.files("input", chunks, item.ChunkSize), readPattern{ahead: 64}, slow)
		took, floor := w.finish(), chunks*MiB*time.Second/time.Duration(w.linkRate)
		t.Logf("%d nodes: %v against %v, slowest call %v, %d refetches", nodes, took, floor, w.slowest, w.refetches())
		require.Empty(t, w.errors)
		require.Less(t, took, 3*floor)
	}
}
