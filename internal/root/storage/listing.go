package storage

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// namesPerOp is how many names count as one storage operation.
const namesPerOp = 128

var direntBuffers = sync.Pool{New: func() any { return new([32 << 10]byte) }}

// Listing returns the names in dir, the snapshot's entry for path.
// A refusal is an *item.Refusal.
func (r *Reader) Listing(ctx context.Context, path string, dir item.Entry) (item.Listing, error) {
	return r.ListingInRuns(ctx, path, dir, 0, nil)
}

// ListingInRuns is Listing for a directory that may take long. Every so often it
// proves the names that it has gathered and gives them to emit. It returns the rest.
func (r *Reader) ListingInRuns(ctx context.Context, path string, dir item.Entry, every time.Duration, emit func(item.Listing) error) (item.Listing, error) {
	if p := r.pinned.pins[path]; p.listed && p.entry == dir {
		return p.names, nil
	}
	l := &lister{call: call{Reader: r, ctx: ctx}, path: path, dir: dir, every: every, emit: emit, emitted: time.Now()}
	if err := l.run(item.ListingOf(path, 0), l.attempt); err != nil {
		return nil, err
	}
	return l.gathered(), nil
}

func (l *lister) gathered() item.Listing { return slices.DeleteFunc(l.names.Listing(), isClockProbe) }

// A lister is one call of Listing.
type lister struct {
	call
	path string
	dir  item.Entry

	every   time.Duration
	emit    func(item.Listing) error
	emitted time.Time

	names    item.Dirents
	complete bool
	// turnPage, if set, is called after each page of names.
	turnPage func()
}

func (l *lister) attempt() error {
	table, err := l.mounts.current()
	if err != nil {
		return err
	}
	m := table.covering(l.path)
	if isPlaceholder(l.path, l.dir) && !l.serves(m) {
		if l.names = l.waysOn(table, l.path); len(l.names) == 0 && l.path != "/" {
			return notServed(l.path, m)
		}
		return nil
	}
	if !l.dir.IsDir() {
		return refuse(unix.ENOTDIR, "%q is not a directory", l.path)
	}

	h, err := l.open(l.path, l.dir)
	if err != nil {
		return err
	}
	defer h.release()
	if !l.old(h.mount, l.dir.Ctime) {
		return changedNames(l.path)
	}
	readErr := l.read(h)
	st, err := l.fresh(h)
	switch {
	case err != nil && (l.complete || !l.delivered):
		return err
	case err != nil:
		return readErr
	}
	if err := l.unchanged(h, st); err != nil {
		return err
	}
	if isDenial(readErr) {
		return denied(l.path)
	}
	return readErr
}

// unchanged returns a refusal unless st shows that the directory has the snapshot's names.
func (l *lister) unchanged(h *handle, st stat) error {
	switch {
	case l.removed(h.mount, st):
		return changed(l.path)
	case (!l.old(h.mount, st.Ctime) || l.pinned.outdated(h, st)) && !h.mount.automounter():
		return changedNames(l.path)
	}
	return nil
}

// flush emits the names so far, if it is time to and they can be proved just now.
func (l *lister) flush(h *handle) error {
	if l.emit == nil || l.complete || time.Since(l.emitted) < l.every {
		return nil
	}
	if st, err := l.fresh(h); err == nil {
		if err := l.unchanged(h, st); err != nil {
			return err
		}
		if err := l.emit(l.gathered()); err != nil {
			return hopeless{err}
		}
		l.names, l.emitted = nil, time.Now()
	}
	return nil
}

// read lists h, unless an earlier attempt has.
func (l *lister) read(h *handle) error {
	if l.complete {
		return nil
	}
	if err := l.spend(); err != nil {
		return err
	}
	fd, err := unix.Open(h.procPath(), unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return l.failed("open", h, err)
	}
	defer unix.Close(fd)
	buf := direntBuffers.Get().(*[32 << 10]byte)
	defer direntBuffers.Put(buf)

	for unpaid := -namesPerOp; !l.complete; {
		n, err := unix.Getdents(fd, buf[:])
		switch {
		case err == nil:
		case !l.delivered:
			return l.failed("list", h, err)
		case !isGone(err) && l.backOff():
			continue // a position holds only for this descriptor
		default:
			return hopeless{l.failed("list", h, err)} // starting over would be a second fetch
		}
		l.delivered, l.complete = true, n == 0
		had := len(l.names)
		l.names = l.names.Append(buf[:n])
		for unpaid += len(l.names) - had; unpaid > 0; unpaid -= namesPerOp {
			if err := l.spend(); err != nil {
				return err
			}
		}
		if l.turnPage != nil && len(l.names) > 0 {
			l.turnPage()
		}
		if err := l.flush(h); err != nil {
			return err
		}
	}
	return nil
}
