package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFirstGrantWakesOnlyAMajorityAndReachesAllWithinATick(t *testing.T) {
	s := runningSim(t, 0, machines(5, 1))
	const grants = 700
	messages := 0
	s.tap = func([]byte) { messages++ }
	for i := range grants {
		s.fetch(s.root, idOf(i), false)
		s.run(time.Second / grants)
	}
	require.Less(t, messages, 6*grants, "to tell all four and hear from them would take 8")

	s.run(tickEvery + 5*time.Millisecond)
	for _, n := range s.followers() {
		require.Equal(t, s.root.core.seat.lastIndex(), n.core.seat.lastIndex())
	}
}

func TestLosingTheQuickestMembersDelaysAGrantByATickAtMost(t *testing.T) {
	s := runningSim(t, 0, machines(5, 1))
	s.load(time.Millisecond)
	s.run(time.Second)
	r := s.root.core.seat.reign
	s.await("race", time.Second, r.hasQuickest)
	for _, id := range r.thrift.quickest {
		s.kill(s.nodes[nodeOf(id)])
	}
	s.fetch(s.root, idOf(-100), false)
	s.await("grant", tickEvery+5*time.Millisecond, func() bool { return s.fetches[idOf(-100)] == 1 })
}
