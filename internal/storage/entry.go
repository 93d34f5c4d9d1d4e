package storage

import (
	"cmp"
	"context"
	"errors"
	"path"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/sys/timed"
)

// hugeDirectory is the st_size above which a directory is not listed just to
// answer a lookup: some 30,000 names on most file systems.
const hugeDirectory = 1 << 20

// worthWaitingFor is how many forced lookups of a directory, with its own, take no longer than a plain one and a stat.
const worthWaitingFor = 2

// An EntryRequest asks what a path was at the snapshot's instant.
type EntryRequest struct {
	// Path is absolute and clean, and no directory in it is a symlink.
	Path string
	// Parent is the snapshot's entry of Path's directory. It is zero for "/".
	Parent item.Entry
	// Listed is Path's row in Parent's listing, if there is one.
	Listed *item.Name
	// Unlisted says that there is a listing, with no such row. Twin may then be a name in it that differs only in case. Storage may take the two for one.
	Unlisted bool
	Twin     string
	// Known is what Path was in an earlier snapshot, or zero. If it is
	// Unchanged, no content or target is read, and the answer is not inline.
	Known item.Entry
	// Inline also reads a regular file of at most item.ChunkSize bytes.
	Inline bool
	// Again says that the job may have had this entry with its content, so that a passing denial must not leave it without.
	Again bool
	// Urgent spends an operation more if that spares the wait for other names of the directory.
	Urgent bool
	// GuessedDir says that Path is listed as a directory, and that no rank may ever name it. The volume
	// behind it may be down, so an operation more is spent on a lookup that holds up no other.
	GuessedDir bool
	// Permit, if set, is called before content or a link's target is read. If it
	// fails, so does the request.
	Permit func() error
}

// Entry answers req. An inline file's content is read into buf, or if that is nil into a buffer of its own size.
func (r *Reader) Entry(ctx context.Context, req EntryRequest, buf []byte) (item.Answer, error) {
	q := &entryCall{call: call{Reader: r, ctx: ctx}, EntryRequest: req, content: extent{buf: buf}, lent: buf != nil}
	ruledOut := false
	if dir, name := r.pinned.pins[path.Dir(req.Path)], path.Base(req.Path); dir.listed && IsHuge(dir.entry) && dir.entry == req.Parent {
		row, listed := dir.names.Find(name) // the caller does not look at the listing of a huge directory
		if ruledOut = dir.names.RulesOut(name); listed {
			q.Listed = &row
		} else {
			q.Unlisted, q.Twin = true, dir.names.InAnyCase(name)
		}
	}
	var e item.Entry
	err := q.run(item.EntryOf(req.Path), func() (err error) {
		e, err = q.attempt()
		q.retrying = true
		return err
	})
	if errors.Is(err, ErrUnvalidated) {
		r.forgetFile(req.Path)
	}
	if ruledOut && errors.Is(err, unix.ESTALE) { // it has been made since
		err = missing(req.Path)
	}
	a := item.Answer{Meta: e.Append(nil)}
	if e.Inline && err == nil {
		a.Body = q.content.buf[:e.Size]
	}
	return answer(a, err)
}

// An entryCall is one call of Entry.
type entryCall struct {
	call
	EntryRequest
	table mountTable
	dir   *handle // during an attempt; nil for "/"

	// retrying says that an attempt has failed, perhaps through the client's cache.
	retrying bool

	// What storage has delivered to earlier attempts.
	miss error
	// absences counts the forced lookups that have not found a listed name.
	absences int
	twin     stat   // before the name was looked up
	forced   stat   // the last forced stat
	ino      uint64 // whose content or target follows
	content  extent
	target   string
	// lent says that content's buffer is the caller's.
	lent bool
}

func (q *entryCall) attempt() (e item.Entry, err error) {
	if q.table, err = q.mounts.current(); err != nil {
		return e, err
	}
	if m := q.table.covering(q.Path); m.class != shared && m.class != local {
		if q.Path == m.point || len(q.waysOn(q.table, q.Path)) > 0 {
			return waypoint(q.Path), nil
		}
		return e, notServed(q.Path, m)
	}
	if q.Path != "/" {
		if !q.Parent.IsDir() {
			return e, refuse(unix.ENOTDIR, "%q is not a directory", path.Dir(q.Path))
		}
		if q.dir, err = q.open(path.Dir(q.Path), q.Parent); err != nil {
			return e, err
		}
		defer q.dir.release()
		switch p, ok := q.pinned.find(q.Path, q.dir.mount); {
		case ok && p.entry.IsSymlink():
			q.target = p.entry.Target
			return q.withTarget(p.entry, q.dir.mount), nil
		case ok && p.entry.Inline:
			q.makeRoom(len(p.content))
			q.content.n, p.entry.Inline = copy(q.content.buf, p.content), q.Inline
			return p.entry, nil
		case ok && p.missing() && q.Listed == nil:
			return e, missing(q.Path)
		}
	}

	h, err := q.find()
	if miss, ok := errors.AsType[noEntry](err); ok {
		if err = q.validateMiss(miss.errno); item.IsRefusal(err) && !errors.Is(err, unix.ESTALE) {
			q.way = q.wayTo(q.dir.mount, q.dir.path)
		}
		return e, err
	}
	if err != nil {
		return e, err
	}
	defer h.release()
	switch {
	case h.automounted():
		return waypoint(q.Path), nil
	case !q.serves(h.mount):
		return q.passThrough(h)
	}
	if e, err = q.validate(h); q.Twin != "" && item.IsRefusal(err) && errors.Is(err, unix.ESTALE) {
		return e, cmp.Or(q.tellFromTwin(h.seen), err)
	}
	return e, err
}

// tellFromTwin returns the refusal of a missing name if the twin has stayed in its place, and is not what the name
// has just led to, which is zero for nothing. Case then matters here, and the listing has ruled the name out.
func (q *entryCall) tellFromTwin(found stat) error {
	twin, err := q.lookup(q.dir, path.Join(path.Dir(q.Path), q.Twin), revalidate)
	if _, gone := errors.AsType[noEntry](err); gone {
		return nil
	} else if err != nil {
		return err
	}
	defer twin.release()
	st, err := q.fresh(twin)
	stayed := q.old(twin.mount, st.Ctime) || st.IsDir() && !q.altered(twin.mount, st) ||
		found.Mode == 0 && Same(q.twin.Entry, st.Entry) // it was there all through the lookup that failed
	if err == nil && stayed && st.Ino != found.Ino && st.Ctime != found.Ctime { // a server may number each spelling anew
		return missing(q.Path)
	}
	return err
}

// noteTwin looks at the twin, if there is one. A failure only leaves less to validate a miss by.
func (q *entryCall) noteTwin() {
	if q.Twin == "" {
		return
	}
	if twin, err := q.lookup(q.dir, path.Join(path.Dir(q.Path), q.Twin), revalidate); err == nil {
		q.twin = twin.seen
		twin.release()
	}
}

// find looks the name up. With no listing to check the result against, it first
// lets the client forget what it knew before the snapshot's instant.
func (q *entryCall) find() (*handle, error) {
	if q.miss != nil {
		return nil, cmp.Or(q.stillHolds(), q.miss)
	}
	if q.Listed == nil && q.dir != nil {
		if wait := q.unsettled(q.dir); wait > 0 {
			if err := timed.Sleep(q.ctx, wait); err != nil {
				return nil, err
			}
		}
		q.noteTwin()
		if err := q.prepayValidation(q.dir); err != nil {
			return nil, err
		}
	}
	if q.Listed != nil && q.dir != nil {
		if err := q.resumeAbsence(); err != nil {
			return nil, err
		}
	}
	// A forced lookup holds up all others in its directory, so it is left out where the listing
	// checks the name, and a stat will follow the read anyway or is quicker than the wait.
	var how lookupFlags
	switch {
	case q.Listed == nil || q.retrying:
		how = revalidate
	case q.Inline && q.Known.Mode == 0 && q.Listed.Type != unix.DT_DIR:
	case q.dir == nil:
	case q.GuessedDir:
		q.dir.guessing.RLock()
		defer q.dir.guessing.RUnlock()
	default:
		defer q.dir.forcers.Add(-1)
		if q.dir.forcers.Add(1) <= worthWaitingFor || !q.Urgent || !q.dir.mount.Forcible || q.Listed.Type == unix.DT_DIR {
			how = revalidate | unlessBlocked
		}
	}
	h, err := q.lookup(q.dir, q.Path, how)
	if err == nil && h.automounted() && (q.pinning || q.pinned.pins[q.Path].entry.IsDir()) {
		h.release()
		h, err = q.lookup(q.dir, q.Path, asDirectory)
	}
	if q.Listed == nil && errors.Is(err, noEntry{unix.ENOENT}) {
		q.miss, q.delivered = err, true
	} else if how&revalidate != 0 && errors.Is(err, noEntry{unix.ENOENT}) {
		q.absences++
	} else if errno, ok := errors.AsType[unix.Errno](err); ok && q.Listed == nil && q.table[q.Path] == nil { // a mount point is never a miss
		q.noteFailedFetch(errno)
	}
	return h, err
}

// passThrough describes h, which only this machine has. Its directories and
// symlinks may be the way to shared storage. Nothing else is served.
func (q *entryCall) passThrough(h *handle) (e item.Entry, err error) {
	e = waypoint(q.Path)
	switch {
	case h.seen.IsDir():
		return e, nil
	case h.seen.IsSymlink():
		e.Mode, e.ByName = unix.S_IFLNK|0o777, false
		// Each machine has its own, which may be newer than the job and yet say what the planner's did.
		err = q.readLink(h)
		if err == nil && !q.old(h.mount, h.seen.Ctime) && q.target != q.pinned.pins[q.Path].entry.Target {
			err = changed(q.Path)
		}
		return q.withTarget(e, h.mount), err
	}
	return e, notServed(q.Path, h.mount)
}

// validate reads what the entry needs of h, and then shows that it is the snapshot's.
func (q *entryCall) validate(h *handle) (item.Entry, error) {
	if p, ok := q.pinned.find(q.Path, h.mount); ok && p.entry.IsDir() {
		return q.validatePin(h, p.entry)
	}
	vouched, err := q.checkListing(h)
	if err != nil {
		return item.Entry{}, err
	}
	inline, err := q.read(h)
	if err != nil {
		return item.Entry{}, err
	}
	if err := q.admit(h, vouched); err != nil {
		return item.Entry{}, err
	}
	if !vouched && h.mount.goesByPaths() {
		if err := q.dirInPlace(); err != nil {
			return item.Entry{}, err
		}
	}

	e := h.seen.Entry
	if e.Granted, err = q.granted(h, e); err != nil {
		return e, err
	}
	if e, err = q.withhold(h, e, q.usedRights(e, inline)); err != nil {
		return e, err
	}
	q.way = q.wayTo(h.mount, q.Path)
	switch {
	// A changed directory may have been open at the instant, and ranks would pass over a closed one in silence.
	case e.IsDir() && !q.old(h.mount, e.Ctime) && !q.user.may(e, unix.X_OK):
		return e, changed(q.Path)
	case e.IsDir() && !q.old(h.mount, e.Ctime) && !q.user.may(e, unix.R_OK):
		e.ByName, e.Granted, e.Withheld = true, unix.R_OK|unix.X_OK, 0 // so a listing is asked for, and refused as changed
	case e.IsDir():
		e.ByName = e.Size > hugeDirectory || !q.user.may(e, unix.R_OK)
	case e.IsSymlink():
		e = q.withTarget(e, h.mount)
	case inline && e.Size <= item.ChunkSize:
		e.Inline = true
		return e, q.content.check(int(e.Size))
	}
	if e.IsDir() || e.Chunks() > 0 && !Unchanged(q.Known, e) {
		q.handles.keep(h).release()
	}
	return e, nil
}

// usedRights returns the rights to a file that no ACL can be withholding. One that was withheld any is not Lasting, and so not Known.
func (q *entryCall) usedRights(e item.Entry, inline bool) uint32 {
	switch {
	case e.IsFile() && Unchanged(q.Known, e):
		return unix.R_OK | unix.X_OK
	case inline && e.Size > 0:
		return unix.R_OK
	}
	return 0
}

// read gets the content or target that the entry needs of h, and then attributes
// that storage gave afterwards. It reports whether the content is inline.
func (q *entryCall) read(h *handle) (inline bool, err error) {
	if q.ino != h.seen.Ino {
		q.ino, q.content, q.target = h.seen.Ino, extent{buf: q.content.buf}, ""
	}
	// Lustre answers an unforced stat with a lazy size, which can stay wrong for good.
	if !h.current && q.forced.Mode != 0 && h.is(q.forced.Entry) {
		h.seen = q.forced
	}
	if Unchanged(q.Known, h.seen.Entry) {
		if err := q.refresh(h); err != nil {
			return false, err
		}
		if Unchanged(q.Known, h.seen.Entry) {
			q.target = q.Known.Target
			return false, nil
		}
	}
	// An empty file is what a truncation in progress looks like, so it gets a second look.
	if h.seen.IsSymlink() || h.seen.IsFile() && h.seen.Size == 0 {
		h.current = false
	}
	if q.mayBeInUse(h) {
		if err := q.awaitWriters(h); err != nil {
			return false, err
		}
	}
	if inline, err = q.readContent(h); err != nil {
		return false, err
	}
	if err := q.readLink(h); err != nil {
		return false, err
	}
	if err := q.refresh(h); err != nil {
		return false, err
	}
	if err := q.awaitTruncation(h); err != nil {
		return false, err
	}
	return inline, q.checkEmpty(h)
}

// checkEmpty refuses a file whose size is 0, and which has not changed, but gives bytes.
func (q *entryCall) checkEmpty(h *handle) error {
	if st := h.seen; !h.mount.fuse() || !st.IsFile() || st.Size > 0 || !q.old(h.mount, st.Ctime) {
		return nil
	}
	if some, err := q.hasContent(h); !some {
		return err
	}
	switch st, err := q.fresh(h); {
	case err != nil:
		return err
	case !Same(st.Entry, h.seen.Entry):
		return changed(q.Path)
	}
	return refuse(unix.EIO, "storage gives %q a size of 0, though it has content; use this path without the cache", q.Path)
}

var errResizing = errors.New("its size is changing")

// refresh makes h's attributes current. A truncation in progress shows its new size
// before its new change time, so a size that is a surprise needs a second forced stat.
func (q *entryCall) refresh(h *handle) error {
	if h.current {
		return nil
	}
	st, err := q.settled(h)
	if err != nil {
		return err
	}
	q.forced = st
	if st.IsFile() && st.Ctime == h.seen.Ctime && st.Size != h.seen.Size {
		return errResizing
	}
	h.seen, h.current = st, true
	return nil
}

// readContent reads h if it is to be inline, and reports whether it is.
func (q *entryCall) readContent(h *handle) (bool, error) {
	if st := h.seen; !q.Inline || !st.IsFile() || st.Size > item.ChunkSize || !q.old(h.mount, st.Ctime) {
		return false, nil
	}
	if err := q.permitted(); err != nil {
		return false, err
	}
	h.current = false
	q.makeRoom(int(h.seen.Size))
	err := q.fill(h, &q.content, int(h.seen.Size))
	if !isDenial(err) {
		return true, err
	}
	if !q.Again {
		return false, nil // it has attributes all the same, and a read of its chunk judges the denial
	}
	if err := q.refresh(h); err != nil {
		return false, err
	}
	if err := q.denial(q.Path, h, h.seen.Entry, unix.R_OK); !item.IsRefusal(err) {
		return false, err
	}
	return false, nil
}

// makeRoom sees that a buffer of the call's own holds so many bytes.
func (q *entryCall) makeRoom(size int) {
	if had := q.content.buf; !q.lent && len(had) < wholePages(size) {
		q.content.buf = aligned(wholePages(size))
		copy(q.content.buf, had)
	}
}

// readLink reads the target of h, if it is a symlink.
func (q *entryCall) readLink(h *handle) error {
	if !h.seen.IsSymlink() {
		return nil
	}
	if err := q.stillHolds(); err != nil || q.target != "" {
		return err
	}
	if err := q.permitted(); err != nil {
		return err
	}
	if err := q.spend(); err != nil {
		return err
	}
	var buf [unix.PathMax]byte
	n, err := unix.Readlinkat(h.fd, "", buf[:])
	if err != nil {
		q.noteFailedFetch(err)
		return q.failed("read the link", h, err)
	}
	q.target, q.delivered = string(buf[:n]), true
	return nil
}

func (q *entryCall) permitted() error {
	if q.Permit == nil {
		return nil
	}
	if err := q.Permit(); err != nil {
		return hopeless{err}
	}
	return nil
}

func (q *entryCall) withTarget(e item.Entry, m *mount) item.Entry {
	e.Target, e.Size = q.target, int64(len(q.target))
	e.Shared = q.leadsToStorage(q.table, m, q.target)
	return e
}
