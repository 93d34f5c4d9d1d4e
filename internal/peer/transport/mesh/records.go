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

	"kestrel.example/treecache/internal/peer/transport/link"
)

// TLS proves who the peer is, and agrees on keys. The bytes then travel as TLS would send them,
// in AES-GCM records whose nonces count up, except that a record may be much longer. That
// spares three copies and most system calls. A record is its content's length in 4 bytes, which
// the tag covers, and then the sealed content. Each connection has a fresh key for each direction,
// so no nonce is used twice, and no record passes in another place.
//
// A flag in the length marks a record whose content is only the nonce of a [parcel], which follows it.
const (
	lengthSize, nonceSize, tagSize = 4, 12, 16

	flagParcel = 1 << 31
	maxContent = link.MaxPart
	// labelSize is what goes before a parcel, after the length.
	labelSize = nonceSize + tagSize
	// headroom is for the record of a frame's head, before that of its part.
	headroom = 256
)

// A record is borrowed only while bytes are on their way, so an idle connection holds none.
type record [headroom + lengthSize + labelSize + maxContent + tagSize]byte

var records = sync.Pool{New: func() any { return new(record) }}

type key [16]byte

// A direction is the key and the count of the records that go one way.
type direction struct {
	cipher.AEAD
	nonce [nonceSize]byte
}

func newDirection(handshake tls.ConnectionState, label string) (d direction, _ error) {
	secret, err := handshake.ExportKeyingMaterial("EXPORTER-treecache "+label, nil, len(key{}))
	if err == nil {
		d.AEAD, err = newGCM(secret)
	}
	return d, err
}

func newGCM(secret []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(secret)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

func (d *direction) nextNonce() []byte {
	binary.LittleEndian.PutUint64(d.nonce[:], binary.LittleEndian.Uint64(d.nonce[:])+1)
	return d.nonce[:]
}

// appendRecord appends a record with the given length field.
func (d *direction) appendRecord(dst []byte, length uint32, content []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, length)
	return d.Seal(dst, d.nextNonce(), content, dst[len(dst)-lengthSize:])
}

// secured is a connection after its handshake. It may be read and written at once.
type secured struct {
	net.Conn
	out, in direction
	socket  *bufio.Reader // large reads go past it
	// parcels are this process's, and theirs opens those of the peer.
	parcels *parcels
	theirs  cipher.AEAD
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
		if _, err := s.Conn.Write(s.out.appendRecord(r[:0], uint32(len(content)), content)); err != nil {
			return n, err
		}
		n += len(content)
	}
	return n, nil
}

// WritePart takes one system call, and seals a popular part only if it has not just been for another peer.
func (s *secured) WritePart(head, part []byte, d *link.Delivery) error {
	r := records.Get().(*record)
	defer records.Put(r)
	out := net.Buffers{s.out.appendRecord(r[:0], uint32(len(head)), head)}
	if p := s.parcels.borrow(d, part); p != nil {
		defer p.users.Add(-1)
		out = net.Buffers{s.out.appendRecord(out[0], flagParcel|uint32(len(part)), p.nonce[:]), p.sealed}
	} else {
		out[0] = s.out.appendRecord(out[0], uint32(len(part)), part)
	}
	if s.unsent != nil {
		s.unsent.count(len(part), time.Now())
	}
	_, err := out.WriteTo(s.Conn)
	return err
}

// open checks a whole record, and appends its content to dst.
func (s *secured) open(dst, r []byte, isParcel bool) ([]byte, error) {
	length, sealed := r[:lengthSize], r[lengthSize:]
	if !isParcel {
		return s.in.Open(dst, s.in.nextNonce(), sealed, length)
	}
	nonce, err := s.in.Open(sealed[:0], s.in.nextNonce(), sealed[:labelSize], length)
	if err != nil {
		return nil, err
	}
	return s.theirs.Open(dst, nonce, sealed[labelSize:], nil)
}

// Read returns 0 bytes if only part of a record has come. On a slow link that is a sign of life.
func (s *secured) Read(p []byte) (n int, err error) {
	if s.incoming == nil {
		length, err := s.socket.Peek(lengthSize)
		if err != nil {
			return 0, err
		}
		if binary.LittleEndian.Uint32(length)&^flagParcel > maxContent {
			return 0, fmt.Errorf("%w: a record is too long", link.ErrProtocol)
		}
		s.incoming = records.Get().(*record)
		s.filled, _ = io.ReadFull(s.socket, s.incoming[:lengthSize]) // they are in the buffer
	}
	if r := s.incoming; len(s.opened) == 0 {
		length := binary.LittleEndian.Uint32(r[:])
		start, size, isParcel := lengthSize, int(length&^flagParcel), length&flagParcel != 0
		if isParcel {
			start += labelSize
		}
		end := start + size + tagSize
		n, err = s.socket.Read(r[s.filled:end])
		if s.filled += n; s.filled < end {
			return 0, err
		}
		into := r[start:]
		if size <= len(p) {
			into = p
		}
		if s.opened, err = s.open(into[:0], r[:end], isParcel); err != nil {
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
