package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/peer/topology"
)

// A node votes, reboots, and is taken back by the old leader while the candidate is paused.
func TestAVoteFromBeforeARebootElectsNobodyWhoLacksALaterCommit(t *testing.T) {
	const candidate, last = 3, 6
	s := newSim(t, 7)
	require.Equal(t, []int{0, 2, 4}, s.members())
	rebooted := []int{1, 5}
	s.run(5 * time.Second)
	s.partition(append(rebooted, candidate, last)...)
	s.on(candidate, func(c *Core) { c.Suspect(s.now, 0) })
	voting := func() bool { return s.nodes[candidate].round.kind == vote }
	s.tap = func(int, int, []byte) {
		if voting() {
			s.partition(append(rebooted, candidate)...)
		}
	}
	require.True(t, s.until(3*time.Second, voting))
	s.run(10 * time.Millisecond)
	s.tap = nil
	s.pause(candidate)
	s.partition(candidate)
	s.reboot(rebooted...)
	s.run(5 * time.Second)

	s.partition(candidate, last)
	require.NoError(t, s.publish(0, 1))
	s.resume(candidate)
	s.run(3 * time.Second)
	s.heal()
	s.run(3 * time.Second)
	require.NoError(t, s.publish(s.awaitLeader(5*time.Second), 1))
}

// A paused relay later passes on rounds that are long over.
func TestOldRoundsDoNotMakeARebootedNodeAVoter(t *testing.T) {
	s := newSim(t, 30)
	tree := s.leader().tree
	relay, below := int(tree.node(1)), int(tree.node(2*fanOut))
	s.run(5 * time.Second)
	s.pause(relay)
	s.run(3 * idleRoundEvery)
	s.partition(relay)
	require.NoError(t, s.publish(0, 1))
	s.reboot(below)
	s.partition(relay, below)
	for _, message := range s.nodes[relay].held {
		s.nodes[relay].paused = false
		message()
		s.run(50 * time.Millisecond)
	}
	require.False(t, s.nodes[below].log.voter())
}

func TestAnyMemberThatComesBackWithItsMemoryLiftsTheFloor(t *testing.T) {
	for back := range maxMembers {
		s := newSim(t, 8)
		members := s.members()
		require.NoError(t, s.fetch(0, 1))
		s.partition(members...)
		require.NoError(t, s.fetch(0, 2))
		s.kill(members...)
		s.heal()
		leader := s.awaitLeader(4 * time.Second)
		s.start(members[back])
		s.run(3 * time.Second)
		require.Equal(t, []int{2, 2, 3}, []int{s.exhaust(leader, 1), s.exhaust(leader, 2), s.exhaust(leader, 3)})
	}
}

func TestAFormerMemberLiftsNoFloor(t *testing.T) {
	s := newSim(t, 11)
	former := s.members()[1]
	require.NoError(t, s.fetch(0, 1))
	s.kill(former)
	require.NoError(t, s.fetch(0, 2))
	s.run(2 * lease)
	require.NoError(t, s.fetch(0, 3))
	members := s.members()
	require.NotContains(t, members, former)
	s.partition(members...)
	require.NoError(t, s.fetch(0, 4))
	s.kill(members...)
	s.heal()
	leader := s.awaitLeader(4 * time.Second)
	s.start(former)
	s.run(3 * time.Second)
	require.Equal(t, 2, s.exhaust(leader, 4))
}

func TestAGrantThatOnlyARestartedLeaderHasIsNotCounted(t *testing.T) {
	s := newSim(t, 8)
	require.NoError(t, s.fetch(0, 1))
	s.partition(0)
	s.startFetch(0, 2, func(error) {})
	s.kill(0)
	s.heal()
	leader := s.awaitLeader(4 * time.Second)
	s.start(0)
	s.run(3 * time.Second)
	require.Equal(t, 3, s.exhaust(leader, 2))
}

func TestALargeJobSettlesOnOneLeaderWithoutAStorm(t *testing.T) {
	nodes := *largeJob
	for name, trouble := range map[string]func(*sim){
		"nodes start over a minute, and node 0 last": func(s *sim) {
			for _, node := range s.pick(s.except(0), nodes-1) {
				s.start(node)
				s.run(time.Minute / time.Duration(nodes))
			}
			s.start(0)
		},
		"all suspect an idle leader that is paused": func(s *sim) {
			s.launch().run(5 * time.Second)
			s.pause(0)
			for _, node := range s.except(0) {
				s.after(time.Duration(s.rng.Int64N(int64(stagger))), func() { s.on(node, func(c *Core) { c.Suspect(s.now, 0) }) })
			}
		},
		"nearly half reboot": func(s *sim) {
			s.launch().run(5 * time.Second)
			s.reboot(s.pick(s.except(0), nodes*2/5)...)
		},
		"the top two rows are paused": func(s *sim) {
			tree := s.launch().leader().tree
			for position := range fanOut + fanOut*fanOut {
				s.pause(int(tree.node(position)))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, peers := planSim(t, nodes, 1), make([]map[topology.Node]bool, nodes)
			s.tap = func(from, to int, _ []byte) {
				if peers[to] == nil {
					peers[to] = map[topology.Node]bool{}
				}
				peers[to][topology.Node(from)] = true
			}
			trouble(s)
			s.run(100 * time.Millisecond)
			took := s.timed(func() { require.NoError(t, s.publish(s.awaitLeader(10*time.Second), 1)) })
			s.run(5 * time.Second)
			view := s.leader().View()
			most := len(slices.MaxFunc(peers, func(a, b map[topology.Node]bool) int { return len(a) - len(b) }))
			t.Logf("took %v, term %d, %d messages a node, most peers %d", took, view.Term, s.messages/nodes, most)
			require.LessOrEqual(t, view.Term, uint64(3))
			require.Less(t, took, 3*time.Second)
			for _, n := range s.nodes {
				require.True(t, n.log.voter())
			}
		})
	}
}
