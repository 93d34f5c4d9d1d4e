package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each of the root's connections carries little more than its share of the link, so none may idle.
func TestTheRootKeepsItsQueuesEven(t *testing.T) {
	t.Parallel()
	const nodes = 8
	w := start(t, setup{nodes: nodes, linkRate: coldLink, cache: 8 * GiB})
	w.leader.streamRate = int(coldLink) * 11 / (10 * (nodes - 1))
	input, floor := readColdShards(w, 300, nil)
	var samples, idle int
	for at := floor / 3; at < floor*3/4; at += 10 * time.Millisecond {
		w.after(at, func() {
			for _, n := range w.all {
				if samples++; n != w.leader && w.leader.BacklogTo(n.self) == 0 {
					idle++
				}
			}
		})
	}
	took := w.finish()
	t.Logf("%v against %v; %d of %d queues were empty", took, floor, idle, samples)
	require.Empty(t, w.errors)
	require.Zero(t, w.refetches())
	require.Less(t, idle, samples/100)
	w.wait(3 * time.Second)
	for _, key := range input {
		require.Equal(t, 2, w.copies(key), key)
	}
}

// The job then confirms so little that its links all seem slow, and shards would go back to the trees.
func TestShardsGoRoundAHeadThatCrawls(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 8, linkRate: coldLink, cache: 8 * GiB})
	victim := w.busiest()
	_, floor := readColdShards(w, 300, victim)
	w.after(floor/3, func() { victim.linkRate = 1e6 })
	took := w.finish()
	t.Logf("%v against %v, slowest call %v", took, floor, w.slowest)
	require.Empty(t, w.errors)
	require.Less(t, took, 3*floor)
}

func TestShardsGoRoundAWeakProxy(t *testing.T) {
	t.Parallel()
	w := start(t, setup{nodes: 101, linkRate: coldLink, cache: 8 * GiB})
	victim := w.all[22] // in the root's column
	_, floor := readColdShards(w, 30, victim)
	victim.linkRate = coldLink / 50
	took := w.finish()
	t.Logf("%v against %v, slowest call %v", took, floor, w.slowest)
	require.Empty(t, w.errors)
	require.Zero(t, w.refetches())
	require.Less(t, took, floor*4/3)
}
