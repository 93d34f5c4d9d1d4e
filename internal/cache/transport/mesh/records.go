package mesh

import (
	"bufio"
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"kestrel.example/treecache/internal/cache/transport/link"
)

// TLS proves who the peer is, and agrees on keys. The bytes then travel as TLS would send them,
// in AES-GCM records whose nonces count up, except that a record may be much longer. That
// spares three copies and most system calls. A record is its content's length in 4 bytes, which
// the tag covers, and then the sealed content. Each connection has a fresh key for each direction,
// so no nonce is used twice, and no record passes in another place.
const (
	lengthSize, keySize, nonceSize, tagSize = 4, 16, 12, 16

	maxContent = link.MaxPart
	// headroom is for the record of a frame's head, before that of its part.
	headroom = 256
)

// A record is borrowed only while bytes are on their way, so an idle connection holds none.
type record [headroom + lengthSize + maxContent + tagSize]byte

var records = sync.Pool{New: func() any { return new(record) }}

// A direction is the key and the count of the records that go one way.
type direction struct {
	cipher.AEAD
	nonce [nonceSize]byte
}

func newDirection(handshake tls.ConnectionState, label string) (direction, error) {
	secret, err := handshake.ExportKeyingMaterial("EXPORTER-treecache "+label, nil, keySize)
	if err != nil {
		return direction{}, err
	}
	block, err := aes.NewCipher(secret)
	if err != nil {
		return direction{}, err
	}
	gcm, err := cipher.NewGCM(block)
	return direction{AEAD: gcm}, err
}

func (d *direction) nextNonce() []byte {
	binary.LittleEndian.PutUint64(d.nonce[:], binary.LittleEndian.Uint64(d.nonce[:])+1)
	return d.nonce[:]
}

func (d *direction) appendRecord(dst, content []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(content)))
	return d.Seal(dst, d.nextNonce(), content, dst[len(dst)-lengthSize:])
}

// secured is a connection after its handshake. It may be read and written at once.
type secured struct {
	net.Conn
	out, in direction
	socket  *bufio.Reader // large reads go past it
	// unsent is nil inside a machine.
	unsent *unsentLimit
	// The incoming record is read up to filled, and opened is what has yet to be taken of its content.
	incoming *record
	filled   int
	opened   []byte
}

func (s *secured) Write(p []byte) (n int, _ error) {
	r := records.Get().(*record)
	defer records.Put(r)
	for content := range slices.Chunk(p, maxContent) {
		if _, err := s.Conn.Write(s.out.appendRecord(r[:0], content)); err != nil {
			return n, err
		}
		n += len(content)
	}
	return n, nil
}

// WritePart takes one system call.
func (s *secured) WritePart(head, part []byte) error {
	r := records.Get().(*record)
	defer records.Put(r)
	out := s.out.appendRecord(r[:0], head)
	out = s.out.appendRecord(out, part)
	if s.unsent != nil {
		s.unsent.count(len(part), time.Now())
	}
	_, err := s.Conn.Write(out)
	return err
}

// Read returns 0 bytes if only part of a record has come. On a slow link that is a sign of life.
func (s *secured) Read(p []byte) (n int, err error) {
	if s.incoming == nil {
		length, err := s.socket.Peek(lengthSize)
		if err != nil {
			return 0, err
		}
		if binary.LittleEndian.Uint32(length) > maxContent {
			return 0, fmt.Errorf("%w: a record is too long", link.ErrProtocol)
		}
		s.incoming = records.Get().(*record)
		s.filled, _ = io.ReadFull(s.socket, s.incoming[:lengthSize]) // they are in the buffer
	}
	if r := s.incoming; len(s.opened) == 0 {
		size := int(binary.LittleEndian.Uint32(r[:]))
		end := lengthSize + size + tagSize
		n, err = s.socket.Read(r[s.filled:end])
		if s.filled += n; s.filled < end {
			return 0, err
		}
		into := r[lengthSize:]
		if size <= len(p) {
			into = p
		}
		if s.opened, err = s.in.Open(into[:0], s.in.nextNonce(), r[lengthSize:end], r[:lengthSize]); err != nil {
			return 0, fmt.Errorf("%w: %w", link.ErrProtocol, err)
		}
	}
	n = copy(p, s.opened) // which costs nothing if it was opened there
	if s.opened = s.opened[n:]; len(s.opened) == 0 {
		records.Put(s.incoming)
		s.incoming = nil
	}
	return n, nil
}
