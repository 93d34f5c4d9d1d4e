package ledger

import (
	"context"
	"flag"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

var race = flag.Bool("rival", false, "race the council against three fixed roots")

type runner interface {
	Receive(topology.Node, []byte)
	Leading() bool
	Grant(context.Context, item.ID, int) error
	Close() error
}

// A track is a job of either design over loopback sockets.
type track struct {
	nodes []runner // nil once killed
	mute  []atomic.Bool
}

func newTrack(t *testing.T, open func(Config) (runner, error)) *track {
	const nodes = 16
	k := &track{mute: make([]atomic.Bool, nodes)}
	var live [nodes]atomic.Value
	for from := range topology.Node(nodes) {
		var links []func([]byte)
		for to := range nodes {
			links = append(links, overTCP(t, func(msg []byte) {
				if r, ok := live[to].Load().(runner); ok && !k.mute[from].Load() {
					r.Receive(from, msg)
				}
			}))
		}
		r, err := open(Config{Self: from, Dir: t.TempDir(), Hosts: machines(nodes, 1), Log: silent,
			Send: func(to topology.Node, msg []byte) { links[to](msg) }})
		require.NoError(t, err)
		live[from].Store(r)
		k.nodes = append(k.nodes, r)
		t.Cleanup(func() {
			if k.nodes[from] != nil {
				r.Close()
			}
		})
	}
	return k
}

func (k *track) root() int {
	for start := time.Now(); time.Since(start) < 6*time.Second; time.Sleep(time.Millisecond) {
		if n := slices.IndexFunc(k.nodes, func(r runner) bool { return r != nil && r.Leading() }); n >= 0 {
			return n
		}
	}
	return -1
}

func TestRace(t *testing.T) {
	if !*race {
		t.Skip("needs -rival")
	}
	for name, open := range map[string]func(Config) (runner, error){
		"council": func(c Config) (runner, error) { return Open(c) },
		"fixed":   func(c Config) (runner, error) { return OpenFixed(c) },
	} {
		t.Run(name+"/latency", func(t *testing.T) {
			k := newTrack(t, open)
			root := k.nodes[k.root()]
			var took []time.Duration
			for i := range 10000 {
				start := time.Now()
				require.NoError(t, root.Grant(t.Context(), idOf(i), 0))
				took = append(took, time.Since(start))
			}
			slices.Sort(took)
			t.Logf("median %v, p99 %v", took[5000], took[9900])
		})
		t.Run(name+"/losses", func(t *testing.T) {
			t.Parallel()
			k := newTrack(t, open)
			var gaps []time.Duration
			for n := k.root(); ; {
				time.Sleep(1500 * time.Millisecond)
				k.nodes[n].Close()
				k.nodes[n] = nil
				start := time.Now()
				if n = k.root(); n < 0 {
					break
				}
				gaps = append(gaps, time.Since(start).Round(10*time.Millisecond))
			}
			t.Logf("outlived %d losses; without a root for %v", len(gaps), gaps)
		})
		// Each new item is asked of every node that takes itself for the root, as
		// it would be by the two sides of a partition.
		t.Run(name+"/cut", func(t *testing.T) {
			t.Parallel()
			k := newTrack(t, open)
			first := k.root()
			grants := make([]atomic.Int32, 5000)
			var calls sync.WaitGroup
			start := time.Now()
			for i := range grants {
				time.Sleep(time.Until(start.Add(time.Duration(i) * 2 * time.Millisecond)))
				k.mute[first].Store(i >= 1000 && i < 4000)
				for _, r := range k.nodes {
					if r.Leading() {
						calls.Go(func() {
							if r.Grant(t.Context(), idOf(i), 0) == nil {
								grants[i].Add(1)
							}
						})
					}
				}
			}
			calls.Wait()
			extra, unserved := 0, 0
			for i := range grants {
				if n := int(grants[i].Load()); n == 0 {
					unserved++
				} else {
					extra += n - 1
				}
			}
			t.Logf("of %d items, %d were fetched twice and %d had to wait", len(grants), extra, unserved)
		})
	}
}
