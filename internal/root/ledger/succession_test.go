package ledger

import (
	"flag"
	"fmt"
	"hash/fnv"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var seeds = flag.Uint64("seeds", 1, "how many seeds each simulation runs with")

func eachSeed(t *testing.T, name string, test func(t *testing.T, seed uint64)) {
	for seed := range *seeds {
		t.Run(fmt.Sprintf("%s seed %d", name, seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

// A fault is a way to lose a node until it is healed.
type fault struct {
	name      string
	keepsDisk bool
	strike    func(s *sim, n *simNode)
}

var faults = []fault{
	{"killed", true, func(s *sim, n *simNode) { s.kill(n) }},
	{"paused", true, func(_ *sim, n *simNode) { n.paused = true }},
	{"cut off", true, func(_ *sim, n *simNode) { n.deaf, n.mute = true, true }},
	{"deaf", true, func(_ *sim, n *simNode) { n.deaf = true }},
	{"mute", true, func(_ *sim, n *simNode) { n.mute = true }},
	{"wiped", false, func(s *sim, n *simNode) { s.wipe(n) }},
	{"back with an old disk", false, func(s *sim, n *simNode) {
		old := n.disk.clone()
		s.run(100 * time.Millisecond)
		s.kill(n)
		n.disk = old
		n.incarnation++
	}},
	{"killed with a full disk", false, func(s *sim, n *simNode) {
		n.disk.full = true
		s.run(100 * time.Millisecond)
		s.kill(n)
		n.disk.full = false
	}},
	{"killed with a read-only disk", false, func(s *sim, n *simNode) {
		n.disk.readOnly = true
		s.run(100 * time.Millisecond)
		s.kill(n)
		n.disk.readOnly = false
	}},
	{"back with a damaged disk", false, func(s *sim, n *simNode) {
		s.kill(n)
		if f := n.disk.files[[]string{walFile, bookFile}[s.random.IntN(2)]]; f != nil && len(f.data) > 0 {
			if at := s.random.IntN(len(f.data)); s.random.IntN(2) == 0 {
				f.data[at]++
			} else {
				f.data = f.data[:at]
			}
		}
	}},
}

var sizes = []struct{ nodes, perHost int }{{1, 1}, {2, 1}, {3, 1}, {4, 2}, {5, 1}, {16, 16}, {16, 2}, {9600, 40}}

func eachSize(t *testing.T, atLeast int, test func(t *testing.T, seed uint64, hosts []string)) {
	for _, size := range sizes {
		if size.nodes >= atLeast {
			eachSeed(t, fmt.Sprintf("%d nodes %d a host", size.nodes, size.perHost), func(t *testing.T, seed uint64) {
				test(t, seed, machines(size.nodes, size.perHost))
			})
		}
	}
}

func TestWithNoFaultEachItemIsGrantedOnceAndTheRootStays(t *testing.T) {
	eachSize(t, 1, func(t *testing.T, seed uint64, hosts []string) {
		s := runningSim(t, seed, hosts)
		const items = 5000
		for i := range items {
			s.fetch(s.root, idOf(i), false)
			s.run(2 * time.Millisecond)
		}
		s.run(time.Minute)
		require.Len(t, s.roots, 1)
		require.Equal(t, s.nodes[0], s.root)
		require.Equal(t, min(s.layout.voters, len(hosts)), s.awake(), "the other nodes are dormant")
		for i := range items {
			require.Equal(t, 1, s.fetches[idOf(i)])
			require.Equal(t, 1, s.root.core.fetches(idOf(i)))
		}
	})
}

func TestALostRootIsSucceededQuickly(t *testing.T) {
	for _, f := range faults {
		eachSeed(t, f.name, func(t *testing.T, seed uint64) {
			s := runningSim(t, seed, machines(16, 1))
			s.load(5 * time.Millisecond)
			s.run(time.Second + s.upTo(time.Second))
			f.strike(s, s.root)
			took := s.await("root", 2500*time.Millisecond, s.hasRoot)
			took += s.await("whole council", 3*time.Second-took, s.calm)
			require.Len(t, s.roots, 2, "one election is enough, in %v", took)
		})
	}
}

func TestJobOutlivesHundredsOfRootLossesInARow(t *testing.T) {
	eachSize(t, 3, func(t *testing.T, seed uint64, hosts []string) {
		s := runningSim(t, seed, hosts)
		s.loss, s.gossip = 0.02, seed%2 == 0
		s.load(100 * time.Millisecond)
		const losses = 200
		for range losses {
			old := s.root
			faults[s.random.IntN(len(faults))].strike(s, old)
			s.await("root", 5*time.Second, s.hasRoot)
			s.run(s.upTo(2 * time.Second))
			s.heal(old)
			s.awaitCalm()
		}
		require.Greater(t, len(s.roots), losses)
		require.NotEmpty(t, s.published)
		s.run(15 * time.Second)
		require.Equal(t, min(s.layout.voters, len(hosts)), s.awake(), "former members are dormant")
	})
}

func TestJobOutlivesRootsThatNeverComeBack(t *testing.T) {
	for _, nodes := range []int{5, 16, 300} {
		eachSeed(t, fmt.Sprint(nodes, " nodes"), func(t *testing.T, seed uint64) {
			s := runningSim(t, seed, machines(nodes, 1))
			s.load(100 * time.Millisecond)
			for range nodes - 2 {
				s.kill(s.root)
				s.await("root", 2500*time.Millisecond, s.hasRoot)
				s.awaitCalm()
			}
		})
	}
}

// Faults come here at any moment and in any number, on a bad network, so there
// may be no root for a while. No disk is lost, so in the end there must be one.
func TestPromisesHoldInAStorm(t *testing.T) {
	passing := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !f.keepsDisk })
	eachSize(t, 1, func(t *testing.T, seed uint64, hosts []string) {
		s := newSim(t, seed, hosts)
		s.start(s.nodes...)
		s.load(30 * time.Millisecond)
		for range 300 {
			s.loss, s.latency = s.random.Float64()*s.random.Float64()/2, s.upTo(s.upTo(200*time.Millisecond))
			n := s.nodes[s.layout.founders[s.random.IntN(len(s.layout.founders))]]
			if members := s.members(); len(members) > 0 {
				n = members[s.random.IntN(len(members))]
			}
			passing[s.random.IntN(len(passing))].strike(s, n)
			s.after(s.upTo(s.upTo(12*time.Second)), func() { s.heal(n) })
			s.run(s.upTo(3 * time.Second))
		}
		s.loss, s.latency = 0, time.Millisecond
		s.run(12 * time.Second)
		s.awaitCalm()
		require.NotEmpty(t, s.fetches)
	})
}

// Here disks are lost too, without regard for the majority. The job may end up
// with no root, but never with a wrong one.
func TestPromisesHoldWhenDisksAreLostAtRandom(t *testing.T) {
	eachSize(t, 16, func(t *testing.T, seed uint64, hosts []string) {
		s := runningSim(t, seed, hosts)
		s.loss, s.latency, s.gossip = 0.1, 20*time.Millisecond, true
		s.load(30 * time.Millisecond)
		for range 200 {
			members := s.members()
			n := members[s.random.IntN(len(members))]
			faults[s.random.IntN(len(faults))].strike(s, n)
			s.after(s.upTo(3*time.Second), func() { s.heal(n) })
			s.run(s.upTo(3 * time.Second))
		}
		require.NotEmpty(t, s.fetches)
	})
}

func TestSmallJobsOutliveARestartOfEitherProcess(t *testing.T) {
	for _, nodes := range []int{1, 2} {
		eachSeed(t, fmt.Sprint(nodes, " nodes"), func(t *testing.T, seed uint64) {
			s := runningSim(t, seed, machines(nodes, 1))
			s.load(5 * time.Millisecond)
			for range 100 {
				n := s.nodes[s.random.IntN(nodes)]
				s.kill(n)
				s.run(s.upTo(3 * time.Second))
				s.start(n)
				s.await("root", 0, s.hasRoot)
				s.run(s.upTo(time.Second))
			}
		})
	}
}

func TestARestartedRootIsSucceededWithoutATimeout(t *testing.T) {
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		s := runningSim(t, seed, machines(16, 1))
		s.kill(s.root)
		s.start(s.root)
		s.await("root", 500*time.Millisecond, s.hasRoot)
	})
}

func TestAPauseOfTheWholeJobCausesNoElection(t *testing.T) {
	s := runningSim(t, 0, machines(16, 1))
	for _, n := range s.nodes {
		n.paused = true
	}
	s.run(time.Minute)
	s.heal(s.nodes...)
	s.run(time.Minute)
	require.Len(t, s.roots, 1)
	require.True(t, s.calm())
}

func TestTheSameSeedSendsTheSameMessages(t *testing.T) {
	trace := func() uint64 {
		s := runningSim(t, 1, machines(16, 2))
		sum := fnv.New64()
		s.loss, s.tap = 0.05, func(msg []byte) { sum.Write(msg) }
		s.load(20 * time.Millisecond)
		for _, f := range faults {
			old := s.root
			f.strike(s, old)
			s.run(5 * time.Second)
			s.heal(old)
			s.awaitCalm()
		}
		return sum.Sum64()
	}
	require.Equal(t, trace(), trace())
}

func TestARootThatIsKnownToHaveCrashedIsReplacedWithoutATimeout(t *testing.T) {
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		s := runningSim(t, seed, machines(5, 1))
		s.run(time.Second)
		old, followers := s.root, s.followers()
		s.kill(old)
		s.run(50 * time.Millisecond) // for its last messages
		for _, n := range followers {
			s.on(n, func() { n.core.lost(old.id) })
		}
		s.await("root", 500*time.Millisecond, s.hasRoot)
	})
}

func TestAMinorityThatTakesTheRootForCrashedChangesNothing(t *testing.T) {
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		s := runningSim(t, seed, machines(5, 1))
		s.run(time.Second)
		root, term, mistaken := s.root, s.root.core.news.Term, s.followers()[:2]
		for range 200 {
			for _, n := range mistaken {
				s.on(n, func() { n.core.lost(root.id) })
			}
			s.run(20 * time.Millisecond)
		}
		require.True(t, root.core.leading(), s.describe())
		require.Equal(t, term, root.core.news.Term)
	})
}
