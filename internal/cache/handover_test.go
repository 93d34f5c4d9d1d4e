package cache

import (
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/call"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// mount has n's checkups of point join one that passes.
func (j *testJob) mount(n *testNode, point string) {
	var checkups sync.WaitGroup
	j.Cleanup(checkups.Wait)
	checkups.Go(func() {
		for j.Context().Err() == nil {
			_, _, _ = n.shared.Do(point, func() (any, error) { return <-time.After(checkupLimit / 10), nil })
		}
	})
}

func TestASuccessorIsFoundWhenBothStandbysLackTheMount(t *testing.T) {
	j := startJob(t, 5, 1)
	point := t.TempDir() // no node has storage there
	var root *testNode
	var standbys []topology.Node
	j.eventually("two standbys", func() bool {
		root = j.root()
		standbys = root.otherMembers()
		return len(standbys) == 2
	})
	for _, n := range j.nodes {
		if n != root && !slices.Contains(standbys, n.self) {
			j.mount(n, point)
		}
	}
	j.eventually("an heir", func() bool { return j.root().findRival(point).node != topology.None })
}

func TestASuccessorIsFoundThoughItsWordIsSlowToCome(t *testing.T) {
	j := startJob(t, 2, 1)
	point := t.TempDir()
	for _, n := range j.nodes {
		j.mount(n, point)
	}
	j.eventually("an heir", func() bool {
		root, deaf := j.root(), make(chan struct{})
		var delay sync.WaitGroup
		defer delay.Wait()
		delay.Go(func() { j.nodes[1-root.self].do(func() { close(deaf); time.Sleep(checkupLimit * 3 / 2) }) })
		<-deaf
		return root.findRival(point).node != topology.None
	})
}

func TestARootThatHandsOverIsAvoided(t *testing.T) {
	j := startJob(t, 3, 1)
	j.eventually("its heir to avoid it", func() (avoids bool) {
		root := j.root()
		successor := j.nodes[(root.self+1)%3]
		root.giveWay(successor.self, "its mount hangs")
		time.Sleep(checkupLimit)
		successor.do(func() { avoids = successor.core.Health.Shuns(root.self) })
		return avoids
	})
}

func TestAFormerRootWhoseReadsGoOnIsAvoided(t *testing.T) {
	j := planJob(t, 3, 1)
	j.spec.StorageOps = 20
	root := j.start().root()
	dir, err := root.mountProcess.Entry(t.Context(), filepath.Dir(j.file))
	require.NoError(t, err)
	var reads sync.WaitGroup
	t.Cleanup(reads.Wait)
	for range 120 * j.spec.StorageOps {
		reads.Go(func() { _ = root.root().Probe(t.Context(), filepath.Dir(j.file), dir) })
	}
	successor := j.nodes[(root.self+1)%3]
	j.eventually("another root to avoid it", func() (avoids bool) {
		root.ledger.Transfer(successor.self)
		successor.do(func() { avoids = successor.core.Health.Shuns(root.self) })
		return avoids
	})
}

func TestAHedgeReachesTheRoot(t *testing.T) {
	j := startJob(t, 3, 2)
	root, key := j.root(), j.chunk(1)
	rival := j.nodes[(root.self+1)%3]
	got, _ := rival.serveHedge(protocol.Hedge{Key: key, Granted: true}.Encode())
	require.Equal(t, call.Done, got)
	j.eventually("the root to have it", func() bool { return j.root().store.Has(j.id(key)) })
	require.NoError(t, j.read(j.root(), 1))
	require.Equal(t, item.ChunkSize, j.bytesFetched())
}

func TestARootThatFillsASmallMachineIsBusyAndOneOnASlowLinkIsNot(t *testing.T) {
	cores := func(used float64) protocol.Progress {
		return protocol.Progress{Done: int64(used * 1e9), Took: time.Second}
	}
	require.True(t, isBusy(cores(1), 4))
	require.False(t, isBusy(cores(0.5), 1))
	require.False(t, isBusy(cores(2), 104))
}

func TestACheckupPassesOnSlowStorage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := new(node)
		n.shared.DoChan("/slow", func() (any, error) { return <-time.After(4 * checkupLimit), nil })
		require.Equal(t, call.Done, n.serveCheckup("/slow"))
	})
	slow := rival{took: 3 * time.Second}
	require.True(t, slow.explains(4*time.Second), "so no fetch is spent on a hedge")
	require.False(t, slow.explains(8*time.Second))
}

func TestAMountThatNeverAnswersHoldsUpNoOthersRace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var races mountRaces
		var dead, live atomic.Int64
		for range 3 {
			races.begin("/dead", func() { dead.Add(1); <-t.Context().Done() })
			races.begin("/live", func() { live.Add(1) })
			time.Sleep(stuckAfter)
		}
		require.Equal(t, []int64{1, 3}, []int64{dead.Load(), live.Load()})
		require.False(t, races.isRacing("/live"))
	})
}
