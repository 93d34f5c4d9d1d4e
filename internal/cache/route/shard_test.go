package route

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// rootsSurroundings have every item once one has been fetched, and note why each delivery is needed.
type rootsSurroundings struct {
	surroundings
	fetched bool
	needs   map[topology.Node]protocol.Need
}

func (s *rootsSurroundings) InMemory(item.ID) bool        { return s.fetched }
func (s *rootsSurroundings) Fetch(item.Key, item.Urgency) { s.fetched = true }
func (s *rootsSurroundings) HasFetched(item.ID) bool      { return s.fetched }
func (*rootsSurroundings) Interrupt(item.ID)              {}

func (s *rootsSurroundings) Deliver(to topology.Node, _ link.Op, _ item.ID, need protocol.Need) {
	s.needs[to] = need
}

func (s *rootsSurroundings) Hurry(to topology.Node, _ item.ID, need protocol.Need) {
	if _, queued := s.needs[to]; queued {
		s.needs[to] |= need
	}
}

func TestAShardThatARankHasComeToIsUrgentWheneverItsReplicaAsks(t *testing.T) {
	for _, replicaFirst := range []bool{true, false} {
		s, key := &rootsSurroundings{needs: map[topology.Node]protocol.Need{}}, item.ChunkOf("/file", 0)
		job := topology.New([]string{"a", "b", "c", "d", "e"}, 2, 1, item.Salt{})
		r := New(Config{Topology: job, Network: s, Cache: s, Storage: s, Health: health.New(s, func(topology.Node, bool) {})})
		r.Follow(Lead{Leading: true})
		r.shards.evidence = enoughEvidence
		id, head := job.ID(key), job.Head(0)
		replica := slices.DeleteFunc(job.Replicas(id), func(n topology.Node) bool { return n == r.Self })[0]
		r.Want(head, protocol.Want{Key: key, Need: protocol.Ahead, Readers: []topology.Node{head}})
		shard := r.Divert(id, true, func(item.ID, topology.Node) bool { return true })
		r.Arrived(id, r.Self)
		require.Empty(t, s.needs, "the chunk has left its tree")

		steps := []func(){
			func() { r.Want(head, protocol.Want{Key: key, Need: protocol.Demand, Repeat: true}) },
			func() { r.Peek(replica, protocol.Peek{ID: id, Need: shard.Bypass | protocol.Keeping}) },
		}
		if replicaFirst {
			slices.Reverse(steps)
		}
		for _, step := range steps {
			step()
		}
		require.Equal(t, item.Demand, s.needs[replica].Urgency(), "the keeper asked first: %v", replicaFirst)
	}
}
