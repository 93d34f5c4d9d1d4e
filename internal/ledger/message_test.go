package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/topology"
)

type mail struct {
	from, to int
	msg      []byte
}

// eventfulJob returns a job that has had a healed partition, and all its messages so far.
func eventfulJob(t testing.TB) (s *sim, sent []mail) {
	s = planSim(t, 3, 1)
	s.tap = func(from, to int, msg []byte) { sent = append(sent, mail{from, to, msg}) }
	require.NoError(t, s.launch().publish(0, 1))
	require.Equal(t, 3, s.exhaust(0, 1))
	s.partition(0)
	s.startFetch(0, 2, func(error) {})
	require.NoError(t, s.fetch(s.awaitLeaderAmong([]int{1, 2}, 3*time.Second), 2))
	s.heal()
	s.run(3 * time.Second)
	s.tap = nil
	return s, sent
}

func (s *sim) deliver(m mail) {
	s.on(m.to, func(c *Core) { c.Receive(s.now, topology.Node(m.from), m.msg) })
}

func TestReplayedAndCutMessagesChangeNoCount(t *testing.T) {
	s, sent := eventfulJob(t)
	s.rng.Shuffle(len(sent), func(a, b int) { sent[a], sent[b] = sent[b], sent[a] })
	for _, m := range sent {
		for size := range len(m.msg) + 1 {
			s.deliver(mail{m.from, m.to, m.msg[:size]})
		}
		s.run(time.Millisecond)
	}
	s.run(5 * time.Second)
	leader := s.awaitLeader(0)
	require.NoError(t, s.publish(leader, 1))
	require.Zero(t, s.exhaust(leader, 1))
	require.Equal(t, 2, s.exhaust(leader, 2))
}

// Only nodes with the job's key can send, so nonsense need not be survived, but it must not panic.
func FuzzReceive(f *testing.F) {
	_, sent := eventfulJob(f)
	for _, m := range sent {
		f.Add(uint8(m.from), uint8(m.to), m.msg)
	}
	f.Fuzz(func(t *testing.T, from, to uint8, msg []byte) {
		s, _ := eventfulJob(t)
		s.deliver(mail{int(from % 3), int(to % 3), msg})
		s.run(3 * time.Second)
	})
}
