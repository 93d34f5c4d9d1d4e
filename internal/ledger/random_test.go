package ledger

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	seeds    = flag.Int("seeds", 200, "how many jobs TestRandomFaults runs, and half as many again with reservations")
	largeJob = flag.Int("large", 1000, "how many nodes a large job has")
)

// Every node that takes itself for the leader fetches and publishes all it can,
// while faults overlap. The simulation watches the promises, and at the end the
// healed job must work again.
func TestRandomFaults(t *testing.T) {
	for seed := range uint64(*seeds * 3 / 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := planSim(t, []int{2, 3, 4, 5, 7, 8, 12, 30}[seed%8], seed)
			s.maxFetches = []int{3, 3, 3, 1, 40}[seed%5]
			if seed >= uint64(*seeds) {
				s.maxReserved = 1 + int(seed%7)
			}
			s.loss = []float64{0, 0.02, 0.2}[seed%3]
			s.latency = []time.Duration{200 * time.Microsecond, 5 * time.Millisecond, 60 * time.Millisecond}[s.rng.IntN(3)]
			s.fanOut = []int{2, 8, fanOut}[s.rng.IntN(3)]
			if s.rng.IntN(2) == 0 {
				s.unsure()
			}
			s.start(s.all()...)
			gap := []time.Duration{time.Second, 200 * time.Millisecond, 20 * time.Millisecond}[s.rng.IntN(3)]
			end := min(40*time.Second, 150*gap)
			s.keepBusy(end)
			for s.now < end {
				s.strike()
				s.run(time.Duration(s.rng.ExpFloat64() * float64(gap)))
			}
			s.loss = 0
			s.mend()
			s.run(30 * time.Second)
			leader := s.awaitLeader(0)
			require.NoError(t, s.publish(leader, 1<<20))
			require.Equal(t, s.maxFetches, s.exhaust(leader, 1<<20))
			s.run(20 * time.Second)
			for _, n := range s.nodes {
				require.True(t, n.log.voter())
				require.Equal(t, s.leader().log.bytes(), n.log.bytes())
			}
		})
	}
}

// keepBusy asks for items near a frontier that moves with the clock.
func (s *sim) keepBusy(until time.Duration) {
	for _, leader := range s.leaders(s.all()) {
		if s.now%(10*time.Second) > 7*time.Second {
			break // a lull
		}
		n := int(s.now/(100*time.Millisecond)) + s.rng.IntN(40)
		if s.maxReserved > 0 { // among the newest items, of which some have yet to be fetched
			s.startReserve(leader, int(s.now/(100*time.Millisecond))+35+s.rng.IntN(10), func(error) {})
		}
		switch id := idOf(n); s.rng.IntN(8) {
		case 0:
			s.startPublish(leader, n, func(error) {})
		case 1: // storage fails
			s.on(leader, func(c *Core) {
				c.Grant(s.now, id, c.Fetches(id), func(err error) {
					if err == nil {
						s.after(0, func() { s.on(leader, func(c *Core) { c.Refund(s.now, id) }) })
					}
				})
			})
		default:
			s.startFetch(leader, n, func(error) {})
		}
	}
	if s.now < until {
		s.after(10*time.Millisecond, func() { s.keepBusy(until) })
	}
}

func (s *sim) mend() {
	s.heal()
	s.resume(s.all()...)
	s.start(slices.DeleteFunc(s.all(), func(i int) bool { return s.nodes[i].Core != nil })...)
}

// strike makes one fault. Its victims are mostly a leader and its standbys.
func (s *sim) strike() {
	victims := s.pick(s.all(), 1+s.rng.IntN((len(s.nodes)+1)/2))
	if leaders := s.leaders(s.all()); len(leaders) > 0 && s.rng.IntN(3) > 0 {
		members := s.nodes[leaders[0]].view.Members
		victims = victims[:s.rng.IntN(len(victims))]
		for _, m := range members[:1+s.rng.IntN(len(members))] {
			victims = append(victims, int(m))
		}
	}
	switch in := s.set(victims); s.rng.IntN(11) {
	case 0:
		s.kill(victims...)
	case 1:
		s.start(victims...)
	case 2:
		s.pause(victims...)
	case 3, 4:
		s.partition(victims...)
	case 5:
		s.cut = func(from, to int) bool { return in[to] && !in[from] }
	case 6: // a false alarm
		s.on(victims[len(victims)-1], func(c *Core) { c.Lost(s.now, c.View().Leader) })
		s.on(victims[0], func(c *Core) { c.Suspect(s.now, c.View().Leader) })
	case 7:
		// What a majority has forgotten all at once, nothing can bring back.
		forgotten := 0
		for i, n := range s.nodes {
			if in[i] || !openLog(n.memory).voter() {
				forgotten++
			}
		}
		if 2*forgotten < len(s.nodes) {
			s.reboot(victims...)
		}
	default:
		s.mend()
	}
}
