package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/item"
)

// Each node reads its part of every file, and on into the next node's part. One is done before the others begin.
func TestChunksWhereShardsMeetAreFetchedOnceThoughTheirReadersAreFarApart(t *testing.T) {
	t.Parallel()
	const nodes, files, part, beyond = 4, 8, 40, 3
	w := start(t, setup{nodes: nodes, cache: 192 * MiB})
	var shards [nodes][]item.Key
	for file := range files {
		chunks := w.files(fmt.Sprint("input", file), nodes*part+beyond, item.ChunkSize)
		for i := range shards {
			shards[i] = append(shards[i], chunks[i*part:][:part+beyond]...)
		}
	}
	w.all[1].read(shards[1], readPattern{ahead: 8})
	w.finish()
	for _, i := range []int{0, 2, 3} {
		w.all[i].read(shards[i], readPattern{ahead: 8})
	}
	w.finish()
	require.Empty(t, w.errors)
	require.True(t, w.leader.core.Replica.Crowded)
	require.Zero(t, w.refetches())
}

func TestWhatFitsIsKeptThoughNodesWithWeakUplinksHaveSteppedBack(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 8, cache: 512 * MiB, linkRate: 60e6})
	for _, weak := range []*node{w.all[3], w.all[7]} {
		weak.uplinkRate = 7e6
		weak.stepBackEvery(health.ShunFor.Duration() / 2)
	}
	input, _ := readColdShards(w, 512*60/100, nil)
	w.finish()
	w.wait(5 * time.Second)
	require.Empty(t, w.errors)
	require.Zero(t, w.unkept(input))
}

// stepBackEvery does what a node does that keeps finding its link slow.
func (n *node) stepBackEvery(period time.Duration) {
	n.in(n.process, func() { n.core.Replica.Decline(health.ShunFor) })
	for _, peer := range n.all {
		if peer != n {
			peer.in(peer.process, func() { peer.core.Health.Shun(n.self) })
		}
	}
	n.after(period, func() { n.stepBackEvery(period) })
}
