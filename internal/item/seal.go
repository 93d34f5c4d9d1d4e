package item

import (
	"encoding/binary"
	"errors"
	"slices"
	"syscall"

	"github.com/zeebo/xxh3"
)

// Sealed is an answer as the root encoded it, or the node that compressed it. Others
// store and forward it unchanged. In little-endian order it holds:
//
//	8 bytes  digest of the rest of the header, the item's ID and the job's salt
//	1 byte   errno
//	1 byte   length of Table, or 1 for Compressible
//	2 bytes  length of Meta
//	4 bytes  length of Body, and in the top bit Last
//	8 bytes  digest of each BlockSize of Body
//	Meta
//	Table    (the header ends here)
//	Body
//
// So part of a body can be checked without reading the rest, and an item never
// passes for another item, or for the same item of another job.
type Sealed []byte

// Sizes within a sealed item.
const (
	BlockSize = 32 << 10
	MaxHeader = fixedHeader + digestSize*ChunkSize/BlockSize + MaxMeta
	MaxSealed = MaxHeader + ChunkSize

	fixedHeader  = 16
	digestSize   = 8
	compressible = 1
	lastBit      = 1 << 31
)

// ErrDamaged reports bytes that are not the item that they were taken for.
var ErrDamaged = errors.New("item does not match its digest")

var le = binary.LittleEndian

func (s Salt) digest(id ID, header []byte) uint64 {
	return xxh3.HashSeed(header[digestSize:], xxh3.HashSeed(id[:], s[0]))
}

// Seal encodes a, reusing dst's memory.
func (s Salt) Seal(dst []byte, id ID, a Answer) Sealed {
	return append(s.SealHeader(dst, id, a), a.Body...)
}

// SealHeader is Seal without the body, which need not be copied to follow it.
func (s Salt) SealHeader(dst []byte, id ID, a Answer) []byte {
	dst = le.AppendUint64(slices.Grow(dst[:0], fixedHeader+digestSize*(len(a.Body)/BlockSize+1)+len(a.Meta)+len(a.Table)), 0)
	form := byte(len(a.Table))
	if a.Compressible {
		form = compressible
	}
	dst = append(dst, byte(a.Errno), form)
	dst = le.AppendUint16(dst, uint16(len(a.Meta)))
	length := uint32(len(a.Body))
	if a.Last {
		length |= lastBit
	}
	dst = le.AppendUint32(dst, length)
	for off := 0; off < len(a.Body); off += BlockSize {
		dst = le.AppendUint64(dst, xxh3.Hash(a.Body[off:min(off+BlockSize, len(a.Body))]))
	}
	dst = append(append(dst, a.Meta...), a.Table...)
	le.PutUint64(dst, s.digest(id, dst))
	return dst
}

// Open checks all of b and returns its answer, which shares b's memory.
func (s Salt) Open(id ID, b Sealed) (Answer, error) {
	h, err := s.Header(id, b)
	if err != nil || len(b) != h.Len+h.BodyLen || !h.Matches(0, b[h.Len:]) {
		return Answer{}, ErrDamaged
	}
	h.Answer.Body = b[h.Len:]
	return h.Answer, nil
}

// IsSoftware reports whether b is compressed, or was meant to be. It needs only b's header, and checks nothing.
func (b Sealed) IsSoftware() bool { return len(b) >= fixedHeader && b[9] != 0 }

// IsLast reports whether b's answer is Last. It too checks nothing.
func (b Sealed) IsLast() bool { return len(b) >= fixedHeader && le.Uint32(b[12:])&lastBit != 0 }

// A Header is the checked front of a sealed item.
type Header struct {
	// Answer lacks its Body.
	Answer       Answer
	Len, BodyLen int
	digests      []byte
}

// Header checks and decodes the header that b starts with.
func (s Salt) Header(id ID, b []byte) (Header, error) {
	if len(b) < fixedHeader {
		return Header{}, ErrDamaged
	}
	tableLen, metaLen, bodyLen := int(b[9]), int(le.Uint16(b[10:])), int(le.Uint32(b[12:])&^lastBit)
	if tableLen == compressible {
		tableLen = 0
	}
	metaAt := fixedHeader + (bodyLen+BlockSize-1)/BlockSize*digestSize
	end := metaAt + metaLen + tableLen
	if end-metaAt > MaxMeta || bodyLen > ChunkSize || end > len(b) || le.Uint64(b) != s.digest(id, b[:end]) {
		return Header{}, ErrDamaged
	}
	answer := Answer{Errno: syscall.Errno(b[8]), Meta: b[metaAt:][:metaLen], Compressible: b[9] == compressible, Last: Sealed(b).IsLast()}
	if tableLen > 0 {
		answer.Table = b[end-tableLen : end]
	}
	return Header{answer, end, bodyLen, b[fixedHeader:metaAt]}, nil
}

// Matches reports whether blocks are the body's whole blocks from offset off,
// which is a multiple of BlockSize.
func (h Header) Matches(off int, blocks []byte) bool {
	for at := 0; at < len(blocks); at += BlockSize {
		block := blocks[at:min(at+BlockSize, len(blocks))]
		if xxh3.Hash(block) != le.Uint64(h.digests[(off+at)/BlockSize*digestSize:]) {
			return false
		}
	}
	return true
}
