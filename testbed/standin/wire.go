// Package standin imitates a busy shared file system: a server with one throttle
// for all clients, and a FUSE client for any machine.
//
// A lookup, a stat, a readlink, a page of 128 names and a read of up to 1 MiB cost
// one operation each. Everything else is free, and a client caches names and
// attributes for 3 s. The server counts what it serves, by path and byte range.
package standin

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The cost model.
const (
	// DefaultOps is the operations a second at which launches are timed.
	DefaultOps = 2000
	// MaxRead is the most bytes in one operation.
	MaxRead = 1 << 20
	// PageNames is the most names in one operation.
	PageNames = 128
	// CacheTime is how long a client keeps names and attributes.
	CacheTime = 3 * time.Second
)

type verb uint8

const (
	// Operations, which are throttled and counted.
	verbLookup verb = iota
	verbStat
	verbReadlink
	verbPage
	verbRead
	// verbReadRecipe is verbRead from a client that can compute seeded content.
	verbReadRecipe
	// verbReadCopy is verbRead from a client that has a copy of the file, and needs no bytes.
	verbReadCopy

	// Control, which is free and works in every Mode.
	verbHello
	verbCounts
	verbTakeCounts
	verbOps
	verbSetMode
)

// A handle names a file whatever becomes of its path. It is also the FUSE node ID.
type handle uint64

const topHandle handle = fuse.FUSE_ROOT_ID

// A connection carries one request and its reply at a time. Each is a header and a body.
type request struct {
	Verb   verb
	Handle handle
	// Offset is a read's first byte, or a page's cookie.
	Offset int64
	// Size is a read's length, or a page's number.
	Size uint32
	// Paid says that it is the rest of a large read, whose operation has been served.
	Paid bool
}

type reply struct {
	Errno  uint32
	Handle handle
	Attr   fuse.Attr
	// Cookie is where the next page starts, or 0 after the last.
	Cookie int64
	// If RecipeBytes is not 0, the client computes that many bytes of the seeded
	// content with this ID, in place of a body.
	RecipeBytes        uint32
	RecipeID           uint64
	RecipeCompressible bool
}

const (
	maxRequestBody = 4 << 10
	maxReplyBody   = 1 << 30
)

type conn struct {
	net.Conn
	in *bufio.Reader
}

func newConn(c net.Conn) *conn { return &conn{c, bufio.NewReader(c)} }

func (c *conn) send(header any, body []byte) error {
	head, err := binary.Append(nil, binary.LittleEndian, header)
	if err != nil {
		return err
	}
	parts := net.Buffers{binary.LittleEndian.AppendUint32(head, uint32(len(body))), body}
	_, err = parts.WriteTo(c.Conn)
	return err
}

// receive fills header and returns the body, which is in buf if it fits.
func (c *conn) receive(header any, buf []byte, limit uint32) ([]byte, error) {
	var size uint32
	for _, v := range []any{header, &size} {
		if err := binary.Read(c.in, binary.LittleEndian, v); err != nil {
			return nil, err
		}
	}
	if size > limit {
		return nil, fmt.Errorf("message of %d bytes: the peer is not a stand-in", size)
	}
	if int(size) > len(buf) {
		buf = make([]byte, size)
	}
	_, err := io.ReadFull(c.in, buf[:size])
	return buf[:size], err
}

// A dirent is one name in a page. Pages travel as JSON, so Name is bytes.
type dirent struct {
	Name []byte
	Ino  uint64
	// Type is the S_IFMT bits of the mode.
	Type uint32
}
