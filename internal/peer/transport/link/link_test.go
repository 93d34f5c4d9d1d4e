package link

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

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
		l.SendBy(time.Time{}, item.ID{}, 1, FirstOp, nil, large)
		synctest.Wait() // the writer is stuck in that one
		l.SendBy(time.Time{}, item.ID{}, 1, FirstOp+2, nil, large)
		l.SendBy(time.Time{}, item.ID{}, 1, FirstOp+9, nil, func() []byte { return nil })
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

// Otherwise a node's memory would grow by an item for each peer that is slow to read.
func TestALinkThatWaitsHasCopiedOnlyTheStartOfAnItem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, far := pair(t, ignore)
		large := make([]byte, item.ChunkSize)
		l.SendBy(time.Time{}, item.ID{}, 1, FirstOp, nil, func() []byte { return large })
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
			l.SendBy(due, item.ID{name}, 1, FirstOp, nil, func() []byte { return []byte{name} })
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
