package storage

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// Range can be split between two machines: one calls ReadUnvalidated, and then the root calls Validate. The root's
// stat shows that the file on storage has not changed. The other machine must show that it reads that
// very file, and not its client's memory of it, nor another file system's. See journal/readers.md.

// MaySplit reports whether another machine may read the file at path. Not if a directory above may have been out
// of its place for a moment, since the root cannot tell when that machine opened the file.
func (r *Reader) MaySplit(path string) bool {
	table, err := r.mounts.current()
	return err == nil && !r.MayHaveMoved(r.wayToContent(table.covering(path), path), time.Time{})
}

// ReadUnvalidated makes one attempt at a chunk, and says how many operations that took. Nobody may see the answer before Validate has passed it.
func (r *Reader) ReadUnvalidated(ctx context.Context, key item.Key, file item.Entry, buf []byte) (_ item.Answer, operations int, _ error) {
	c := &call{Reader: r, ctx: ctx}
	got, size := extentOf(key, file, buf)
	err := c.run(key, func() error {
		h, err := c.open(key.Path, file)
		if err == nil {
			defer h.release()
			err = c.matchOnce(h, file)
		}
		if err == nil {
			err = c.readUnchanged(h, file, got, size)
		}
		if err != nil {
			return hopeless{errors.New(err.Error())} // it is no refusal, since only the root judges
		}
		return nil
	})
	return item.Answer{Body: buf[:got.n], Hole: got.hole}, int(c.progress.steps.Load()), err
}

// readUnchanged fills got, and fails if this machine's storage then has another version. The root's stat misses that if this
// mount is a clone's, or shows writes that it has yet to commit. Reads that are under way together share the stat.
func (c *call) readUnchanged(h *handle, file item.Entry, got *extent, size int) error {
	var readErr error
	read := func() { readErr = c.readRange(nil, h, file, got, size) }
	st, err := h.readersStat.validate(patient{}, read, func() (stat, error) { return c.settled(h) })
	if err == nil && (st.Ctime != file.Ctime || st.Size != file.Size) {
		return errors.New("the file has changed on this machine's mount")
	}
	return cmp.Or(readErr, err, got.check(size))
}

// patient is the Turn of a reader's read, whose stat waits for the others.
type patient struct{ alone }

func (patient) IsBusy() bool { return true }

// matchOnce fails unless this machine's storage has itself said that h is the snapshot's version, and reads of h go to storage.
// Cached pages could hold a local writer's bytes, of which the root's stat would know nothing.
func (c *call) matchOnce(h *handle, file item.Entry) (err error) {
	inTurn(&c.opening, h.path, func() {
		if h.matches.Load() {
			return
		}
		st := h.seen
		if !h.current {
			st, err = c.fresh(h)
		}
		h.matches.Store(err == nil && st.Ctime == file.Ctime && st.Size == file.Size && h.readsPastCache())
	})
	if !h.matches.Load() {
		return cmp.Or(err, errors.New("this machine sees another version of the file, or cannot read it by direct I/O"))
	}
	return nil
}

func (h *handle) readsPastCache() bool {
	fd, _ := h.data() // a failure gives no descriptor
	flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
	return err == nil && (flags&unix.O_DIRECT != 0 || h.mount.class == local)
}

// Validate is Range for a chunk that another machine has finished reading. The answer is empty, or a refusal.
func (r *Reader) Validate(ctx context.Context, key item.Key, file item.Entry) (item.Answer, error) {
	c := &call{Reader: r, ctx: ctx, delivered: true}
	return answer(item.Answer{}, c.run(key, func() error {
		h, err := c.open(key.Path, file)
		if err != nil {
			return err
		}
		defer h.release()
		return cmp.Or(c.stillHolds(), c.validated(h, file, time.Time{}, func() {}))
	}))
}

// Allow waits until the budget allows so many operations that another machine makes.
func (r *Reader) Allow(ctx context.Context, operations int) error {
	return (&call{Reader: r, ctx: ctx}).prepay(operations)
}
