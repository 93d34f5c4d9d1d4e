package mesh

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/peer/transport/link"
)

// twoNodes returns a job of two nodes, and node 1's listener.
func twoNodes(t *testing.T) (job.Spec, net.Listener) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = l.Close() })
	address := job.Address{Host: "127.0.0.1", Port: l.Addr().(*net.TCPAddr).Port}
	return job.Spec{Key: job.NewKey(), Nodes: []job.Address{{}, address}}, l
}

func start(t *testing.T, spec job.Spec, node int) *Mesh {
	m, err := New(t.Context(), job.Local{Spec: &spec, Node: node, Incarnation: uint64(100 + node)}, func(p *Peer) error {
		return p.Serve(func(l *link.Link, m link.Message) error {
			l.Answer(m, func(context.Context) ([]byte, error) { return []byte{byte(p.Node)}, nil })
			return nil
		})
	})
	require.NoError(t, err)
	return m
}

func TestHoldersOfTheKeyLearnWhoTheOtherIs(t *testing.T) {
	spec, l := twoNodes(t)
	go start(t, spec, 1).Accept(l)
	p, err := start(t, spec, 0).Reach(t.Context(), 1)
	require.NoError(t, err)
	require.EqualValues(t, 101, p.Incarnation)
	caller, err := p.Call(t.Context(), link.FirstOp, nil)
	require.NoError(t, err)
	require.Equal(t, []byte{0}, caller)
}

func TestAnotherKeyIsRefusedAtEitherEnd(t *testing.T) {
	spec, l := twoNodes(t)
	server := start(t, spec, 1)
	go server.Accept(l)
	spec.Key = job.NewKey()
	stranger := start(t, spec, 0)
	_, err := stranger.connect(1)
	require.ErrorIs(t, err, ErrStranger)

	stranger.tls.VerifyConnection = func(tls.ConnectionState) error { return nil }
	_, err = stranger.connect(1)
	require.Error(t, err)
	require.Empty(t, server.Peers())
}

func TestANodeThatComesBackIsUsedAgain(t *testing.T) {
	spec, l := twoNodes(t)
	m := start(t, spec, 0)
	_, err := m.Reach(t.Context(), 1) // its port is open, but nothing answers
	require.ErrorIs(t, err, ErrDown)

	go start(t, spec, 1).Accept(l)
	require.Eventually(t, func() bool {
		_, err := m.Reach(t.Context(), 1)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
}

func TestAnOldFailureIsNotHeldAgainstANode(t *testing.T) {
	spec, l := twoNodes(t)
	go start(t, spec, 1).Accept(l)
	m := start(t, spec, 0)
	m.contacts[1] = &contact{down: true, retryAt: time.Now().Add(-time.Hour)}
	began := time.Now()
	if _, err := m.Reach(t.Context(), 1); err != nil { // as it may be on a starved machine
		require.GreaterOrEqual(t, time.Since(began), secondChance)
	}
}

func TestADoubtedNodeIsNotWaitedForAndYetIsUsedOnceItAnswers(t *testing.T) {
	spec, l := twoNodes(t)
	m := start(t, spec, 0)
	m.Doubt(1)
	_, err := m.Reach(t.Context(), 1) // its port is open, but nothing answers
	require.ErrorIs(t, err, ErrDown)
	m.mu.Lock()
	assert.False(t, m.contacts[1].hopeUntil.IsZero(), "the dial had run out of patience")
	m.mu.Unlock()

	go start(t, spec, 1).Accept(l)
	require.Eventually(t, func() bool {
		_, err := m.Reach(t.Context(), 1)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
}

func TestAnEndedLinkIsLetGo(t *testing.T) {
	spec, l := twoNodes(t)
	go start(t, spec, 1).Accept(l)
	m := start(t, spec, 0)
	p, err := m.Reach(t.Context(), 1)
	require.NoError(t, err)
	p.Close(errCrowded)
	require.Eventually(t, func() bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.contacts[1].peer == nil
	}, time.Minute, time.Millisecond)
}

func TestACrowdDoesNotCloseALinkThatIsHeld(t *testing.T) {
	set := map[*Peer]struct{}{}
	peers := make([]*Peer, 3)
	for i := range peers {
		conn, _ := net.Pipe()
		peers[i] = &Peer{Link: link.New(t.Context(), link.Batch(conn))}
		set[peers[i]] = struct{}{}
	}
	defer peers[0].Hold()()
	peers[1].Answer(link.Message{}, func(ctx context.Context) ([]byte, error) { <-ctx.Done(); return nil, nil })
	for range peers {
		closeIdlest(set)
	}
	require.NoError(t, peers[0].Err())
	require.NoError(t, peers[1].Err())
	require.ErrorIs(t, peers[2].Err(), errCrowded)
}
