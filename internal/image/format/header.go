// Package format encodes and checks the bytes of a saved snapshot. It does no
// I/O. docs/snapshot-format.md is the specification.
//
// A snapshot is a label, a [Header], frames, a [Manifest] and a table of [Chunk]
// addresses. The frames, decoded and joined, are the stream, and a file's
// content is a list of extents of that stream.
package format

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"strings"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
)

const (
	// Version is the format that this release writes, and the newest that it reads.
	Version = 1
	// HeaderSize is the length of the header, and of the label, which is a copy
	// of it at offset 0.
	HeaderSize = 8192
	// HeaderOffset leaves the label alone in a range that no node reads. So a
	// launcher can read the label, and still each byte is fetched once.
	HeaderOffset = 1 << 20
	// FramesOffset is where the first frame starts.
	FramesOffset = HeaderOffset + HeaderSize

	magic   = "treecache snap\r\n"
	maxPath = 4095
)

// The ways in which a file is refused.
var (
	ErrForeign   = errors.New("not a treecache snapshot")
	ErrNewer     = errors.New("saved in a newer format")
	ErrTruncated = errors.New("truncated")
	ErrDamaged   = errors.New("damaged")
)

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// A Header says what a snapshot is of, and where its parts are.
type Header struct {
	// Dir is the directory that was saved: absolute, clean and free of symlinks.
	Dir string
	// Instant is the time at which Dir was as the snapshot shows it.
	Instant time.Time
	// FrameBytes is the stored length of all frames.
	FrameBytes int64
	// HotStart and HotBytes are the range of the file that a recorded launch read.
	HotStart, HotBytes int64
	Manifest, Chunks   Block
	Marks
}

// Marks are what a later look at storage is held against. Earlier releases wrote none, and pass over them.
type Marks struct {
	// Clock is the Instant by storage's own clock, and Newest the latest change time in the tree.
	Clock, Newest item.Timestamp
	// Packages has a fingerprint of the names in some directories. It is at most MaxPackages bytes long.
	Packages string
	// Shallowest has the paths of the first few of those, from Dir, each with a NUL after it. It is at most MaxShallowest bytes long.
	Shallowest string
	// DataFiles counts the tree's files if it holds no software, and is 0 otherwise.
	DataFiles int64
	// IgnoresCase says that the file system of the tree's top finds a name in any case.
	IgnoresCase bool
	// Layout is a sum of what an order put together, and is 0 if the save was given none.
	Layout uint64
	// LocksTested says that no file was saved while a writer had it locked.
	LocksTested bool
}

// MaxPackages and MaxShallowest fit a header whatever else that holds.
const (
	MaxPackages   = 3200
	MaxShallowest = 600
)

// ManifestOffset returns where the manifest starts in the file.
func (h Header) ManifestOffset() int64 { return FramesOffset + h.FrameBytes }

// ChunksOffset returns where the chunk table starts in the file.
func (h Header) ChunksOffset() int64 { return h.ManifestOffset() + int64(h.Manifest.Stored) }

// Size returns the length of the whole file.
func (h Header) Size() int64 { return h.ChunksOffset() + int64(h.Chunks.Stored) }

// Encode returns h as HeaderSize bytes.
func (h Header) Encode() []byte {
	fields := wire.Writer(nil).Text(h.Dir).Int(h.Instant.Unix()).Uint(uint64(h.Instant.Nanosecond())).
		Uint(uint64(h.FrameBytes)).Uint(uint64(h.HotStart)).Uint(uint64(h.HotBytes))
	fields = h.Chunks.append(h.Manifest.append(fields))

	b := make([]byte, HeaderSize)
	copy(b, wire.Writer(binary.LittleEndian.AppendUint32([]byte(magic), Version)).Bytes(fields).
		Int(h.Clock.Sec).Uint(uint64(h.Clock.Nsec)).Int(h.Newest.Sec).Uint(uint64(h.Newest.Nsec)).Text(h.Packages).Text(h.Shallowest).
		Uint(uint64(h.DataFiles)).Bool(h.IgnoresCase).Uint(h.Layout).Bool(h.LocksTested))
	sum := sumOf(b[:HeaderSize-sumSize])
	copy(b[HeaderSize-sumSize:], sum[:])
	return b
}

// ParseHeader decodes the header or the label of a file of the given size.
func ParseHeader(b []byte, size int64) (Header, error) {
	switch {
	case len(b) == 0:
		return Header{}, fmt.Errorf("%w: the file is empty", ErrForeign)
	case !bytes.HasPrefix([]byte(magic), b[:min(len(b), len(magic))]):
		return Header{}, ErrForeign
	case len(b) < HeaderSize:
		return Header{}, fmt.Errorf("%w: it ends within its header, after %d bytes", ErrTruncated, len(b))
	}
	version := binary.LittleEndian.Uint32(b[len(magic):])
	if version > Version {
		return Header{}, fmt.Errorf("%w (version %d, and this release reads up to %d): upgrade treecache or save it again",
			ErrNewer, version, Version)
	}
	body := b[:HeaderSize-sumSize]
	if sumOf(body) != Sum(b[len(body):]) {
		return Header{}, damaged("the header fails its checksum")
	}

	rest := wire.NewReader(body[len(magic)+4:])
	r := wire.NewReader(rest.Bytes())
	h := Header{
		Dir: r.Text(), Instant: time.Unix(r.Int(), int64(r.Below(1e9))),
		FrameBytes: readSize(r), HotStart: readSize(r), HotBytes: readSize(r),
		Manifest: readBlock(r, MaxTable), Chunks: readBlock(r, MaxTable),
		Marks: Marks{
			Clock: readStamp(rest), Newest: readStamp(rest), Packages: rest.Text(), Shallowest: rest.Text(), DataFiles: readSize(rest),
			IgnoresCase: rest.Bool(), Layout: rest.Uint(), LocksTested: rest.Bool(),
		},
	}
	switch {
	case r.Close() != nil || version == 0 || h.HotStart+h.HotBytes > h.ManifestOffset():
		return Header{}, damaged("the header holds impossible sizes")
	case !path.IsAbs(h.Dir) || path.Clean(h.Dir) != h.Dir || !possiblePath(h.Dir):
		return Header{}, damaged("the header names the impossible directory %q", h.Dir)
	case size < h.Size():
		return Header{}, fmt.Errorf("%w: it has %d of its %d bytes", ErrTruncated, size, h.Size())
	case size > h.Size():
		return Header{}, damaged("%d bytes follow its end", size-h.Size())
	}
	return h, nil
}

func possiblePath(p string) bool {
	return p != "" && len(p) <= maxPath && !strings.ContainsRune(p, 0)
}

// maxSize bounds every size and offset, so that sums of a few cannot overflow.
const maxSize = 1 << 52

func readStamp(r *wire.Reader) item.Timestamp {
	return item.Timestamp{Sec: r.Int(), Nsec: uint32(r.Below(1e9))}
}

func readSize(r *wire.Reader) int64 { return int64(r.Below(maxSize)) }
