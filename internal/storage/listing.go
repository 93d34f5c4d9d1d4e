package storage

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/sys/timed"
)

// namesPerOp is how many names count as one storage operation.
const namesPerOp = 128

// ManyNames is how many make a directory huge whatever its st_size, which some storage does not keep.
const ManyNames = 1 << 17

// slowNames is how many do if they are slow in coming. Fewer have been held up by an outage, and not by their number.
const slowNames = 4096

var errManyNames = errors.New("it has too many names")

var direntBuffers = sync.Pool{New: func() any { return new([32 << 10]byte) }}

// Listing returns the names in dir, the snapshot's entry for path.
// A refusal is an *item.Refusal.
func (r *Reader) Listing(ctx context.Context, path string, dir item.Entry) (item.Listing, error) {
	return r.ListingFor(ctx, path, dir, nil)
}

// Runs asks for a listing in parts.
type Runs struct {
	// Emit is given the names that have been gathered and validated, Every so often, and
	// a bookmark before which there are no others.
	Emit  func(item.Dirents, Bookmark) error
	Every time.Duration
	// From, if set, lets the listing leave out the names before it.
	From Bookmark
	// OnlyIfMany puts runs off until there are ManyNames, or slowNames have taken twice Every.
	OnlyIfMany bool
	// Wanted is as for ListingFor.
	Wanted []string
	// Known, if set, reports whether an earlier snapshot validated just these names, with the stamps that
	// the directory still had after this one's instant. They then need no stat. It is given only whole listings.
	Known func(item.Dirents) bool
}

// A Bookmark is a place in a directory. An offset need not mean the same to another
// client, so it counts only if it leads to the same name.
type Bookmark struct {
	Offset int64
	Name   string
}

// ListingInRuns is Listing for a directory that may take long. It returns the names
// that it has not emitted. All come in storage's own order.
func (r *Reader) ListingInRuns(ctx context.Context, path string, dir item.Entry, runs Runs) (item.Dirents, error) {
	return r.list(ctx, &lister{path: path, dir: dir, Runs: runs, wanted: runs.Wanted})
}

func (r *Reader) list(ctx context.Context, l *lister) (item.Dirents, error) {
	if p := r.pinned.pins[l.path]; p.listed && p.entry == l.dir {
		return item.Dirents(slices.Clone(p.names)), nil
	}
	l.call, l.emitted = call{Reader: r, ctx: ctx}, time.Now()
	if err := l.run(item.ListingOf(l.path, 0), l.attempt); err != nil {
		return nil, err
	}
	return l.gathered(), nil
}

func (l *lister) gathered() item.Dirents { return slices.DeleteFunc(l.names, isClockProbe) }

// IsHuge reports whether a directory may take storage too long to list in one piece.
func IsHuge(dir item.Entry) bool { return dir.Size > hugeDirectory }

// A lister is one call of Listing.
type lister struct {
	call
	path string
	dir  item.Entry

	Runs
	emitted time.Time
	reached Bookmark

	names    item.Dirents
	complete bool
	// repeats is how often the page at hand has been asked for again, and mostRepeats the most that any has.
	repeats, mostRepeats int
	// turnPage, if set, is called after each page of names.
	turnPage func(*handle)
	// wanted is ListingFor's, until it has been seen to.
	wanted []string
}

func (l *lister) attempt() error {
	table, err := l.mounts.current()
	if err != nil {
		return err
	}
	m := table.covering(l.path)
	if isWaypoint(l.path, l.dir) && !l.serves(m) {
		if l.names = l.waysOn(table, l.path); m.class == unprovable || len(l.names) == 0 && l.path != "/" {
			return notServed(l.path, m)
		}
		links, err := table.linksToStorage(l.path)
		l.names = append(l.names, links...)
		return err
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
	l.expect(h)
	readErr := l.read(h)
	if readErr == nil && l.Known != nil && l.From.Offset == 0 && l.Known(l.names) {
		l.way = l.wayTo(h.mount, l.path)
		return nil
	}
	st, err := l.fresh(h)
	switch {
	case err != nil && (l.complete || !l.delivered || isGone(err)):
		return err
	case err != nil:
		return readErr
	}
	if err := l.unchanged(h, st); err != nil {
		return err
	}
	l.way = l.wayTo(h.mount, l.path)
	if isDenial(readErr) {
		return l.denial(l.path, h, st.Entry, unix.R_OK)
	}
	return readErr
}

// unchanged returns a refusal unless st shows that the directory has the snapshot's names.
func (l *lister) unchanged(h *handle, st stat) error {
	switch {
	case l.removed(h.mount, st):
		return changed(l.path)
	case !l.asAtInstant(h, st, l.dir) && !h.mount.automounter():
		return changedNames(l.path)
	}
	return nil
}

// flush emits the names so far, if it is time to and they can be validated just now.
func (l *lister) flush(h *handle) error {
	isSlow := l.Every > 0 && len(l.names) >= slowNames && time.Since(l.emitted) >= 2*l.Every
	if l.OnlyIfMany && (len(l.names) >= ManyNames || isSlow) {
		l.OnlyIfMany, l.emitted = false, time.Time{}
	}
	if l.Emit == nil || l.OnlyIfMany || l.complete || time.Since(l.emitted) < l.Every {
		return nil
	}
	if st, err := l.fresh(h); isGone(err) {
		return err
	} else if err == nil {
		way := l.wayTo(h.mount, l.path)
		if err := cmp.Or(l.unchanged(h, st), l.checkWay(way), l.undoubted(way, l.began)); err != nil {
			return err
		}
		if err := l.Emit(l.gathered(), l.reached); err != nil {
			return hopeless{err}
		}
		l.names, l.emitted, l.Known = nil, time.Now(), nil
	}
	return nil
}

// resume moves fd to l.From, if that holds for this client, and else leaves it at the start.
func (l *lister) resume(fd int, buf []byte) error {
	if l.From.Offset == 0 {
		return nil
	}
	var offset int64
	if _, err := unix.Seek(fd, l.From.Offset, io.SeekStart); err == nil {
		n, _ := unix.Getdents(fd, buf)
		if next := item.Dirents(nil).Append(buf[:max(n, 0)]); len(next) > 0 && next[0].Name == l.From.Name {
			offset = l.From.Offset
		}
	}
	_, err := unix.Seek(fd, offset, io.SeekStart)
	return err
}

// leaveToRetryPage is leaveToRetry for a page after the first. A listing has been fetched as often
// as its most repeated page, so the leave that one page has had holds for each of the others too.
func (l *lister) leaveToRetryPage() error {
	if !l.unanswered {
		return nil
	}
	if l.repeats++; l.repeats > l.mostRepeats {
		l.mostRepeats = l.repeats
		return l.leaveToRetry()
	}
	l.unanswered = false
	if l.repeats == 1 {
		return timed.Sleep(l.ctx, l.patience/10)
	}
	return timed.Sleep(l.ctx, l.patience) // so that a short outage is over
}

// pageCame gives the next page that fails a patience of its own.
func (l *lister) pageCame() { l.repeats, l.backoff, l.paused, l.giveUp = 0, 0, 0, time.Time{} }

// read lists h, unless an earlier attempt has.
func (l *lister) read(h *handle) error {
	if err := l.stillHolds(); err != nil || l.complete {
		return err
	}
	if err := cmp.Or(l.prepayValidation(h), l.spend()); err != nil {
		return err
	}
	fd, err := unix.Open(h.procPath(), unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return l.failed("open", h, err)
	}
	defer unix.Close(fd)
	if h.mount.class == shared {
		// A client keeps names for as long as the directory's times are the same, and two changes can share a stamp.
		_ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED)
	}
	buf := direntBuffers.Get().(*[32 << 10]byte)
	defer direntBuffers.Put(buf)

	if err := l.resume(fd, buf[:]); err != nil {
		return l.failed("list", h, err)
	}
	for unpaid := -namesPerOp; !l.complete; {
		offset, _ := unix.Seek(fd, 0, io.SeekCurrent) // a wrong one leads to another name
		n, err := unix.Getdents(fd, buf[:])
		if err != nil {
			l.noteFailedFetch(err)
		}
		switch {
		case err == nil:
			l.pageCame()
		case !l.delivered:
			return l.failed("list", h, err)
		case !isGone(err) && l.backOff(err) && l.leaveToRetryPage() == nil:
			continue // a position holds only for this descriptor
		default:
			return hopeless{l.failed("list", h, err)} // starting over would be a second fetch
		}
		l.delivered, l.complete = true, n == 0
		had := len(l.names)
		if l.names = l.names.Append(buf[:n]); len(l.names) > had {
			l.reached = Bookmark{offset, l.names[had].Name}
		}
		for unpaid += len(l.names) - had; unpaid > 0; unpaid -= namesPerOp {
			if err := l.spend(); err != nil {
				return err
			}
		}
		if l.turnPage != nil && len(l.names) > 0 {
			l.turnPage(h)
		}
		if err := l.flush(h); err != nil {
			return err
		}
	}
	return nil
}
