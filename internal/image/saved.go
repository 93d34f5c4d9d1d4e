// Package image reads images: saved snapshots, and the segments of memories.
//
// A job opens one through its live view, with [Open], so the compressed file
// travels through the trees like any other and each node decodes what its
// ranks read. Tools open one straight from storage, with [OpenFile].
package image

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"syscall"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// maxHot is the most of a recorded launch that is fetched before ranks ask:
// more could push its own beginning out of a node's cache.
const maxHot = 160 << 20

// A Source is a snapshot's file. Its methods are those of view.Node.
type Source interface {
	ReadAt(ctx context.Context, p []byte, off int64) error
	Await(ctx context.Context, off, length int64) error
	Prefetch(off, length int64)
}

// A Snapshot is an open saved snapshot. It is safe for concurrent use.
type Snapshot struct {
	// LeadsToStorage, if it is set before Root is called, judges the absolute targets of
	// symlinks by this machine's mounts. The one that saved them may have had fewer.
	LeadsToStorage func(target string) bool

	file     string
	source   Source
	header   format.Header
	manifest *format.Manifest
	// live is the job's view of storage, or nil outside a job.
	live view.Node
	// scattered says that a frame is seldom read again, unless the one before it has just been.
	scattered bool
	// chunks is what ChunkIndex has read, or nil.
	chunks atomic.Pointer[ChunkIndex]
}

// Open opens the snapshot at the absolute path file in the live view whose top
// is root, and starts to fetch what a recorded launch read.
func Open(ctx context.Context, root view.Node, file string) (*Snapshot, error) {
	node, err := view.Resolve(ctx, root, file)
	if err != nil {
		return nil, named(file, err)
	}
	if !node.Entry().IsFile() {
		return nil, named(file, errNotFile)
	}
	node = view.Streamed(node)
	s, err := load(ctx, file, node, node.Entry().Size)
	if err != nil {
		return nil, err
	}
	s.live = root
	if h := s.header; h.HotBytes > 0 {
		node.Prefetch(h.HotStart, min(h.HotBytes, maxHot))
	}
	return s, nil
}

// OpenTree is Open for a snapshot whose Root will be served. It reads the chunk table at once,
// since by the time that files must come from storage, the table may have no fetch left either.
func OpenTree(ctx context.Context, root view.Node, file string) (*Snapshot, error) {
	s, err := Open(ctx, root, file)
	if err == nil {
		_, _ = s.ChunkIndex(ctx) // most jobs never need it, and one that does tries again
	}
	return s, err
}

var (
	errNotFile      = fmt.Errorf("%w: not a regular file; `treecache snapshot save DIR --out FILE` makes a snapshot", format.ErrForeign)
	errLabelDiffers = fmt.Errorf("%w: its header differs from its label", format.ErrDamaged)
)

func named(file string, err error) error { return fmt.Errorf("snapshot %q: %w", file, err) }

// load reads and checks the header and the manifest.
func load(ctx context.Context, file string, src Source, size int64) (*Snapshot, error) {
	s := &Snapshot{file: file, source: src}
	var err error
	if s.header, err = readHeader(ctx, src, size); err != nil {
		return nil, named(file, err)
	}
	raw, err := s.table(ctx, s.header.Manifest, s.header.ManifestOffset())
	if err != nil {
		return nil, named(file, fmt.Errorf("its manifest: %w", err))
	}
	if s.manifest, err = format.ParseManifest(raw, s.header.FrameBytes); err != nil {
		return nil, named(file, err)
	}
	return s, nil
}

// readHeader reads the label too only if the header is unsound, to say why.
func readHeader(ctx context.Context, src Source, size int64) (format.Header, error) {
	if size >= format.FramesOffset {
		b := make([]byte, format.HeaderSize)
		if err := src.ReadAt(ctx, b, format.HeaderOffset); err != nil {
			return format.Header{}, err
		}
		if h, err := format.ParseHeader(b, size); err == nil {
			return h, nil
		}
	}
	_, err := readLabel(ctx, src, size)
	return format.Header{}, cmp.Or(err, errLabelDiffers)
}

func readLabel(ctx context.Context, src Source, size int64) (format.Header, error) {
	b := make([]byte, min(size, format.HeaderSize))
	if err := src.ReadAt(ctx, b, 0); err != nil {
		return format.Header{}, err
	}
	return format.ParseHeader(b, size)
}

// table reads and decodes the manifest or the chunk table.
func (s *Snapshot) table(ctx context.Context, b format.Block, offset int64) ([]byte, error) {
	stored := make([]byte, b.Stored)
	s.source.Prefetch(offset, int64(len(stored)))
	if err := s.source.ReadAt(ctx, stored, offset); err != nil {
		return nil, err
	}
	raw := make([]byte, b.Raw+format.Slack)
	return raw[:b.Raw], b.Decode(raw, stored)
}

// Dir returns the absolute path of the directory that was saved.
func (s *Snapshot) Dir() string { return s.header.Dir }

// Root returns the saved directory as ranks see it.
func (s *Snapshot) Root() view.Node { return s.node(0, nil) }

// failure turns an error in reading frame f into one that a rank may see. What
// storage says of the snapshot's file is not true of the files inside it, so
// EIO is the only refusal that comes out.
func (s *Snapshot) failure(f format.Frame, err error) error {
	err = named(s.file, fmt.Errorf("the frame at byte %d: %w", f.Offset, err))
	if item.IsRefusal(err) {
		return &item.Refusal{Errno: syscall.EIO, Reason: err.Error()}
	}
	return err
}
