package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (s *sim) startReserve(node, n int, done func(error)) {
	s.on(node, func(c *Core) { c.Reserve(s.now, idOf(n), done) })
}

func (s *sim) reserve(node, n int) error { return s.call(s.startReserve, node, n) }

func TestAGrantWaitsOnlyIfItsReservationIsNotCommitted(t *testing.T) {
	s := newSim(t, 5)
	require.NoError(t, s.reserve(0, 1))
	require.Equal(t, 3, s.left(1))
	s.startReserve(0, 2, func(error) {})
	require.Zero(t, s.timed(func() { require.NoError(t, s.fetch(0, 1)) }))
	require.Positive(t, s.timed(func() { require.NoError(t, s.fetch(0, 2)) }))
	require.ErrorIs(t, s.reserve(0, 1), ErrConflict, "only a first fetch is reserved")
	require.Equal(t, 2, s.exhaust(0, 1))
}

func TestALostLeaderWastesOneFetchEachOfItsLastReservations(t *testing.T) {
	const items = 3 * MaxReserved
	s := newSim(t, 5)
	for n := range items {
		require.NoError(t, s.reserve(0, n))
		require.ErrorIs(t, s.reserve(0, n), ErrConflict)
	}
	s.kill(0)
	leader := s.awaitLeader(5 * time.Second)
	for n := range items {
		require.Equal(t, 3-bit(n >= items-MaxReserved), s.left(n), n)
	}
	require.ErrorIs(t, s.reserve(leader, items-1), ErrConflict, "so no later leader can waste another")
}

func TestSlowRoundsAreNotAskedAgain(t *testing.T) {
	const nodes, grants = 100, 50
	s := newSim(t, nodes)
	s.latency = 10 * time.Millisecond
	for n := range 2 * grants {
		if n == grants {
			s.messages = 0
		}
		require.NoError(t, s.fetch(0, n))
	}
	require.Less(t, s.messages/grants, 2*nodes)
}
