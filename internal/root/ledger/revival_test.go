package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// mostVoters returns a random majority of the council's voters.
func (s *sim) mostVoters() (nodes []*simNode) {
	voters := s.root.core.seat.applied.voters
	for _, i := range s.random.Perm(len(voters))[:len(voters)/2+1] {
		nodes = append(nodes, s.nodes[nodeOf(voters[i])])
	}
	return nodes
}

// The simulation checks that each new root counts every fetch that was granted.
func TestACouncilOutlivesRestartsOfMostOfItsMembers(t *testing.T) {
	eachSize(t, 2, func(t *testing.T, seed uint64, hosts []string) {
		s := runningSim(t, seed, hosts)
		s.loss, s.latency, s.gossip = 0.05, 20*time.Millisecond, true
		s.load(20 * time.Millisecond)
		const rounds = 6
		for range rounds {
			s.run(time.Second + s.upTo(time.Second))
			lost := s.mostVoters()
			s.wipe(lost...)
			s.run(s.upTo(3 * time.Second))
			s.start(lost...)
			s.run(2 * time.Second)
			s.await("root", 3*time.Second, s.hasRoot)
			s.awaitCalm()
		}
		require.Len(t, s.councils, 1+rounds)
	})
}

func TestASurvivorThatWasBehindAllowsNoFourthFetch(t *testing.T) {
	s := runningSim(t, 0, machines(16, 1))
	s.publish(s.root, idOf(0), 10)
	s.run(time.Second)
	members := append(s.followers(), s.root)
	behind, lost := members[:2], members[2:]
	for _, n := range behind {
		n.deaf = true
	}
	fetchGreedily := func() {
		for range 2 * MaxFetches {
			s.fetch(s.root, idOf(0), false)
			s.run(100 * time.Millisecond)
		}
	}
	fetchGreedily()
	require.Equal(t, 1, s.fetches[idOf(0)], "a second fetch waits for all")

	s.wipe(lost...)
	s.heal(s.nodes...)
	s.awaitCalm()
	fetchGreedily()
	require.Equal(t, MaxFetches, s.fetches[idOf(0)])
	require.Len(t, s.published, 1)
}

func TestARepeatedGrantThatWaitsForALostMemberIsNotSpentWithItsRoot(t *testing.T) {
	s := runningSim(t, 0, machines(16, 1))
	s.fetch(s.root, idOf(0), false)
	s.run(time.Second)
	s.kill(s.followers()[0])
	s.run(time.Second)
	s.fetch(s.root, idOf(0), false)
	s.run(500 * time.Millisecond)
	s.kill(s.root)
	s.awaitCalm()
	require.Equal(t, 1, s.root.core.fetches(idOf(0)))
}

func TestMembersThatAreOnlyOutOfReachAreNotReplacedByAMinority(t *testing.T) {
	eachSize(t, 3, func(t *testing.T, seed uint64, hosts []string) {
		s := runningSim(t, seed, hosts)
		away := s.mostVoters()
		for _, n := range away {
			n.paused = true
		}
		s.wipe(away[0])
		s.start(away[0])
		s.run(time.Minute)
		require.False(t, s.hasRoot())
		require.Len(t, s.councils, 1)
	})
}

func TestAMemberThatWasRemovedRevivesNothing(t *testing.T) {
	s := runningSim(t, 0, machines(16, 1))
	s.gossip = true
	removed := s.followers()[:2]
	for _, n := range removed {
		n.deaf, n.mute = true, true
	}
	s.awaitCalm()
	lost := s.members()
	s.wipe(lost...)
	s.heal(s.nodes...)
	s.run(time.Minute)
	require.Len(t, s.councils, 1)
}

func TestARevivedCouncilIsSoonWholeAgain(t *testing.T) {
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		s := runningSim(t, seed, machines(16, 1))
		s.run(time.Second)
		lost := s.mostVoters()
		s.wipe(lost...)
		s.start(lost...)
		s.await("revival", 5*time.Second, func() bool { return len(s.councils) == 2 })
		s.await("whole council", 250*time.Millisecond, s.calm)
	})
}

// A member that has only just stopped still counts as ready, so the grant is not postponed.
func TestRootsThatAreLostWhileAMemberIsStoppedSpendNoFetchOfARevivedLedger(t *testing.T) {
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		s := runningSim(t, seed, machines(20, 1))
		s.run(time.Second)
		lost := s.mostVoters()
		s.wipe(lost...)
		s.start(lost...)
		s.awaitCalm()
		require.Len(t, s.councils, 2)

		for range MaxFetches {
			s.run(time.Second)
			root, stopped := s.root, s.followers()[0]
			stopped.paused = true
			s.fetch(root, idOf(0), false)
			s.run(500 * time.Millisecond)
			s.wipe(root)
			s.heal(root, stopped)
			s.awaitCalm()
		}
		require.Zero(t, s.fetches[idOf(0)])
		for range MaxFetches {
			s.fetch(s.root, idOf(0), false)
			s.run(time.Second)
		}
		require.Equal(t, MaxFetches-1, s.fetches[idOf(0)], "only the revival has cost a fetch")
	})
}

func TestASurvivorCountsARepeatedGrantOfWhichItHoldsOnlyTheIntent(t *testing.T) {
	s := runningSim(t, 0, machines(16, 1))
	s.fetch(s.root, idOf(0), false)
	s.run(time.Second)
	members := append(s.followers(), s.root)
	behind, lost := members[:2], members[2:]
	intent := s.root.core.seat.lastIndex() + 1
	s.fetch(s.root, idOf(0), false)
	s.await("second fetch", time.Second, func() bool {
		for _, n := range behind {
			n.deaf = n.core.seat.lastIndex() >= intent
		}
		return s.fetches[idOf(0)] == 2
	})
	for _, n := range behind {
		require.Equal(t, intent, n.core.seat.lastIndex())
	}

	s.wipe(lost...)
	s.run(tickEvery)
	s.heal(s.nodes...)
	s.awaitCalm()
	require.Equal(t, 2, s.root.core.fetches(idOf(0)))
}

func TestALastFetchThatIsWantedBecauseMostMembersCrashedIsNotSpentByTheRevival(t *testing.T) {
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		s := runningSim(t, seed, machines(16, 1))
		for range MaxFetches - 1 {
			s.fetch(s.root, idOf(0), false)
			s.run(time.Second)
		}
		lost := s.followers()[:3]
		s.wipe(lost...)
		s.fetch(s.root, idOf(0), false)
		s.run(500 * time.Millisecond)
		s.start(lost...)
		s.awaitCalm()
		require.Len(t, s.councils, 2)

		s.fetch(s.root, idOf(0), false)
		s.run(time.Second)
		require.Equal(t, MaxFetches, s.fetches[idOf(0)])
	})
}
