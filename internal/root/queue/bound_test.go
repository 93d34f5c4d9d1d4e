package queue

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/storage"
)

// A mixture is a job that a seed makes up: ranks that each wait for one item at a time, guesses of all
// sizes and urgencies, and a moment at which up to a thousand calls of any urgency begin to hang for good.
type mixture struct {
	*world
	*testing.T
	random *rand.Rand
	// Storage is so far away, and serves one call at a time. It is next free then.
	distance time.Duration
	free     time.Time
	// open has the calls that have yet to leave, and asked when a rank asked for each that it waits for.
	open  map[*Call]bool
	asked map[*Call]time.Time
	// ending has the urgency with which each was asked for.
	ending map[*Call]item.Urgency
	// ended stops all asking.
	ended bool
}

// What storage takes over an entry, a piece, a chunk and a check.
var costs = [...]time.Duration{time.Millisecond, time.Millisecond, 4 * time.Millisecond, time.Millisecond / 2}

func (x *mixture) call(dir string, u item.Urgency) (*Call, time.Duration) {
	size, file := x.random.IntN(len(costs)), fmt.Sprint(dir, "/", x.random.IntN(8))
	keys := [...]item.Key{item.EntryOf(file), item.RangeOf(file, 0, item.MinPiece), item.ChunkOf(file, x.random.Uint32N(64)), item.StatOf(file)}
	c := &Call{Key: keys[size], Urgency: u, Check: keys[size].Kind == item.KindStat && u != Filler}
	c.Exclusive = keys[size].Kind == item.KindStat
	if keys[size].Kind == item.KindChunk {
		c.PerRequest = 4
	}
	return c, costs[size]
}

// ask adds a healthy call, and another each time that one has ended.
func (x *mixture) ask(u item.Urgency) {
	if x.ended {
		return
	}
	c, cost := x.call(fmt.Sprint("/", x.random.IntN(20)), u)
	if u == item.Demand {
		x.asked[c] = x.now
	}
	x.open[c] = true
	x.onStart[c] = func() {
		x.free = x.now.Add(max(x.free.Sub(x.now), 0) + cost)
		took := x.free.Sub(x.now) + x.distance
		x.after(took, func() {
			x.TimedStat("", took, 0, x.now)
			if c.kind == read || !x.Gather(c, storage.Way{}, 0, x.now) {
				x.end(c, u)
			}
		})
	}
	x.ending[c] = u
	x.addCall(c)
}

func (x *mixture) end(c *Call, u item.Urgency) {
	x.Leave(c, x.now)
	delete(x.open, c)
	delete(x.asked, c)
	delete(x.ending, c)
	x.ask(u)
}

// tick lets a little time pass, and makes the rounds that have begun.
func (x *mixture) tick() {
	x.pass(10 * time.Millisecond)
	for _, round := range x.rounds {
		x.after(x.distance, func() {
			for _, c := range round.Calls {
				x.end(c, x.ending[c])
			}
		})
	}
	x.rounds = nil
}

func TestARanksDemandIsServedInBoundedTimeAmongMixedSizesAndHungCalls(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			x := &mixture{
				world: worldOf(1, job.DefaultStorageCalls, roomy), T: t, random: random, distance: time.Duration(random.IntN(20)) * time.Millisecond,
				open: map[*Call]bool{}, asked: map[*Call]time.Time{}, ending: map[*Call]item.Urgency{},
			}
			ranks, hanging := 1+random.IntN(200), random.IntN(2)*random.IntN(1000)
			for range ranks {
				x.ask(item.Demand)
			}
			for range random.IntN(1000) {
				x.ask(item.Ahead + item.Urgency(random.IntN(3)))
			}
			var hung []*Call
			hungDemands := 0
			for range hanging {
				c, _ := x.call("/tape", item.Urgency(random.IntN(3)))
				hung = append(hung, c)
				if c.IsUrgent() {
					hungDemands++
				}
			}
			x.after(time.Duration(random.IntN(3000))*time.Millisecond, func() {
				for _, c := range hung {
					x.addCall(c)
				}
			})

			// A demand waits for its own timeout, for the other ranks' demands twice over, and for the calls at storage.
			// Hung calls add the time to find them out, as many at a time as may pass the window.
			each := costs[2] + x.distance/16
			bound := longestTurnTimeout + time.Duration(2*ranks+x.Calls)*each
			bound += time.Duration(min(hungDemands, x.Calls)/mostForced+min(hanging, 1)) * (hangTime + turnTimeout)
			var longest time.Duration
			for range 2000 {
				x.tick()
				require.GreaterOrEqual(t, x.mount("").calls.Free(), int64(0), "more than the most calls")
				for _, asked := range x.asked {
					longest = max(longest, x.now.Sub(asked))
				}
			}
			t.Logf("%d ranks, %d hung: the longest wait was %v, of %v", ranks, hanging, longest, bound)
			require.Less(t, longest, bound)

			x.ended = true
			for _, c := range hung {
				x.leave(c)
			}
			for range 1000 {
				x.tick()
			}
			m := x.mount("")
			require.Empty(t, x.open, "guesses are served too, in the end")
			require.Equal(t, []int64{m.calls.Max, m.reads.Max, 0, 0}, []int64{m.calls.Free(), m.reads.Free(), m.spare.Used(), x.unchecked})
			require.Zero(t, m.outOf)
			require.Zero(t, len(m.held)+len(m.hung)+len(m.reading)+len(m.mergeable))
		})
	}
}
