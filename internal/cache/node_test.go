package cache

import (
	"errors"
	"flag"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/mount/client"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/topology"
)

func TestMain(m *testing.M) {
	_ = flag.Set("test.parallel", "16") // the slow tests only wait for timeouts
	m.Run()
}

func TestRanksOfAllNodesShareOneFetch(t *testing.T) {
	const chunks, ranks = 3, 4
	j := startJob(t, 8, chunks)
	var reads []<-chan error
	for _, n := range j.nodes {
		for i := range chunks * ranks {
			reads = append(reads, j.readLater(n, i%chunks))
		}
	}
	for _, outcome := range reads {
		require.NoError(t, <-outcome)
	}
	require.Equal(t, len(j.content), j.bytesFetched())
}

// An order that an earlier launch recorded can ask for one.
func TestAChunkOfAnInlineFileTakesNoSecondFetch(t *testing.T) {
	j := startJob(t, 2, 1)
	for _, n := range j.nodes {
		require.NoError(t, j.read(n, 0))
	}
	require.Equal(t, len(j.content), j.bytesFetched())
}

func TestAMissIsTheSameOnEveryNodeAfterTheNameAppears(t *testing.T) {
	j := startJob(t, 4, 2)
	require.NoError(t, os.WriteFile(j.file+".new", nil, 0o600))
	for _, n := range j.nodes {
		_, err := n.mountProcess.Entry(t.Context(), j.file+".new")
		require.ErrorIs(t, err, syscall.ENOENT)
	}
}

func TestWhatIsEvictedComesFromReplicasAndNotFromStorage(t *testing.T) {
	const chunks = 2 * testCacheSize / item.ChunkSize
	j := startJob(t, 12, chunks)
	leaf, _ := j.leaf()
	for _, n := range []*testNode{leaf, leaf, j.nodes[5], j.root()} {
		for i := range chunks {
			require.NoError(t, j.read(n, i))
		}
	}
	require.Equal(t, len(j.content), j.bytesFetched())
	leaf.do(func() { assert.Positive(t, leaf.core.Router.Found) })
}

func TestALateChildGoesToTheReplicasAndNotThroughItsParent(t *testing.T) {
	const chunks = 2 * testCacheSize / item.ChunkSize
	j := startJob(t, 12, chunks)
	leaf, parent := j.leaf()
	for i := range chunks {
		require.NoError(t, j.read(parent, i))
	}
	late := 0
	for i := range chunks {
		if id := j.id(j.chunk(i)); parent.store.Evicted(id) && !slices.Contains(j.root().topology.Replicas(id)[:2], leaf.self) {
			late++
			require.NoError(t, j.read(leaf, i))
			require.True(t, parent.store.Evicted(id), "the parent fetched chunk %d again", i)
		}
	}
	require.Positive(t, late)
	require.Equal(t, len(j.content), j.bytesFetched())
}

func TestALateChildComesBackToItsParentForWhatNoReplicaHas(t *testing.T) {
	j := startJob(t, 12, 2)
	leaf, parent := j.leaf()
	id := j.id(j.chunk(0))
	body := item.Answer{Body: j.content[:item.ChunkSize]}
	parent.store.Put(id, parent.salt.Seal(nil, id, body))
	j.fill(parent)
	require.True(t, parent.store.Evicted(id))
	require.NoError(t, j.read(leaf, 0))
}

// A link sends from the arena with no check, so only the receiver can find the damage.
func TestAParentsDamagedCopyIsDroppedAndTheItemComesFromElsewhere(t *testing.T) {
	j := startJob(t, 12, 1)
	leaf, parent := j.leaf()
	require.NoError(t, j.read(parent, 0))
	j.twoCopies()
	parent.store.Unchecked(j.id(j.chunk(0)))[item.ChunkSize/2]++
	require.NoError(t, j.read(leaf, 0))
	require.Equal(t, len(j.content), j.bytesFetched())
}

func TestAnItemThatWasTornWhileItWasSentIsSentAgain(t *testing.T) {
	j := startJob(t, 12, 1)
	leaf, parent := j.leaf()
	id := j.id(item.ChunkOf("/only/in/the/parent", 0))
	sealed := parent.salt.Seal(nil, id, item.Answer{Body: j.content})
	parent.store.Put(id, sealed)
	sealed[item.ChunkSize/2]++
	parent.post(leaf.self, protocol.OpHave, append(protocol.EncodeID(id), sealed...))
	j.eventually("a sound copy", func() bool { return leaf.store.Check(id) })
}

// fill leaves n's cache no room for a last copy of any size, and no free segment.
func (j *testJob) fill(n *testNode) {
	count := uint32(0)
	put := func(size int, class store.Class) store.Class {
		count++
		id := j.id(item.ChunkOf("/filler", count))
		n.store.Put(id, n.salt.Seal(nil, id, item.Answer{Body: make([]byte, size)}))
		n.store.SetClass(id, class)
		return n.store.Class(id)
	}
	for size := item.ChunkSize; size > 0; {
		if put(size, store.Last) != store.Last {
			size /= 32
		}
	}
	for range testCacheSize / item.ChunkSize {
		put(item.ChunkSize, store.Transit)
	}
}

func TestARootWithAFullCacheHoldsAChunkThatWasReadAhead(t *testing.T) {
	j := startJob(t, 1, 2)
	n := j.root()
	j.fill(n)
	for i := range 2 {
		require.NoError(t, n.root().Cache.Await(t.Context(), j.chunk(i), item.Ahead))
		j.eventually("a root that shields nothing", func() bool { return n.root().Unkept() == 0 })
	}
	require.NoError(t, errors.Join(j.read(n, 0), j.read(n, 1)))
	require.Equal(t, len(j.content), j.bytesFetched())
}

// The root needs the file's entry for each chunk, and the chunks evict it.
func TestAFullCacheCanStillPassALargeFileThroughOnce(t *testing.T) {
	const chunks = 2 * testCacheSize / item.ChunkSize
	j := planJob(t, 1, chunks, "a").start()
	n := j.root()
	j.fill(n)
	for i := range chunks {
		require.NoError(t, j.read(n, i))
	}
	require.Equal(t, len(j.content), j.bytesFetched())
}

func TestReplicasMendTheCopiesOfOneThatIsLostOrReplaced(t *testing.T) {
	j := startJob(t, 8, 2)
	require.NoError(t, j.read(j.root(), 0))
	wiped := j.nodes[j.twoCopies()[0]]
	wiped.kill()
	j.boot(wiped)

	lost := j.twoCopies()[0]
	j.lose(lost)
	j.twoCopies(lost)
	require.Equal(t, item.ChunkSize, j.bytesFetched())
}

func TestAParentThatIsCutOffFromAboveIsLeft(t *testing.T) {
	j := planJob(t, 12, 2)
	// The leaf's parent can be dialled, but can dial nobody.
	parent := j.nodes[topology.New(j.spec.Hosts(), j.spec.FanOut, 1, item.Salt{}).Parent(11, 0)]
	l, nowhere := listen(t)
	go refuse(l)
	cutOff := *j.spec
	cutOff.Nodes = slices.Repeat(append(cutOff.Nodes[:0:0], nowhere), len(j.nodes))
	parent.local.Spec = &cutOff
	for _, n := range j.nodes {
		j.boot(n)
	}
	leaf, _ := j.leaf()
	startErr := leaf.mountProcess.AwaitStart(t.Context())
	require.NoError(t, startErr)
	require.NoError(t, j.read(leaf, 0))
}

func TestAReadOutlivesARestartOfItsCacheProcess(t *testing.T) {
	j := startJob(t, 8, 2)
	leaf, _ := j.leaf()
	top := j.root()
	require.NoError(t, j.read(leaf, 1))
	j.eventually("its copies", func() bool { return top.root().Unkept() == 0 })
	var releases []func()
	for full := false; !full; { // so that the root can finish no fetch
		id := j.id(item.ChunkOf("/held", uint32(len(releases))))
		release, err := top.store.PutHeld(id, top.salt.Seal(nil, id, item.Answer{Body: make([]byte, item.ChunkSize)}), nil)
		if full = err != nil; !full {
			releases = append(releases, release)
		}
	}
	before, outcome := j.bytesFetched(), j.readLater(leaf, 0)
	j.eventually("a fetch", func() bool { return j.bytesFetched() > before })
	require.Empty(t, outcome)
	leaf.kill()
	for _, release := range releases {
		release()
	}
	j.spawn(leaf)
	require.NoError(t, <-outcome)
}

func TestANewRootFetchesNothingThatIsKept(t *testing.T) {
	j := startJob(t, 8, 2)
	old := j.root()
	require.NoError(t, j.read(old, 0))
	j.twoCopies()
	j.lose(old.self)
	for _, n := range j.nodes {
		if n != old {
			require.NoError(t, errors.Join(j.read(n, 0), j.read(n, 1)))
		}
	}
	require.Equal(t, len(j.content), j.bytesFetched())
}

func TestRanksStartOnlyWhenThePreloadIsInTheCaches(t *testing.T) {
	j := planJob(t, 4, 6)
	j.spec.Preloads = []string{j.file}
	j.start()
	require.Equal(t, len(j.content), j.bytesFetched())
	require.NoError(t, os.Remove(j.file))
	for i := range 6 {
		require.NoError(t, j.read(j.nodes[i%len(j.nodes)], i))
	}
}

func TestAPreloadThatIsMissingStopsTheStart(t *testing.T) {
	j := planJob(t, 1, 0)
	j.spec.Preloads = []string{j.file + ".gone"}
	j.boot(j.nodes[0])
	err := j.nodes[0].mountProcess.AwaitStart(t.Context())
	require.ErrorIs(t, err, syscall.ENOENT)
	require.ErrorContains(t, err, "--preload")
}

// A starved node counts its beats slowly, and so may say it only after a read's deadline.
// That it is otherwise in time is for TestRanksAreToldThatThereIsNoRoot, on a simulated clock.
func TestAJobWithNoRootSaysSo(t *testing.T) {
	j := startJob(t, 2, 2)
	j.lose(0) // which leaves no majority
	err := j.read(j.nodes[1], 0)
	require.ErrorContains(t, err, "did not arrive in time")
	j.eventually("word that there is no root", func() bool {
		err = j.read(j.nodes[1], 0)
		return err == nil || strings.Contains(err.Error(), "can find no root")
	})
	require.ErrorContains(t, err, "can find no root")
	require.NotContains(t, err.Error(), "storage")

	state, err := client.Status(t.Context(), j.nodes[1].local.Dir)
	require.NoError(t, err)
	require.True(t, state.Nodes[1].Up)
	require.False(t, slices.ContainsFunc(state.Nodes, func(n status.Node) bool { return n.Root }))
}

// The two surveys are taken in turn, so they can agree only while the job stays as it is.
func TestASummaryThatIsMergedOnItsWayUpIsThatOfEveryNodesStatus(t *testing.T) {
	for name, losesRoot := range map[string]bool{"the root stays": false, "the root is replaced": true} {
		t.Run(name, func(t *testing.T) {
			j := startJob(t, 20, 2)
			asked := j.nodes[5]
			require.NoError(t, j.read(asked, 0))
			lost := []topology.Node{1, 17} // the first is at the top of the tree
			if root := j.root().self; losesRoot && !slices.Contains(lost, root) && root != asked.self {
				lost = append(lost, root)
			}
			j.lose(lost...)
			require.NoError(t, j.read(asked, 1)) // which takes a root, and ends any election
			var root topology.Node
			j.eventually("word of the root", func() bool {
				view, _ := asked.ledger.View()
				root = view.Leader
				return root != topology.None && !slices.Contains(lost, root) && j.nodes[root].ledger.Leading()
			})
			asked.followLeader()

			state, err := client.Status(t.Context(), asked.local.Dir)
			require.NoError(t, err)
			got, err := client.Summary(t.Context(), asked.local.Dir)
			require.NoError(t, err)
			want := status.Summarize(state)
			require.Equal(t, &status.Place{Node: int(root), Host: "127.0.0.1"}, want.Root)
			require.Equal(t, []any{20, 20 - len(lost), want.Down, want.Root, want.Caches.Capacity, want.Storage.Bytes},
				[]any{got.Nodes, got.Up, got.Down, got.Root, got.Caches.Capacity, got.Storage.Bytes})
		})
	}
}

// outsiders returns the nodes that are not members of the ledger.
func (j *testJob) outsiders() (nodes []topology.Node) {
	view, _ := j.root().ledger.View()
	for _, n := range j.nodes {
		if !slices.Contains(view.Members, n.self) {
			nodes = append(nodes, n.self)
		}
	}
	return nodes
}

func TestItemsAreKeptWhileAWholeStretchOfTheRingIsLost(t *testing.T) {
	const chunks = 2 * testCacheSize / item.ChunkSize
	j := startJob(t, 20, chunks)
	j.lose(1, 2, 3, 4, 5, 6, 7, 8, 9, 10) // with one more, there would be no root
	for i := range 2 * chunks {
		require.NoError(t, j.read(j.root(), i%chunks))
	}
	require.Equal(t, len(j.content), j.bytesFetched())
}

func TestAFewNodesThatAreCutOffWithTheRootDoNotSpendLastFetches(t *testing.T) {
	const chunks = 6 * testCacheSize / item.ChunkSize // more than the members' caches hold
	j := startJob(t, 16, chunks)
	heal, top := j.lose(j.outsiders()...), j.root()
	var reads []<-chan error
	for i := 0; i < 3*chunks && len(reads) == 0; i++ {
		outcome := j.readLater(top, i%chunks)
		select {
		case err := <-outcome:
			require.NoError(t, err)
		case <-time.After(5 * time.Second): // it waits for the others to come back
			reads = append(reads, outcome)
		}
	}
	heal()
	for _, outcome := range reads {
		require.NoError(t, <-outcome)
	}
	for i := range chunks {
		require.NoError(t, j.read(top, i))
	}
}

func TestAnItemOnItsLastFetchIsKeptByAllItsReplicas(t *testing.T) {
	j := startJob(t, 8, 2)
	top, id := j.root(), j.id(j.chunk(0))
	for seen := range j.spec.MaxFetches - 1 { // as if two roots had died with their grants
		require.NoError(t, top.ledger.Grant(t.Context(), id, seen))
	}
	require.NoError(t, j.read(top, 0))
	replicas := top.topology.Replicas(id)
	for _, replica := range replicas {
		j.eventually("a last copy on each keeper", func() bool { return j.keeps(replica) })
	}

	wiped := j.nodes[replicas[4]]
	wiped.kill()
	j.boot(wiped)
	j.eventually("a copy on the empty disk", func() bool { return j.keeps(wiped.self) })
}

func TestAChunkIsMadeOfPiecesWhenOneOfThoseHasUsedUpItsFetches(t *testing.T) {
	j := startJob(t, 4, 2)
	top, piece := j.root(), item.RangeOf(j.file, 3<<15, 1<<15)
	for seen := range j.spec.MaxFetches - 1 { // as if it had been evicted twice
		require.NoError(t, top.ledger.Grant(t.Context(), j.id(piece), seen))
	}
	top.do(func() { top.core.Replica.Crowded = true }) // or the root would fetch the chunk
	require.NoError(t, top.mountProcess.ReadAt(t.Context(), piece, make([]byte, 1), 0))
	leaf, _ := j.leaf()
	require.NoError(t, j.read(leaf, 0))
	require.Equal(t, item.ChunkSize, j.bytesFetched())
}

func TestAJobThatCannotFitIsToldSo(t *testing.T) {
	const chunks = 4 * testCacheSize / item.ChunkSize
	j := startJob(t, 2, chunks)
	var err error
	for i := 0; err == nil && i < (j.spec.MaxFetches+1)*chunks; i++ {
		err = j.read(j.nodes[1], i%chunks)
	}
	require.ErrorContains(t, err, "does not fit its caches")
	require.Equal(t, j.spec.MaxFetches*len(j.content), j.bytesFetched())
}

func TestALargeFileIsReadThoughRootsDiedWithAllGrantsOfItsEntry(t *testing.T) {
	j := planJob(t, 3, 2, ".other").start()
	top, other := j.root(), j.file+".other"
	for seen := range j.spec.MaxFetches {
		require.NoError(t, top.ledger.Grant(t.Context(), j.id(item.EntryOf(other)), seen))
	}
	entry, err := top.mountProcess.Entry(t.Context(), other)
	require.NoError(t, err)
	require.EqualValues(t, len(j.content), entry.Size)
	require.NoError(t, j.read(top, 1))
}
