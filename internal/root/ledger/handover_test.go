package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARootHandsOverToAnyMemberWithoutATimeout(t *testing.T) {
	eachSize(t, 2, func(t *testing.T, seed uint64, hosts []string) {
		s := runningSim(t, seed, hosts)
		s.load(5 * time.Millisecond)
		for range 10 {
			followers := s.followers()
			old, heir := s.root, followers[s.random.IntN(len(followers))]
			for range 10 { // a learner must first catch up, and become a voter
				s.on(old, func() { old.core.handOver(heir.id) })
				s.run(20 * time.Millisecond)
			}
			require.Equal(t, heir.id, s.root.id, s.describe())
			s.awaitCalm()
		}
	})
}

func TestAReluctantMemberIsElectedOnlyIfNoOtherCanBe(t *testing.T) {
	eachSeed(t, "", func(t *testing.T, seed uint64) {
		s := runningSim(t, seed, machines(5, 1))
		s.run(time.Second)
		willing := s.nodes[4]
		for _, n := range s.nodes {
			n.core.reluctant = n != willing
		}
		s.kill(s.root)
		s.await("root", 2500*time.Millisecond, s.hasRoot)
		require.Equal(t, willing.id, s.root.id)

		s.awaitCalm()
		s.run(time.Second)
		s.kill(willing)
		s.await("root", 5*time.Second, s.hasRoot)
	})
}
