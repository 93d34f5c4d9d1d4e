package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (s *sim) crowd() int { return s.root.core.seat.reign.members().crowd() }

func TestALostMemberIsReplacedWithoutAnElection(t *testing.T) {
	for _, f := range faults {
		eachSeed(t, f.name, func(t *testing.T, seed uint64) {
			s := runningSim(t, seed, machines(64, 4))
			s.load(5 * time.Millisecond)
			lost := s.followers()[:2]
			f.strike(s, lost[0])
			f.strike(s, lost[1])
			s.await("whole council", 3*time.Second, s.calm)
			s.heal(lost...)
			s.run(15 * time.Second)
			require.Len(t, s.roots, 1)
			require.Equal(t, 1, s.crowd())
			require.Equal(t, s.layout.voters, s.awake())
		})
	}
}

func TestALargerJobOutlivesMoreLossesAtOnce(t *testing.T) {
	for nodes, losses := range map[int]int{31: 2, 32: 3, 256: 4} {
		s := runningSim(t, 0, machines(nodes, 1))
		s.load(50 * time.Millisecond)
		s.run(time.Second)
		s.kill(append(s.followers()[:losses-1], s.root)...)
		s.await("whole council", 4*time.Second, s.calm)
	}
}

func TestANodeThatIsBackEmptyGetsItsSeatUnderANewIdentity(t *testing.T) {
	s := runningSim(t, 0, machines(64, 1))
	n := s.followers()[0]
	old := n.core.id
	s.wipe(n)
	s.start(n)
	s.await("whole council", 500*time.Millisecond, s.calm)
	require.Contains(t, s.members(), n)
	require.NotEqual(t, old, n.core.id)
}

func TestRecruitsAreFoundAmongMostlyDeadNodes(t *testing.T) {
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		s := runningSim(t, seed, machines(9600, 40))
		for _, n := range s.nodes {
			if n.core.dormant() && s.random.IntN(20) > 0 {
				s.kill(n)
			}
		}
		s.kill(s.followers()[:2]...)
		s.await("whole council", 3*time.Second, s.calm)
	})
}

func TestThreeMachinesOutliveTheLossOfEachInTurn(t *testing.T) {
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		const perHost = 8
		s := runningSim(t, seed, machines(3*perHost, perHost))
		s.load(50 * time.Millisecond)
		for range 20 {
			machine := s.nodes[s.random.IntN(3)*perHost:][:perHost]
			s.wipe(machine...)
			s.awaitCalm()
			s.run(s.upTo(5 * time.Second))
			s.start(machine...)
			s.await("even spread", 2*time.Second, func() bool { return s.calm() && s.crowd() == 2 })
		}
	})
}

func TestASettledCouncilStaysAsItIs(t *testing.T) {
	for _, hosts := range [][]string{machines(4, 1), machines(16, 8), machines(16, 4), machines(9, 8), machines(10, 3)} {
		s := runningSim(t, 0, hosts)
		s.run(5 * time.Second)
		version := s.newest.version
		s.run(time.Minute)
		require.Equal(t, version, s.newest.version)
	}
}

func TestAPublicationWaitsForASecondMachine(t *testing.T) {
	s := runningSim(t, 0, machines(16, 8))
	away := s.nodes[8:]
	for _, n := range away {
		n.paused = true
	}
	s.publish(s.root, idOf(0), 10)
	s.fetch(s.root, idOf(0), false)
	s.run(time.Second)
	require.Len(t, s.fetches, 1, "the root's machine holds a majority")
	require.Empty(t, s.published)
	s.heal(away...)
	s.run(10 * time.Millisecond)
	require.Len(t, s.published, 1)

	s.kill(away...)
	s.publish(s.root, idOf(1), 10)
	s.run(2 * time.Second)
	require.Len(t, s.published, 2, "but not for one that is lost")
}

func TestANewMemberGetsALargeLedgerWhileGrantsGoOn(t *testing.T) {
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		s := runningSim(t, seed, machines(6, 1))
		const values = 12
		for i := range values {
			s.publish(s.root, idOf(-i), MaxValue>>(i%3))
			s.run(20 * time.Millisecond)
		}
		require.Len(t, s.published, values)
		s.loss = 0.02
		s.load(time.Millisecond)
		s.kill(s.followers()[0])
		s.awaitCalm()
		require.Greater(t, len(s.fetches), s.items/8-4)
		first, err := s.root.core.seat.FirstIndex()
		require.NoError(t, err)
		require.Greater(t, first, uint64(values/2), "the log was compacted")
		for i := range values {
			value, _ := s.nodes[5].core.published(idOf(-i))
			require.Equal(t, s.published[idOf(-i)], value)
		}
	})
}

func TestACouncilWorksOnDisksThatTakeNothing(t *testing.T) {
	s := newSim(t, 0, machines(5, 1))
	for i, n := range s.nodes {
		n.disk.full, n.disk.readOnly = i%2 == 0, i%2 == 1
	}
	s.start(s.nodes...)
	s.load(time.Millisecond)
	s.run(10 * time.Second)
	require.True(t, s.calm())
	require.Len(t, s.roots, 1)
	require.NotEmpty(t, s.published)
}

func TestAJobOfTwoOutlivesRestartsOnAFullDisk(t *testing.T) {
	s := runningSim(t, 0, machines(2, 1))
	n, id := s.root, s.root.core.id
	s.load(time.Millisecond)
	n.disk.full = true
	for range 3 {
		s.run(5 * time.Second) // long enough for the log to be cut
		s.kill(n)
		s.start(n)
		require.Equal(t, id, n.core.id)
		require.True(t, s.hasRoot())
	}
}

func TestASeatIsSavedAgainOnceItsDiskHasRoom(t *testing.T) {
	s := runningSim(t, 0, machines(1, 1))
	n := s.root
	n.disk.full = true
	for i := range walRoom/MaxValue + 1 {
		s.publish(n, idOf(i), MaxValue)
	}
	require.NotContains(t, n.disk.files, walFile)
	n.disk.full = false
	s.run(time.Second + tickEvery)
	id := n.core.id
	s.kill(n)
	s.start(n)
	require.Equal(t, id, n.core.id)
	require.True(t, s.hasRoot())
}

func TestARootWhoseBookRotsGivesWay(t *testing.T) {
	s := runningSim(t, 0, machines(5, 1))
	s.publish(s.root, idOf(0), MaxValue)
	s.run(time.Second)
	rotten := s.root
	rotten.disk.files[bookFile].data[MaxValue/2]++
	s.on(rotten, func() {
		_, ok := rotten.core.published(idOf(0))
		require.False(t, ok)
	})
	require.False(t, s.hasRoot())
	s.awaitCalm()
}
