package fuse

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/sys/procfs"
)

func TestAFollowerIsHeldAtAGateUntilTheLeaderIsAtTheNextOrStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const leader, follower, perMiss = 1, 2, 100 * time.Microsecond
		var c convoy
		find := func(by procfs.Thread, n int) (keep bool) {
			if closed := c.gateFor(by, nil, fmt.Append(nil, n)); closed != nil {
				c.hold(closed)
			}
			return c.pass(ask.Question{Caller: by, Name: fmt.Sprint(n), Arrived: time.Now()})
		}
		lead := func(from, to int, pause time.Duration) (unkept []int) {
			for n := from + 1; n <= to; n++ {
				time.Sleep(pause)
				if c.misses.Add(1); !find(leader, n) {
					unkept = append(unkept, n)
				}
			}
			return unkept
		}
		held := func(by procfs.Thread, n int) time.Duration {
			start := time.Now()
			assert.True(t, find(by, n))
			return time.Since(start)
		}

		assert.Equal(t, []int{2 * gateEvery}, lead(0, 2*gateEvery, perMiss))
		go lead(2*gateEvery, 3*gateEvery, perMiss)
		assert.Equal(t, gateEvery*perMiss, held(follower, 2*gateEvery))
		assert.Zero(t, held(leader, 3*gateEvery), "it would wait for itself")
		assert.Equal(t, lull, held(follower, 3*gateEvery))
		go lead(0, int(longestHold/lull), lull-time.Millisecond)
		assert.Equal(t, longestHold-lull, held(follower, 3*gateEvery), "the leader crawls")
		assert.Empty(t, lead(3*gateEvery, 9*gateEvery, 10*perMiss), "these misses are too few to matter")
	})
}
