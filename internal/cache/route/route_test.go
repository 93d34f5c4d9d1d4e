package route

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// surroundings are an empty cache, and a network that notes whom it is to ask and answer.
type surroundings struct {
	Cache
	protocol.Network
	asked, answered []topology.Node
	peek            protocol.Peek
	last            protocol.Want
}

func (*surroundings) InMemory(item.ID) bool                { return false }
func (*surroundings) Lists(item.ID) bool                   { return false }
func (*surroundings) Evicted(item.ID) bool                 { return false }
func (*surroundings) Mark(item.ID, store.Marks)            {}
func (*surroundings) Dial(topology.Node)                   {}
func (*surroundings) HangUp(topology.Node)                 {}
func (*surroundings) Heard(topology.Node) bool             { return true }
func (*surroundings) RoundTrip(topology.Node) health.Beats { return 0 }
func (*surroundings) Pass(item.ID)                         {}
func (*surroundings) Marks(item.ID) store.Marks            { return 0 }
func (*surroundings) Owe(item.ID, bool)                    {}
func (*surroundings) Size(item.ID) int                     { return 0 }
func (*surroundings) Backlog() int                         { return 0 }
func (*surroundings) Ping(topology.Node)                   {}

func (s *surroundings) Ask(to topology.Node, _ link.Op, body []byte) {
	s.asked = append(s.asked, to)
	s.last, _ = protocol.ReadWant(body, 100)
	s.peek, _ = protocol.ReadPeek(body)
}

func (s *surroundings) Answer(to topology.Node, _ link.Op, _ []byte) {
	s.answered = append(s.answered, to)
}

func TestARefusalThatCrossesARanksRequestDoesNotFailTheRank(t *testing.T) {
	s, key := &surroundings{}, item.ChunkOf("/file", 0)
	r := New(Config{
		Self: 3, Topology: topology.New([]string{"a", "b", "c", "d"}, 2, 1, item.Salt{}), Network: s, Cache: s,
		Health: health.New(s, func(topology.Node, bool) {}),
	})
	r.Follow(Lead{Root: 0})
	var answers []error
	done := func(err error) { answers = append(answers, err) }
	refuse := func() {
		r.Failed(s.asked[len(s.asked)-1], &protocol.Fail{ID: r.Topology.ID(key), Scope: protocol.Unwanted})
	}

	r.Await(key, protocol.Keeping, done)
	refuse()
	require.Len(t, answers, 1)
	require.Error(t, answers[0], "a keeper alone is refused")

	answers = nil
	r.Await(key, protocol.Keeping, done)
	r.Await(key, protocol.Demand, done)
	before := len(s.asked)
	refuse()
	assert.Empty(t, answers)
	assert.Len(t, s.asked, before+1, "it asks again")
	r.Arrived(r.Topology.ID(key), s.asked[before-1])
	assert.Equal(t, []error{nil, nil}, answers)
}

// A parent drops a repeat of a request that it does not know.
func TestARequestThatWasQueuedAgainIsNoRepeat(t *testing.T) {
	s, key := &surroundings{}, item.ChunkOf("/file", 0)
	job := topology.New([]string{"a", "b", "c", "d"}, 2, 1, item.Salt{})
	r := New(Config{Self: job.Head(0), Topology: job, Network: s, Cache: s, Health: health.New(s, func(topology.Node, bool) {})})
	r.Follow(Lead{Root: 0})
	r.Await(key, protocol.Demand, func(error) {})

	r.Follow(Lead{Root: topology.None})
	r.Judged(0, true) // its process is replaced
	r.Follow(Lead{Root: 0})
	require.Equal(t, []topology.Node{0, 0}, s.asked)
	assert.False(t, s.last.Repeat)
}

func TestAMountProcessesIdleRequestsYieldToItsOthers(t *testing.T) {
	s := &surroundings{}
	r := New(Config{Self: 3, Topology: topology.New([]string{"a", "b", "c", "d"}, 2, 1, item.Salt{}), Network: s, Cache: s, Health: health.New(s, func(topology.Node, bool) {})})
	r.Follow(Lead{Root: 0})
	const mountProcess = topology.None - 1
	for i := range uint32(4) {
		r.Want(mountProcess, protocol.Want{Key: item.ChunkOf("/file", i), Need: protocol.Idle})
	}
	require.Len(t, s.asked, initialWindow/item.ChunkSize)
	assert.Equal(t, protocol.Idle, s.last.Need)

	r.Want(mountProcess, protocol.Want{Key: item.ChunkOf("/file", 3), Need: protocol.Ahead, Repeat: true})
	assert.Equal(t, protocol.Want{Key: item.ChunkOf("/file", 3), Need: protocol.Idle | protocol.Ahead, Readers: []topology.Node{3}}, s.last)
	r.Want(mountProcess, protocol.Want{Key: item.ChunkOf("/file", 0), Need: protocol.Ahead, Repeat: true})
	assert.Equal(t, protocol.Want{Key: item.ChunkOf("/file", 0), Need: protocol.Idle | protocol.Ahead, Repeat: true, Readers: []topology.Node{3}}, s.last)
}

// A busyDisk has every item on it.
type busyDisk struct {
	surroundings
	loads int
}

func (*busyDisk) Lists(item.ID) bool         { return true }
func (*busyDisk) DiskIsBusy() bool           { return true }
func (d *busyDisk) Load(item.ID, func(bool)) { d.loads++ }

func TestAChunkOnABusyDiskIsSoughtAtItsReplicasAndThenReadThere(t *testing.T) {
	s, key := &busyDisk{}, item.ChunkOf("/file", 0)
	job := topology.New([]string{"a", "b", "c", "d"}, 2, 1, item.Salt{})
	r := New(Config{Self: 3, Topology: job, Network: s, Cache: s, Health: health.New(s, func(topology.Node, bool) {})})
	r.Follow(Lead{Root: 0})
	r.Await(key, protocol.Demand, func(error) {})
	require.NotEmpty(t, s.asked)
	for i := 0; i < len(s.asked); i++ {
		require.Zero(t, s.loads)
		require.Contains(t, job.Replicas(job.ID(key)), s.asked[i])
		require.Equal(t, job.ID(key), s.peek.ID, "which costs no fetch")
		r.Failed(s.asked[i], &protocol.Fail{ID: job.ID(key), Scope: protocol.Absent})
	}
	require.Equal(t, 1, s.loads)
}

// After a hold every node is late at once, for chunks that replicas have.
func TestAHedgeCanBeReferredToTheReplicas(t *testing.T) {
	r, s, id := awaitingChunk(protocol.Demand)
	for node := range topology.Node(3) {
		r.Health.Opened(node, 1)
	}
	r.wait(health.Doubt)
	require.Len(t, s.asked, 2)
	require.False(t, s.last.Searched)

	r.Failed(s.asked[1], &protocol.Fail{ID: id, Scope: protocol.AskReplicas})
	require.Len(t, s.asked, 3)
	require.Equal(t, id, s.peek.ID)
}

func TestRequestsThatAreNeverAnsweredDoNotCloseATreesWindow(t *testing.T) {
	s := &surroundings{}
	r := New(Config{Self: 3, Topology: topology.New([]string{"a", "b", "c", "d"}, 2, 1, item.Salt{}), Network: s, Cache: s, Health: health.New(s, func(topology.Node, bool) {})})
	r.Follow(Lead{Root: 0})
	for node := range topology.Node(3) {
		r.Health.Opened(node, 1)
	}
	const wanted = 2 * mostStuck
	for i := range uint32(wanted) {
		r.Await(item.ChunkOf("/stalled", i), protocol.Demand, func(error) {})
	}
	askedAfter := func(beats health.Beats) int {
		for range beats {
			r.Health.Tick()
			r.Tick()
		}
		return wanted - r.trees[0].line.Waiting()
	}
	assert.Equal(t, treeWindow, askedAfter(stuckAfter-1))
	assert.Equal(t, 2*treeWindow, askedAfter(1))
	assert.Equal(t, mostStuck, askedAfter(30*stuckAfter))
}

// After a root has stepped back for its link, each item is sought there first by its reader, and then by the new root.
func TestARankWaitsOnlyAMomentForANodeThatIsKnownToBeSlow(t *testing.T) {
	s, id := &surroundings{}, item.Salt{}.ID(item.ChunkOf("/file", 0))
	r := New(Config{Self: 3, Topology: topology.New([]string{"a", "b", "c", "d"}, 2, 1, item.Salt{}), Network: s, Cache: s, Health: health.New(s, func(topology.Node, bool) {})})
	const slow = 0
	r.Health.Shun(slow)
	over := false
	r.Find(id, []topology.Node{slow}, protocol.Demand, func(bool) { over = true })
	r.Health.Opened(slow, 1)
	for !over {
		r.Health.Tick()
		r.Tick()
	}
	assert.Equal(t, health.Hesitation, r.Health.Now())
}
