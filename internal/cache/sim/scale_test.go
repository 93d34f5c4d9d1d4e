package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

// machineOf returns the nodes that run where n does.
func (w *world) machineOf(n *node) []*node {
	return slices.DeleteFunc(slices.Clone(w.all), func(other *node) bool { return !w.topology.SameMachine(n.self, other.self) })
}

// bootOver boots each node at a random time within spread. Its rank starts at once.
func (w *world) bootOver(spread time.Duration, keys []item.Key, h readPattern) {
	for _, n := range w.all {
		w.after(time.Duration(w.random.Int64N(int64(spread))), func() {
			n.boot()
			n.read(keys, h)
		})
	}
}

// Nodes start over three seconds, and each then reads a small stack from storage. A fault strikes
// a whole machine once all are reading, while the root still has most of the stack to fetch.
func TestNothingGrowsWithTheNodes(t *testing.T) {
	t.Parallel()
	const (
		spread, work   = 3 * time.Second, 100 * time.Millisecond
		files, fileOps = 64, 3
	)
	jobs := []setup{{nodes: 231, perMachine: 77}}
	if *whole {
		jobs = append(jobs, setup{nodes: 9625, perMachine: 77}, setup{nodes: 20_000, perMachine: 160},
			setup{nodes: 231, perMachine: 1}, setup{nodes: 9625, perMachine: 1}, setup{nodes: 20_000, perMachine: 1})
	}
	root, interior := func(w *world) *node { return w.leader }, (*world).busiest
	for _, fault := range []struct {
		name   string
		victim func(*world) *node
		strike func(*node)
	}{
		{name: "no fault"},
		{"root killed", root, (*node).kill},
		{"root cut off", root, func(n *node) { n.cut(n) }},
		{"interior paused", interior, (*node).pause},
	} {
		for _, s := range jobs {
			t.Run(fmt.Sprintf("%s, %d by %d", fault.name, s.nodes, s.perMachine), func(t *testing.T) {
				s.fileOps = fileOps
				w := plan(t, s)
				stack, links := append([]item.Key{item.Start}, w.files("stack", files, 25*kB)...), w.peakLinks()
				w.bootOver(spread, stack, readPattern{ahead: 8, work: work})
				w.wait(spread + work)
				if fault.victim != nil {
					require.Less(t, len(w.fetches), files, "the fault comes too late")
					for _, n := range w.machineOf(fault.victim(w)) {
						n.abandon()
						fault.strike(n)
					}
				}
				w.finish()
				t.Logf("ready %.2f s, done %.2f, slowest call %.2f; %d operations, %d refetches; the root has %d links and %d messages; any node %d links; %d messages a node",
					w.released.Seconds(), w.now.Seconds(), w.slowest.Seconds(), w.operations, w.refetches(),
					len(w.leader.dialled)+len(w.leader.accepted), w.leader.packets, *links, w.messages/int64(w.nodes))
				assert.Empty(t, w.errors)
				assert.Less(t, w.slowest, 3*time.Second)
				assert.Less(t, w.operations, files*fileOps*5/4)
				assert.Less(t, *links, 400)
			})
		}
	}
}
