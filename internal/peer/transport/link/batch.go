package link

import (
	"bufio"
	"net"
	"sync"
)

// Batched is a connection that makes few system calls for many small reads and
// writes, such as TLS records.
type Batched struct {
	net.Conn
	in *bufio.Reader

	mu  sync.Mutex    // guards out
	out *bufio.Writer // borrowed while it holds something
}

var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 256<<10) }}

// Batch wraps conn.
func Batch(conn net.Conn) *Batched {
	return &Batched{Conn: conn, in: bufio.NewReaderSize(conn, 64<<10)}
}

func (b *Batched) Read(p []byte) (int, error) { return b.in.Read(p) }

// Write may hold p back until Flush.
func (b *Batched) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.out == nil {
		b.out = writers.Get().(*bufio.Writer)
		b.out.Reset(b.Conn)
	}
	return b.out.Write(p)
}

// Flush sends what Write has held back.
func (b *Batched) Flush() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.out == nil {
		return nil
	}
	err := b.out.Flush()
	writers.Put(b.out)
	b.out = nil
	return err
}
