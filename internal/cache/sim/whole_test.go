package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

// A wholeLaunch has each node load a saved stack as soon as it may, and its ranks then read the input.
type wholeLaunch struct {
	ranks, stackChunks, chunks int
	// work is the time that a node spends on each chunk of the stack.
	work time.Duration
	// reads returns what one of a node's ranks reads of the input.
	reads func(l wholeLaunch, input []item.Key, node, nodes, rank int) []item.Key
}

// part returns the chunks that one of so many equal parts of the input lies in.
func part(input []item.Key, number, parts int) []item.Key {
	return input[len(input)*number/parts : (len(input)*(number+1)+parts-1)/parts]
}

func inShards(l wholeLaunch, input []item.Key, node, nodes, rank int) []item.Key {
	return part(input, node*l.ranks+rank, nodes*l.ranks)
}

// dealt is for ranks that are numbered round the nodes, so that several nodes share a chunk.
func dealt(l wholeLaunch, input []item.Key, node, nodes, rank int) []item.Key {
	return part(input, rank*nodes+node, nodes*l.ranks)
}

// inStep reads only the input's end, which the hold has not fetched. Ranks that read the same are as one to their node.
func inStep(l wholeLaunch, input []item.Key, _, _, rank int) []item.Key {
	if rank > 0 {
		return nil
	}
	return input[len(input)-l.stackChunks:]
}

// start starts l on all nodes but one, and returns the least time that storage or the root's link allow.
func (l wholeLaunch) start(w *world, except *node) (floor time.Duration) {
	stack, input := w.files("stack", l.stackChunks, item.ChunkSize), w.files("input/file", l.chunks, item.ChunkSize)
	w.spec.Ranks, w.spec.Paths, w.spec.Snapshots = l.ranks*w.nodes, []string{"/input"}, []string{"/stack"}
	for i, n := range w.all {
		if n == except {
			continue
		}
		left := 2
		readInput := func() {
			if left--; left > 0 {
				return
			}
			for rank := range l.ranks {
				n.read(l.reads(l, input, i, w.nodes, rank), readPattern{ahead: 8})
			}
		}
		n.read([]item.Key{item.Start}, readPattern{}).then = readInput
		n.read([]item.Key{item.Open}, readPattern{}).then = func() {
			n.read(stack, readPattern{ahead: 8, work: l.work}).then = readInput
		}
	}
	rate := min(float64(w.storageRate), float64(w.linkRate)/MiB)
	return time.Duration(float64(l.stackChunks+l.chunks) / rate * float64(time.Second))
}

// A fault comes at the peak, just after the release. With -whole, -held 9600 takes half an hour a case,
// and a case that strikes the root then needs more than 20 GB.
func TestAHeldLaunchOfAHundredRanksANode(t *testing.T) {
	t.Parallel()
	root, head := func(w *world) *node { return w.leader }, (*world).busiest
	faults := map[string]struct {
		victim  func(*world) *node
		strike  func(*node)
		newRoot bool
	}{
		"no fault":                    {},
		"head killed":                 {head, (*node).kill, false},
		"head paused":                 {head, (*node).pause, false},
		"root killed":                 {root, (*node).kill, true},
		"root paused":                 {root, (*node).pause, true},
		"storage slows to two fifths": {root, func(n *node) { n.storageRate = min(n.storageRate, n.linkRate/MiB) * 2 / 5 }, false},
	}
	for pattern, l := range map[string]wholeLaunch{"shards": {reads: inShards}, "dealt": {reads: dealt}, "in step": {reads: inStep}} {
		s := setup{nodes: 32, linkRate: 80e6}
		if l.ranks, l.stackChunks, l.chunks = 100, 16, 1600; *whole {
			s, l.stackChunks, l.chunks = setup{nodes: *heldNodes, cache: 16 * GiB}, 100, 190_735
		}
		for name, fault := range faults {
			t.Run(pattern+", "+name, func(t *testing.T) {
				t.Parallel()
				s := s
				s.oneLog = *whole && !fault.newRoot
				w := start(t, s)
				var victim *node
				if fault.victim != nil {
					victim = fault.victim(w)
				}
				began, floor := w.now, l.start(w, victim)
				for w.released == 0 {
					w.step()
				}
				if victim != nil {
					w.wait(time.Second / 50)
					require.Positive(t, w.reading, "the fault comes too late")
					fault.strike(victim)
				}
				w.finish()
				took := w.now - began
				t.Logf("%v against %v, held for %v, slowest call %v, %d refetches", took, floor, w.released-began, w.slowest, w.refetches())
				require.Empty(t, w.errors)
				if victim == nil {
					require.Zero(t, w.refetches())
					require.Less(t, took, floor*23/20)
				}
			})
		}
	}
}

// The root is the first replica of an eighth of what it fetches while the stack loads.
func TestInputThatCameEarlyCrossesTheRootsLinkOnce(t *testing.T) {
	t.Parallel()
	l := wholeLaunch{ranks: 4, stackChunks: 100, chunks: 800, work: 100 * time.Millisecond, reads: inShards}
	w := start(t, setup{nodes: 8, linkRate: 100e6})
	l.start(w, nil)
	w.finish()
	require.Empty(t, w.errors)
	require.Less(t, w.leader.given, int64(l.stackChunks+l.chunks)*MiB*21/20)
}
