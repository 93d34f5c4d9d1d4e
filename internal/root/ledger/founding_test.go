package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/peer/topology"
)

func TestFoundersAreSpreadOverMachines(t *testing.T) {
	for _, c := range []struct {
		nodes, perHost int
		founders       []topology.Node
	}{
		{1, 1, []topology.Node{0}},
		{2, 1, []topology.Node{0}},
		{4, 2, []topology.Node{0, 2, 1}},
		{16, 16, []topology.Node{0, 1, 2, 3, 4}},
		{12, 4, []topology.Node{0, 4, 8, 1, 5}},
		{9600, 40, []topology.Node{0, 1360, 2720, 4080, 5480, 6840, 8200}},
		{900, 1, []topology.Node{0, 100, 200, 300, 400, 500, 600, 700, 800}},
		{31, 1, []topology.Node{0, 6, 12, 18, 24}},
	} {
		l := newLayout(machines(c.nodes, c.perHost))
		require.Equal(t, c.founders, l.founders)
		require.Len(t, l.witnesses, min(maxWitnesses, c.nodes-len(c.founders)))
	}
}

func (s *sim) founders() (founders []*simNode) {
	for _, n := range s.layout.founders {
		founders = append(founders, s.nodes[n])
	}
	return founders
}

func TestACouncilOutlivesTheLossOfAnyThirdOfTheHostList(t *testing.T) {
	const nodes = 33
	for first := range nodes - nodes/3 + 1 {
		s := runningSim(t, 0, machines(nodes, 1))
		s.wipe(s.nodes[first:][:nodes/3]...)
		s.awaitCalm()
	}
}

func TestNodeZeroIsTheRootMomentsAfterTheStart(t *testing.T) {
	eachSize(t, 1, func(t *testing.T, seed uint64, hosts []string) {
		s := newSim(t, seed, hosts)
		const spread = 20 * time.Millisecond
		for _, n := range s.nodes {
			s.after(s.upTo(spread), func() { s.start(n) })
		}
		s.await("root", spread+20*time.Millisecond, s.hasRoot)
		require.Equal(t, s.nodes[0], s.root)
	})
}

func TestNodesMayStartFarApartOnALossyNetwork(t *testing.T) {
	eachSize(t, 1, func(t *testing.T, seed uint64, hosts []string) {
		s := newSim(t, seed, hosts)
		s.loss, s.latency = 0.2, 50*time.Millisecond
		for _, n := range s.nodes {
			s.after(s.upTo(30*time.Second), func() { s.start(n) })
		}
		s.run(30 * time.Second)
		s.awaitCalm()
	})
}

func TestDeadFoundersDelayTheStartByLessThanASecond(t *testing.T) {
	for _, dead := range [][]int{{0}, {0, 1}, {3, 4}, {0, 4}} {
		eachSeed(t, fmt.Sprint(dead), func(t *testing.T, seed uint64) {
			s := newSim(t, seed, machines(16, 1))
			s.start(s.nodes...)
			for _, n := range dead {
				s.wipe(s.nodes[s.layout.founders[n]])
			}
			s.await("root", time.Second, s.hasRoot)
			s.await("whole council", time.Second, s.calm)
		})
	}
}

func TestAMinorityOfFoundersFoundsNothing(t *testing.T) {
	s := newSim(t, 0, machines(16, 1))
	absent := s.founders()[:3]
	s.start(slices.DeleteFunc(slices.Clone(s.nodes), func(n *simNode) bool { return slices.Contains(absent, n) })...)
	s.run(time.Minute)
	require.Empty(t, s.roots)
}

func TestFoundingOutlivesAFaultAtAnyMoment(t *testing.T) {
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		for i := range uint64(300) {
			s := newSim(t, seed<<32|i, machines(16, 1))
			s.latency, s.loss = 10*time.Millisecond, 0.05
			s.start(s.nodes...)
			s.run(s.upTo(100 * time.Millisecond))
			n := s.founders()[s.random.IntN(2)]
			faults[s.random.IntN(len(faults))].strike(s, n)
			s.after(s.upTo(s.upTo(10*time.Second)), func() { s.heal(n) })
			s.await("root", 5*time.Second, s.hasRoot)
			s.run(3 * time.Second)
		}
	})
}

func TestReplacedFoundersThatComeBackEmptyFoundNoSecondCouncil(t *testing.T) {
	eachSize(t, 16, func(t *testing.T, seed uint64, hosts []string) {
		s := runningSim(t, seed, hosts)
		s.gossip = true
		var founders []*simNode
		for _, n := range s.layout.founders {
			founders = append(founders, s.nodes[n])
			s.wipe(s.nodes[n])
			s.awaitCalm()
		}
		terms := len(s.roots)
		s.start(founders...)
		s.run(time.Minute)
		require.Len(t, s.roots, terms)
		require.Equal(t, s.layout.voters, s.awake())
	})
}

func TestACouncilFoundedInIgnoranceDissolvesWhenItMeetsTheFirst(t *testing.T) {
	s := runningSim(t, 0, machines(16, 1))
	for _, n := range s.founders()[:3] {
		s.wipe(n)
		s.awaitCalm()
	}
	island := newSim(t, 1, machines(16, 1))
	island.start(island.founders()[:3]...)
	island.await("root", time.Second, island.hasRoot)

	for _, n := range island.founders()[:3] {
		s.nodes[n.id].core = n.core
		s.on(s.nodes[n.id], func() { n.core.hear(s.newest) })
		require.True(t, n.core.dormant())
	}
	s.run(time.Minute)
	require.True(t, s.calm())
}
