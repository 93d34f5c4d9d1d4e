package mesh

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// twoNodes returns a job of two nodes, and node 1's listener.
func twoNodes(t testing.TB) (job.Spec, net.Listener) {
	l, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = l.Close() })
	address := job.Address{Host: "127.0.0.1", Port: l.Addr().(*net.TCPAddr).Port}
	return job.Spec{Key: job.NewKey(), Nodes: []job.Address{{}, address}}, l
}

func start(t testing.TB, spec job.Spec, node int) *Mesh {
	m, err := New(t.Context(), job.Local{Spec: &spec, Node: node, Incarnation: uint64(100 + node)})
	require.NoError(t, err)
	return m
}

func TestHoldersOfTheKeyLearnWhoTheOtherIs(t *testing.T) {
	spec, l := twoNodes(t)
	callers := make(chan *Peer, 1)
	go start(t, spec, 1).Accept(l, func(p *Peer) { callers <- p })
	p, err := start(t, spec, 0).Dial(1)
	require.NoError(t, err)
	require.EqualValues(t, 101, p.Incarnation)
	caller := <-callers
	require.EqualValues(t, 0, caller.Node)
	require.EqualValues(t, 100, caller.Incarnation)
}

func TestAnotherKeyIsRefusedAtEitherEnd(t *testing.T) {
	spec, l := twoNodes(t)
	go start(t, spec, 1).Accept(l, func(*Peer) { t.Error("a stranger was served") })
	spec.Key = job.NewKey()
	stranger := start(t, spec, 0)
	_, err := stranger.Dial(1)
	require.ErrorIs(t, err, ErrStranger)

	stranger.tls.VerifyConnection = func(tls.ConnectionState) error { return nil }
	_, err = stranger.Dial(1)
	require.Error(t, err)
}

func TestPaddingShowsThatALinkHasRoomAndSparesAnIgnoredPeer(t *testing.T) {
	spec, l := twoNodes(t)
	receiver := start(t, spec, 1)
	go receiver.Accept(l, func(p *Peer) {
		_ = p.Serve(func(_ *link.Link, m link.Message) error { t.Errorf("padding came as op %d", m.Op); return nil })
	})
	m := start(t, spec, 0)
	_, err := m.Dial(1)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return m.Measure(10, time.Millisecond, 1e9).Sent > 1e6 }, time.Minute, time.Millisecond)
	require.Eventually(t, func() bool {
		go m.Measure(10, time.Millisecond, 1e8)
		return receiver.Measure(20, time.Millisecond, 0).Padding > 0
	}, time.Minute, time.Millisecond, "which is no sign that the receiver's downlink is full")
	require.Eventually(t, func() bool { return m.Measure(10, time.Millisecond, 0).Sent == 0 }, time.Minute, time.Millisecond)
	m.Ignore(1, time.Hour)
	require.Zero(t, m.Measure(10, time.Millisecond, 1e9))
}

// wired returns the ends of a connection, and what the first has sent since its handshake, which the test passes on.
func wired(t *testing.T) (from, to *secured, wire *bytes.Buffer) {
	spec, _ := twoNodes(t)
	m := start(t, spec, 0)
	near, far := net.Pipe()
	accepted := make(chan *secured)
	go func() {
		s, _ := m.handshake(far, false)
		accepted <- s
	}()
	from, err := m.handshake(near, true)
	require.NoError(t, err)
	to, wire = <-accepted, &bytes.Buffer{}
	from.Conn, to.socket = recorder{near, wire}, bufio.NewReader(iotest.HalfReader(wire))
	return from, to, wire
}

type recorder struct {
	net.Conn
	wire *bytes.Buffer
}

func (r recorder) Write(p []byte) (int, error) { return r.wire.Write(p) }

func TestRecordsOfAnySizeAreHiddenAndComeWhole(t *testing.T) {
	from, to, wire := wired(t)
	for _, size := range []int{1, 5000, maxContent, 3*maxContent + 7} {
		sent := bytes.Repeat([]byte("private"), size)[:size]
		_, err := from.Write(sent)
		require.NoError(t, err)
		require.False(t, bytes.Contains(wire.Bytes(), []byte("private")))
		got := make([]byte, size)
		for part := range slices.Chunk(got, maxContent+100) {
			_, err = io.ReadFull(to, part)
			require.NoError(t, err)
		}
		require.Equal(t, sent, got)
	}
}

func TestARecordPassesOnlyUnchangedOnceAndOneWay(t *testing.T) {
	for name, spoil := range map[string]func(from, to *secured, wire *bytes.Buffer){
		"changed":   func(_, _ *secured, wire *bytes.Buffer) { wire.Bytes()[lengthSize] ^= 1 },
		"too long":  func(_, _ *secured, wire *bytes.Buffer) { wire.Bytes()[lengthSize-1] = 1 },
		"repeated":  func(_, _ *secured, wire *bytes.Buffer) { wire.Write(slices.Clone(wire.Bytes())) },
		"reflected": func(from, to *secured, _ *bytes.Buffer) { to.in = from.in },
	} {
		from, to, wire := wired(t)
		_, err := from.Write([]byte("once"))
		require.NoError(t, err)
		spoil(from, to, wire)
		got, err := io.ReadAll(to)
		require.ErrorIs(t, err, link.ErrProtocol, name)
		require.Contains(t, []string{"", "once"}, string(got), name)
	}
}

func TestALargeItemReachesEachPeerWhole(t *testing.T) {
	spec, l := twoNodes(t)
	const peers = 3
	sent, got := bytes.Repeat([]byte("private"), item.ChunkSize/7), make(chan []byte, peers)
	go start(t, spec, 1).Accept(l, func(p *Peer) {
		_ = p.Serve(func(_ *link.Link, m link.Message) error { got <- slices.Clone(m.Body); return nil })
	})
	m := start(t, spec, 0)
	for range peers {
		p, err := m.Dial(1)
		require.NoError(t, err)
		p.Deliver(link.Delivery{Op: link.FirstOp, Head: []byte("head"), Size: len(sent), Load: func() []byte { return sent }})
	}
	for range peers {
		require.True(t, bytes.Equal(slices.Concat([]byte("head"), sent), <-got))
	}
}
