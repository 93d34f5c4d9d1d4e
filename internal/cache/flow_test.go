package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
)

func TestAReadThatWaitsBehindTheRootsOwnIsNotHedged(t *testing.T) {
	const patience, stuck = 25 * time.Second, 4 * time.Second
	var f flow
	var now mark
	deliver := func(chunksPerSample int64) {
		for range stuckSamples + 1 {
			now = mark{now.delivered + chunksPerSample*item.ChunkSize, now.at.Add(sampleEvery)}
			f.sample(now)
		}
	}
	deliver(6)
	require.False(t, f.justifiesHedge(stuck, stuck, patience), "the link is full")
	require.True(t, f.justifiesHedge(stuck, patience/2, patience), "a rank's time runs out")
	require.True(t, f.justifiesHedge(patience, 0, patience), "it hangs while others pass")
	deliver(1)
	require.True(t, f.justifiesHedge(stuck, 0, patience), "the link crawls")
	f.noteRace(protocol.Progress{Done: item.ChunkSize, Took: time.Second})
	require.False(t, f.justifiesHedge(stuck, 0, patience), "and so does a rival's")
	deliver(0)
	require.True(t, f.justifiesHedge(stuck, 0, patience), "nothing comes")
}
