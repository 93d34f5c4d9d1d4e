package link

import (
	"bytes"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item/buffer"
)

// A meteredConn counts the bytes written to it, and takes perByte over each.
type meteredConn struct {
	net.Conn
	perByte time.Duration
	written atomic.Int64
}

func (c *meteredConn) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * c.perByte)
	c.written.Add(int64(len(p)))
	return c.Conn.Write(p)
}

// carry sends body many times, checks that it arrives, and returns the bytes on
// the wire for each byte sent.
func carry(t *testing.T, body []byte, perByte time.Duration) (ratio float64) {
	const times = 20
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		conn, whole := &meteredConn{Conn: near, perByte: perByte}, 0
		l := New(t.Context(), Batch(conn))
		l.CompressWhenSlow()
		serve(t, far, func(_ *Link, m Message) error {
			if m.Op == FirstOp && bytes.Equal(body, m.Body) {
				whole++
			}
			return nil
		})
		for range times {
			l.Send(FirstOp, body)
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		assert.Equal(t, times, whole)
		ratio = float64(conn.written.Load()) / float64(times*len(body))
	})
	return ratio
}

func TestOnlyASlowLinkCompressesAndOnlyWhatShrinks(t *testing.T) {
	text, noise := bytes.Repeat([]byte("import os\n"), sampleBytes/10+1), make([]byte, sampleBytes)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(noise)
	assert.Less(t, carry(t, text, 50*time.Nanosecond), 0.2)
	assert.InDelta(t, 1, carry(t, text, time.Nanosecond), 0.001)
	assert.InDelta(t, 1, carry(t, noise, 50*time.Nanosecond), 0.001)
}

// FuzzExpand checks that a compressed body is refused, or stays within its buffer.
func FuzzExpand(f *testing.F) {
	f.Add(s2.Encode(nil, bytes.Repeat([]byte("import os\n"), 100)))
	f.Add(s2.Encode(nil, make([]byte, buffer.Size)))
	f.Add(s2.Encode(nil, make([]byte, buffer.Size+1)))
	f.Fuzz(func(t *testing.T, squeezed []byte) {
		buf := buffer.Get()
		defer buf.Release()
		if body, err := expand(buf, squeezed); err != nil {
			assert.ErrorIs(t, err, ErrProtocol)
		} else if len(body) > 0 {
			assert.Same(t, &buf[0], &body[0])
		}
	})
}
