package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/topology"
)

func TestALeaderStaysIfNoSuccessorCouldBeElected(t *testing.T) {
	for _, nodes := range []int{2, 4, 20, 200} {
		for _, noticed := range []time.Duration{0, time.Minute} {
			s := newSim(t, nodes)
			successor := s.members()[1]
			lost := []int{successor}
			if nodes > 2 {
				lost = s.except(0, successor)[:nodes/2]
			}
			s.kill(lost...)
			s.run(noticed)
			for n := range 10 {
				s.on(0, func(c *Core) { c.Transfer(s.now, topology.Node(successor)) })
				s.run(time.Second)
				require.NoError(t, s.fetch(0, n), "%d nodes", nodes)
			}
			s.start(lost...)
			s.run(2 * pollPause)
			s.on(0, func(c *Core) { c.Transfer(s.now, topology.Node(successor)) })
			s.run(time.Second)
			require.Equal(t, []int{successor}, s.leaders(s.all()))
		}
	}
}

func TestABusyLeaderTransfersToAVoterThatIsNoStandby(t *testing.T) {
	for _, nodes := range []int{4, 10, 200} {
		s := newSim(t, nodes)
		successors := slices.DeleteFunc(s.leader().Successors(), func(n topology.Node) bool { return slices.Contains(s.members(), int(n)) })
		successor := successors[len(successors)-1]
		for n := range 1000 {
			s.after(time.Duration(n)*100*time.Microsecond, func() { s.startFetch(0, n, func(error) {}) })
		}
		s.run(10 * time.Millisecond)
		s.on(0, func(c *Core) { c.Transfer(s.now, successor) })
		s.run(time.Second)
		require.Equal(t, []int{int(successor)}, s.leaders(s.all()), "%d nodes", nodes)
	}
}
