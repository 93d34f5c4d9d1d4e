package link

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func ignore(*Link, Message) error { return nil }

// pair returns a link, and the connection at its other end.
func pair(t *testing.T, handle Handler) (*Link, net.Conn) {
	near, far := net.Pipe()
	t.Cleanup(func() { _ = far.Close() })
	return serve(t, near, handle), far
}

func serve(t *testing.T, conn net.Conn, handle Handler) *Link {
	l := New(t.Context(), conn)
	go func() { _ = l.Serve(handle) }()
	return l
}

func TestOnlyALivePeerIsHeardAfterAPing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent, _ := pair(t, ignore)
		live, far := pair(t, ignore)
		serve(t, far, ignore)
		silent.Ping()
		live.Ping()
		synctest.Wait()
		require.False(t, silent.Heard())
		require.True(t, live.Heard())
		require.False(t, live.Heard())
	})
}

func TestMessagesPassABacklogOfItems(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, far := pair(t, ignore)
		large := func() []byte { return make([]byte, 1<<20) }
		l.Deliver(Delivery{Op: FirstOp, Size: 1, Load: large})
		synctest.Wait() // the writer is stuck in that one
		l.Deliver(Delivery{Op: FirstOp + 2, Size: 1, Load: large})
		l.Deliver(Delivery{Op: FirstOp + 9, Size: 1, Load: func() []byte { return nil }})
		l.Send(FirstOp+1, nil)

		var got []Op
		serve(t, far, func(_ *Link, m Message) error {
			got = append(got, m.Op-FirstOp)
			return nil
		})
		synctest.Wait()
		require.Equal(t, []Op{0, 1, 2}, got)
	})
}

func TestWhatIsUrgentPassesBetweenThePartsOfALargeItem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, far := pair(t, ignore)
		sent := map[Op][]byte{}
		deliver := func(op Op, size int, due time.Duration) {
			body := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{byte(op)}).Read(body)
			sent[op] = append([]byte("head"), body...)
			l.Deliver(Delivery{Op: FirstOp + op, Head: []byte("head"), Size: size, Due: time.Now().Add(due), Load: func() []byte { return body }})
		}
		deliver(2, item.MaxSealed, time.Second)
		synctest.Wait() // the writer is stuck in its first part
		deliver(1, MaxPart, 0)
		deliver(3, item.ChunkSize, time.Millisecond)
		deliver(4, 1, time.Minute)
		l.Send(FirstOp, nil)

		var got []Op
		serve(t, far, func(_ *Link, m Message) error {
			got = append(got, m.Op-FirstOp)
			assert.True(t, bytes.Equal(sent[m.Op-FirstOp], m.Body))
			return nil
		})
		synctest.Wait()
		require.Equal(t, []Op{0, 1, 2, 3, 4}, got)
		require.Zero(t, l.Backlog())
	})
}

func TestPartsThatOutgrowAnItemEndTheLink(t *testing.T) {
	l, far := pair(t, ignore)
	part := append(binary.LittleEndian.AppendUint32(nil, flagPart|MaxPart), make([]byte, 1+MaxPart)...)
	_, _ = far.Write(bytes.Repeat(part, 5))
	<-l.Done()
	require.ErrorIs(t, l.Err(), ErrProtocol)
}

// Otherwise a node's memory would grow by an item for each peer that is slow to read.
func TestALinkThatWaitsHasCopiedOnlyTheStartOfAnItem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, far := pair(t, ignore)
		large := make([]byte, item.ChunkSize)
		l.Deliver(Delivery{Op: FirstOp, Size: 1, Load: func() []byte { return large }})
		synctest.Wait() // the writer is stuck in it
		copy(large, bytes.Repeat([]byte{1}, len(large)))

		got := make([]byte, frameHeader+len(large))
		_, err := io.ReadFull(far, got)
		require.NoError(t, err)
		require.LessOrEqual(t, bytes.Count(got[frameHeader:], []byte{0}), 32<<10)
	})
}

func TestItemsGoInTheOrderInWhichTheyAreDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, far := pair(t, ignore)
		l.Send(FirstOp, nil)
		synctest.Wait() // the writer is stuck in that one
		in := func(seconds time.Duration) time.Time { return time.Now().Add(seconds * time.Second) }
		for name, due := range map[byte]time.Time{'a': in(4), 'b': in(2), 'c': in(3), 'd': in(5)} {
			l.Deliver(Delivery{Op: FirstOp, ID: item.ID{name}, Due: due, Load: func() []byte { return []byte{name} }})
		}
		l.Hurry(in(1), item.ID{'d'})
		l.Hurry(in(9), item.ID{'b'})
		l.Hurry(in(0), item.ID{'x'})

		var got []byte
		serve(t, far, func(_ *Link, m Message) error {
			got = append(got, m.Body...)
			return nil
		})
		synctest.Wait()
		require.Equal(t, "dbca", string(got))
	})
}

func TestAMalformedMessageEndsTheLinkWithItsCause(t *testing.T) {
	for cause, frame := range map[string]string{
		"claims to be 4294967295 bytes": "\xff\xff\xff\xff\x09\x00\x00\x00\x00",
		"op 9: unexpected EOF":          "\x00\x00\x00\x00\x09\x00\x00\x00\x00",
	} {
		l, far := pair(t, func(*Link, Message) error { return io.ErrUnexpectedEOF })
		_, err := io.WriteString(far, frame)
		require.NoError(t, err)
		<-l.Done()
		require.ErrorIs(t, l.Err(), ErrProtocol)
		require.ErrorContains(t, l.Err(), cause)
	}
}
