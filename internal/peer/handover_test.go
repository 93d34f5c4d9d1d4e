package peer

import (
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel.example/treecache/internal/topology"
)

func TestAnHeirIsFoundWhenBothStandbysLackTheMount(t *testing.T) {
	j := startJob(t, 5, 1)
	point := t.TempDir() // no node has storage there
	var mounts sync.WaitGroup
	t.Cleanup(mounts.Wait)
	var root *testNode
	var standbys []topology.Node
	j.eventually("two standbys", func() bool {
		root = j.root()
		standbys = root.otherMembers()
		return len(standbys) == 2
	})
	for _, n := range j.nodes {
		if n != root && !slices.Contains(standbys, n.self) {
			mounts.Go(func() { // its checkups join one that passes
				for t.Context().Err() == nil {
					_, _, _ = n.shared.Do(point, func() (any, error) { return <-time.After(checkupLimit / 10), nil })
				}
			})
		}
	}
	j.eventually("an heir", func() bool { return j.root().findHeir(point) != topology.None })
}
