package storage

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// A Turn is how one call of Range was let through to storage.
type Turn interface {
	// Part returns the call's part in a merged read, or nil.
	Part() *Part
	// IsUrgent reports whether a rank waited for the call when it was let through.
	IsUrgent() bool
	// IsBusy reports whether storage is making calls wait, so that a stat takes the place of a read.
	IsBusy() bool
	// ReadEnded is called when the call has only its validation left, which many share.
	ReadEnded()
	// OthersFollow reports whether other reads of the same file have been let through, and have yet to end.
	OthersFollow() bool
}

type turnKey struct{}

// WithTurn returns the context for a call of Range that has t.
func WithTurn(ctx context.Context, t Turn) context.Context {
	return context.WithValue(ctx, turnKey{}, t)
}

func turnOf(ctx context.Context) Turn {
	if t, ok := ctx.Value(turnKey{}).(Turn); ok {
		return t
	}
	return alone{}
}

type alone struct{}

func (alone) Part() *Part        { return nil }
func (alone) IsUrgent() bool     { return true }
func (alone) IsBusy() bool       { return false }
func (alone) ReadEnded()         {}
func (alone) OthersFollow() bool { return false }

// ChunksPerRequest returns how many chunks the storage of path prefers to give at once. It goes by
// the block size of its files, which is 4 MiB on Lustre.
func (r *Reader) ChunksPerRequest(path string) uint32 {
	const most = 16
	table, err := r.mounts.current()
	if err != nil {
		return 1
	}
	return min(max(table.covering(path).blockSize.Load()/item.ChunkSize, 1), most)
}

// A merge is one request for several chunks of a file. Each is still a fetch of its own,
// with its own grant, validation and retries.
type merge struct {
	parts []*Part
	// absent counts the parts that have neither come nor been withdrawn.
	absent sync.WaitGroup
	read   sync.Once
}

// A Part is one chunk of a merged read. The others wait until it is given to Range, or is withdrawn.
type Part struct {
	merge   *merge
	settled sync.Once
	// These are set if it has come.
	file *handle
	got  *extent
	size int
	// err is how the request that covered it has failed.
	err error
}

// Merge returns the parts of a read of so many chunks.
func Merge(chunks int) []*Part {
	m := new(merge)
	m.absent.Add(chunks)
	for range chunks {
		m.parts = append(m.parts, &Part{merge: m})
	}
	return m.parts
}

// Withdraw lets the other parts go on without p, unless it has come. p may be nil.
func (p *Part) Withdraw() {
	if p != nil {
		p.settled.Do(p.merge.absent.Done)
	}
}

// LeaveMerge withdraws the part, if any, of the turn that ctx has.
func LeaveMerge(ctx context.Context) { turnOf(ctx).Part().Withdraw() }

// fillMerged is fill, but the first attempt shares its request with p's fellows. p may be nil.
func (c *call) fillMerged(p *Part, h *handle, got *extent, size int) error {
	came := false
	if p != nil {
		p.settled.Do(func() {
			came, p.file, p.got, p.size = true, h, got, size
			p.merge.absent.Done()
		})
	}
	if came {
		p.merge.absent.Wait()
		p.merge.read.Do(func() { c.readParts(h, p.merge.parts) })
		if c.delivered = got.n > 0; p.err != nil {
			c.noteFailedFetch(p.err)
			return c.failed("read", h, p.err)
		}
	}
	return c.fill(h, got, size)
}

// readParts makes one request for each run of adjacent parts. What it leaves, each reads by itself.
func (c *call) readParts(h *handle, parts []*Part) {
	fd, err := h.data()
	if err != nil {
		return
	}
	// A part's validation is a stat of its own descriptor, so no other may be read for it.
	parts = slices.DeleteFunc(slices.Clone(parts), func(p *Part) bool { return p.file != h || p.got.span(p.size) > len(p.got.buf) })
	slices.SortFunc(parts, func(a, b *Part) int { return cmp.Compare(a.got.offset, b.got.offset) })
	for len(parts) > 0 && c.spend() == nil {
		var buffers [][]byte
		for end := parts[0].got.offset; len(buffers) < len(parts) && parts[len(buffers)].got.offset == end; {
			p := parts[len(buffers)]
			buffers, end = append(buffers, p.got.buf[:p.got.span(p.size)]), end+int64(p.got.span(p.size))
		}
		n, err := unix.Preadv(fd, buffers, parts[0].got.offset)
		n = max(n, 0)
		c.bytes.Add(int64(n))
		for i, buf := range buffers {
			got := parts[i].got
			got.n, parts[i].err = min(n, len(buf)), err
			got.ended = got.n%pageSize != 0 && !h.mount.fuse()
			n -= got.n
		}
		parts = parts[len(buffers):]
	}
}
