package peer

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/store"
)

// stall stalls n's disk under a read of id, and returns once n has noticed.
func (j *testJob) stall(n *testNode, id item.ID) (resume func()) {
	resume = n.disk.Stall()
	j.Cleanup(resume)
	require.ErrorIs(j, n.verify(id), store.ErrStalled)
	j.eventually("an ailment", func() bool { return n.fitness.unwritable.Load() != nil })
	return resume
}

func TestARootWhoseDiskStallsLosesTheLeadThoughItFindsNoHeir(t *testing.T) {
	j := startJob(t, 4, 8)
	top := j.root()
	for _, n := range j.nodes {
		if n != top {
			n.fitness.unwritable.Store(&ailment{cause: errors.New("it passes no checkup")})
		}
	}
	j.stall(top, item.EntryOf(j.file).ID())
	j.eventually("another root", func() bool { return j.root() != top })
}

func TestARootWhoseDiskStallsHandsOverAndRecoversWithItsItems(t *testing.T) {
	j := startJob(t, 4, 8)
	top, id := j.root(), item.EntryOf(j.file).ID()
	j.eventually("the entry on another node", func() bool {
		return slices.ContainsFunc(j.nodes, func(n *testNode) bool { return n != top && n.store.Class(id) > store.Transit })
	})
	resume := j.stall(top, id)
	j.eventually("another root", func() bool { return j.root() != top })
	for _, n := range j.nodes {
		for chunk := 0; n != top && chunk < 8; chunk++ {
			require.NoError(t, j.read(n, chunk))
		}
	}
	resume()
	j.eventually("recovery", func() bool { return top.checkCache() == nil })
	require.NoError(t, top.verify(id))
}

func TestAChildLeavesAParentWhoseDiskStallsAtNoCostInFetches(t *testing.T) {
	j := startJob(t, 7, 32)
	leaf, parent := j.leaf()
	chunk := 0
	for leaf.classOf(j.chunk(chunk).ID()) != store.Transit { // or else it would have a copy
		chunk++
	}
	require.NoError(t, j.read(parent, chunk))
	j.stall(parent, j.chunk(chunk).ID())
	require.NoError(t, j.read(leaf, chunk))
	require.Equal(t, 1, j.root().council.Fetches(j.chunk(chunk).ID()))
}
