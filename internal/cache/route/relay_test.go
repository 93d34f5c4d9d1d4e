package route

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// awaitingChunk returns the Router of a leaf that has asked its parent for a chunk.
func awaitingChunk(need protocol.Need) (*Router, *surroundings, item.ID) {
	s, key := &surroundings{}, item.ChunkOf("/file", 0)
	r := New(Config{Self: 3, Topology: topology.New([]string{"a", "b", "c", "d"}, 3, 1, item.Salt{}), Network: s, Cache: s, Health: health.New(s, func(topology.Node, bool) {})})
	r.Follow(Lead{Root: 0})
	r.Await(key, need, func(error) {})
	return r, s, r.Topology.ID(key)
}

func (r *Router) wait(beats health.Beats) {
	for range beats {
		r.Health.Tick()
		r.Tick()
	}
}

func TestTheParentIsAskedAgainIfARelayRefusesOrCrawls(t *testing.T) {
	const parent, relay = 1, 2
	for name, fail := range map[string]func(*Router, item.ID){
		"refuses": func(r *Router, id item.ID) { r.Failed(relay, &protocol.Fail{ID: id, Scope: protocol.Absent}) },
		"crawls":  func(r *Router, _ item.ID) { r.wait(health.Doubt) },
	} {
		r, s, id := awaitingChunk(protocol.Demand)
		r.Health.Opened(parent, 1)
		r.Relayed(parent, protocol.Relay{ID: id, Node: relay})
		r.Health.Opened(relay, 1)
		fail(r, id)
		require.Equal(t, []topology.Node{parent, relay, parent}, s.asked, name)
		assert.True(t, s.last.Direct && !s.last.Repeat, name)
	}
}

func TestARelayWaitsForItsOwnCopyOnlyFromTheCommonParent(t *testing.T) {
	const parent, sibling = 1, 2
	r, s, id := awaitingChunk(protocol.Ahead)
	r.Health.Opened(parent, 1)
	r.Peek(sibling, protocol.Peek{ID: id, Need: protocol.Ahead, Relay: true, Parent: parent})
	r.wait(health.Doubt)
	require.Empty(t, s.answered)

	r.Health.Shun(parent)
	r.Judged(parent, true)
	r.wait(1)
	require.Equal(t, topology.Node(sibling), s.asked[len(s.asked)-1])
	assert.Equal(t, []topology.Node{sibling}, s.answered)
}

func TestARankHurriesTheSearchThatItJoins(t *testing.T) {
	r, s, _ := awaitingChunk(protocol.Ahead)
	key := item.ChunkOf("/file", 1)
	r.Find(r.Topology.ID(key), []topology.Node{2}, protocol.Keeping, func(bool) {})
	r.Await(key, protocol.Demand, func(error) {})
	assert.Equal(t, protocol.Peek{ID: r.Topology.ID(key), Need: protocol.Keeping | protocol.Demand | protocol.Ahead, Repeat: true}, s.peek)
}
