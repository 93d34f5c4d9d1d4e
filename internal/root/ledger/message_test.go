package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/peer/topology"
)

// overheard returns a job, and the messages of its founding and of some work.
func overheard(t testing.TB) (s *sim, messages [][]byte) {
	s = newSim(t, 0, machines(3, 1))
	s.tap = func(msg []byte) { messages = append(messages, msg) }
	s.start(s.nodes...)
	s.awaitCalm()
	s.publish(s.root, idOf(0), 10)
	s.run(10 * time.Millisecond)
	s.wipe(s.nodes[2])
	s.start(s.nodes[2])
	s.awaitCalm()
	s.tap = nil
	return s, messages
}

func TestAMessageThatIsCutShortOrTooLongIsDropped(t *testing.T) {
	s, messages := overheard(t)
	for _, msg := range messages {
		for from := range topology.Node(3) {
			for size := range len(msg) {
				_, err := decode(from, msg[:size], 3)
				require.Error(t, err)
			}
			s.root.core.receive(from, append(msg[:len(msg):len(msg)], 0))
		}
	}
	require.Empty(t, s.root.core.outbox)
}

func TestReplayedMessagesDoNoHarm(t *testing.T) {
	s, messages := overheard(t)
	for _, msg := range messages {
		for _, from := range s.nodes {
			for _, to := range s.nodes {
				s.transmit(from, to, msg)
			}
		}
	}
	s.run(time.Second)
	require.True(t, s.calm())
	require.Len(t, s.roots, 1)
}

// FuzzReceive checks that no single message crashes a member or the root.
func FuzzReceive(f *testing.F) {
	_, messages := overheard(f)
	for _, msg := range messages {
		f.Add(msg)
	}
	f.Add([]byte(inquiry{vacancy(1)}.encode()))
	f.Fuzz(func(t *testing.T, msg []byte) {
		s, _ := overheard(t)
		for _, to := range s.nodes {
			for _, from := range s.nodes {
				to.core.receive(from.id, msg)
			}
			to.core.tick()
		}
	})
}
