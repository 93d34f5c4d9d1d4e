package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/topology"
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

// jobWithRelay returns a job of 30 nodes, one in the top row, and a child of that.
func jobWithRelay(t *testing.T) (s *sim, relay, below int) {
	s = planSim(t, 30, 1)
	s.fanOut = 8
	tree := s.launch().leader().tree
	return s, int(tree.node(1)), int(tree.node(2 * s.fanOut))
}

// A round that was held up in a relay must not admit a node that has since been rebooted.
func TestAHeldUpAdmissionAdmitsNoLaterLife(t *testing.T) {
	s, relay, x := jobWithRelay(t)
	s.run(5 * time.Second)
	s.pause(relay)
	s.reboot(append(s.except(0, relay, x)[:13], x)...)
	s.run(5 * time.Second)
	require.True(t, s.nodes[x].log.voter())
	s.partition(relay) // it holds those rounds and no later one

	half := append([]int{x, 0}, s.except(relay, x, 0)[:13]...)
	s.partition(half...)
	require.NoError(t, s.publish(0, 1))
	s.reboot(x) // one of the 15 that hold the value
	rest := append(s.except(half...), x)
	s.partition(rest...)
	s.resume(relay)
	s.run(30 * time.Second)
	require.False(t, s.nodes[x].log.voter())
	require.Empty(t, s.leaders(rest))
	s.heal()
	require.NoError(t, s.publish(s.awaitLeader(30*time.Second), 1))
}

// Most nodes reboot while a relay is paused. This once ended in a round that admitted all, which
// the relay could pass on much later.
func TestNoRoundAdmitsAllAfterMostHaveRebooted(t *testing.T) {
	s, relay, x := jobWithRelay(t)
	s.run(5 * time.Second)
	s.reboot(s.except(0, relay, x)[:20]...)
	s.start(0)
	s.run(60 * time.Second)
	require.ErrorIs(t, s.publish(s.awaitLeader(0), 1), ErrForgotten)
	require.Len(t, slices.DeleteFunc(s.all(), func(i int) bool { return !s.nodes[i].log.voter() }), 10)
}

// A node's log is cut by one leader, and then partly refilled from a longer log of the old term.
func TestATruncatedLogVouchesForNoGrant(t *testing.T) {
	s := newSim(t, 9)
	m := s.members()
	l, a, b := m[0], m[1], m[2]
	require.NoError(t, s.fetch(l, 1))
	y := s.except(m...)[0]
	five := s.except(l, a, b, y)
	s.partition(l, a, b, y)
	s.on(l, func(c *Core) { c.Publish(s.now, idOf(-9), make([]byte, 400<<10), func(error) {}) }) // a large listing
	s.run(50 * time.Millisecond)
	s.partition(l, a, b)
	s.startFetch(l, 2, func(error) {})
	s.run(50 * time.Millisecond)
	require.Zero(t, s.fetched[idOf(2)], "three nodes of nine have granted a fetch")
	s.kill(l, b)

	wins := func(among []int) (w int) {
		s.cut = func(from, to int) bool {
			return !slices.Contains(among, from) || !slices.Contains(among, to) || s.nodes[from].Core != nil && s.nodes[from].leader != nil
		}
		require.True(t, s.until(60*time.Second, func() bool {
			w = slices.IndexFunc(among, func(i int) bool { return s.nodes[i].leader != nil })
			return w >= 0
		}))
		return among[w]
	}
	z := wins(five)
	s.partition(z, a)
	require.True(t, s.until(time.Second, func() bool { return s.nodes[a].log.truncations == 1 }))
	s.kill(z)
	require.Equal(t, y, wins(append([]int{y}, slices.DeleteFunc(five, func(i int) bool { return i == z })...)))
	s.partition(y, a)
	require.True(t, s.until(time.Second, func() bool { return s.nodes[a].log.truncations == 2 }))
	s.kill(y)
	s.heal()
	s.exhaust(s.awaitLeader(30*time.Second), 2)
	require.Equal(t, 3, s.fetched[idOf(2)])
}

func TestRebootsOfAMinorityBeforeARollCallDoNoHarm(t *testing.T) {
	s := planSim(t, 9, 1).unsure()
	s.start(s.except(8)...)
	s.run(2 * time.Second)
	s.forgetting = Recovering
	s.reboot(0, 1, 2, 3)
	s.run(2 * time.Second)
	s.start(8)
	require.Equal(t, 3, s.exhaust(s.awaitLeader(3*time.Second), 1))
}

// Two of five are cut off, from the start or later. One of the three then reboots, and joins the two.
func TestANodeThatIsUnsureMakesUpNoMajority(t *testing.T) {
	for rebooted := range 3 {
		for _, fromTheStart := range []bool{true, false} {
			s := planSim(t, 5, 1).unsure()
			if fromTheStart {
				s.partition(3, 4)
				s.start(s.all()...)
				s.run(30 * time.Second)
				require.Empty(t, s.leaders(s.all()), "this cannot be told from what follows")
				continue
			}
			s.launch().partition(3, 4)
			require.Equal(t, 3, s.exhaust(0, 1))
			require.NoError(t, s.publish(0, 1))
			s.reboot(rebooted)
			s.partition(rebooted, 3, 4)
			s.run(60 * time.Second)
			require.Empty(t, s.leaders([]int{rebooted, 3, 4}))
			s.heal()
			s.run(5 * time.Second)
			require.Zero(t, s.exhaust(s.awaitLeader(time.Second), 1))
			require.NoError(t, s.publish(s.awaitLeader(0), 1))
			require.True(t, s.nodes[rebooted].log.voter())
		}
	}
}

// A paused relay later passes on rounds that are long over.
func TestOldRoundsDoNotMakeARebootedNodeAVoter(t *testing.T) {
	s, relay, below := jobWithRelay(t)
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
		"nodes that are unsure start over a minute": func(s *sim) {
			for _, node := range s.unsure().pick(s.all(), nodes) {
				s.start(node)
				s.run(time.Minute / time.Duration(nodes))
			}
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
		"the top of the tree is paused": func(s *sim) {
			tree := s.launch().leader().tree
			for position := range 72 {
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
			require.Less(t, most, 150+nodes/10)
			for _, n := range s.nodes {
				require.True(t, n.log.voter())
			}
		})
	}
}
