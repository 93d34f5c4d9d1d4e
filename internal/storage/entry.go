package storage

import (
	"context"
	"errors"
	"path"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// hugeDirectory is the st_size above which a directory is not listed just to
// answer a lookup: some 30,000 names on most file systems.
const hugeDirectory = 1 << 20

// An EntryRequest asks what a path was at the snapshot's instant.
type EntryRequest struct {
	// Path is absolute and clean, and no directory in it is a symlink.
	Path string
	// Parent is the snapshot's entry of Path's directory. It is zero for "/".
	Parent item.Entry
	// Listed is Path's row in Parent's proved or pinned listing, if there is one.
	Listed *item.Name
	// Pin makes the directory, symlink or miss that is there now the snapshot's,
	// whenever it last changed. It never admits a changed file.
	Pin bool
	// Inline also reads a regular file of at most item.ChunkSize bytes.
	Inline bool
}

// Entry answers req. An inline file's content is read into buf.
func (r *Reader) Entry(ctx context.Context, req EntryRequest, buf []byte) (item.Answer, error) {
	q := &inquiry{call: call{Reader: r, ctx: ctx}, EntryRequest: req, content: extent{buf: buf}}
	var e item.Entry
	err := q.run(item.EntryOf(req.Path), func() (err error) {
		e, err = q.attempt()
		return err
	})
	a := item.Answer{Meta: e.Append(nil)}
	if e.Inline {
		a.Body = buf[:e.Size]
	}
	return answer(a, err)
}

// An inquiry is one call of Entry.
type inquiry struct {
	call
	EntryRequest
	table mountTable
	dir   *handle // during an attempt; nil for "/"

	// What storage has delivered to earlier attempts.
	miss       error
	content    extent
	contentIno uint64
}

func (q *inquiry) attempt() (e item.Entry, err error) {
	if q.table, err = q.mounts.current(); err != nil {
		return e, err
	}
	if m := q.table.covering(q.Path); m.class == own || m.class == pseudo {
		if q.Path == m.point || len(q.waysOn(q.table, q.Path)) > 0 {
			return placeholder(q.Path), nil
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
	}

	h, err := q.find()
	if miss, ok := errors.AsType[noEntry](err); ok {
		return e, q.proveMiss(miss.errno)
	}
	if err != nil {
		return e, err
	}
	defer h.release()
	switch {
	case h.automounted():
		return placeholder(q.Path), nil
	case !q.serves(h.mount):
		return q.passThrough(h)
	}
	return q.prove(h)
}

// find looks the name up. With no listing to check the result against, it first
// lets the client forget what it knew before the snapshot's instant.
func (q *inquiry) find() (*handle, error) {
	if q.miss != nil {
		return nil, q.miss
	}
	if q.Listed == nil && q.dir != nil {
		if wait := q.unsettled(q.dir); wait > 0 {
			if err := sleep(q.ctx, wait); err != nil {
				return nil, err
			}
		}
	}
	h, err := q.lookup(q.dir, q.Path, false)
	if q.Listed == nil && errors.Is(err, noEntry{unix.ENOENT}) {
		q.miss, q.delivered = err, true
	}
	return h, err
}

// proveMiss returns the refusal for a lookup that failed with errno, if the
// directory shows that it would have failed at the snapshot's instant too.
func (q *inquiry) proveMiss(errno unix.Errno) error {
	if !q.serves(q.dir.mount) && (errno != unix.ENOENT || len(q.waysOn(q.table, q.dir.path)) == 0) {
		return notServed(q.Path, q.dir.mount)
	}
	st, err := q.fresh(q.dir)
	if err != nil {
		return err
	}
	// Only served storage has a history: an automounter's changes with each mount.
	unchanged := q.old(st.Ctime) || q.dir.mount.automounter() || !q.serves(q.dir.mount)
	switch {
	case errno == unix.ENAMETOOLONG:
		return refuse(errno, "the last name in %q is too long for storage", q.Path)
	case isDenial(errno) && (unchanged || q.Pin):
		return denied(q.Path)
	case isDenial(errno):
		return changedAround(q.Path)
	case errno != unix.ENOENT:
		return noEntry{errno}
	case q.Listed != nil && (unchanged || q.unsettled(q.dir) > 0):
		return errStaleName
	case q.Listed != nil:
		return changed(q.Path)
	case unchanged || q.Pin && !q.removed(st):
		return refuse(errno, "%q does not exist", q.Path)
	}
	return changedAround(q.Path)
}

// passThrough describes h, which only this machine has. Its directories and
// symlinks may be the way to shared storage. Nothing else is served.
func (q *inquiry) passThrough(h *handle) (e item.Entry, err error) {
	e = placeholder(q.Path)
	switch {
	case h.seen.IsDir():
		return e, nil
	case h.seen.IsSymlink():
		e.Mode, e.ByName = unix.S_IFLNK|0o777, false
		return e, q.readLink(h, &e)
	}
	return e, notServed(q.Path, h.mount)
}

// prove reads what the entry needs of h, and then shows that it is the snapshot's.
func (q *inquiry) prove(h *handle) (item.Entry, error) {
	vouched, err := q.checkListing(h)
	if err != nil {
		return item.Entry{}, err
	}
	inline, err := q.readContent(h)
	if err != nil {
		return item.Entry{}, err
	}
	var link item.Entry
	if h.seen.IsSymlink() {
		if err := q.readLink(h, &link); err != nil {
			return item.Entry{}, err
		}
	}
	st, err := q.fresh(h)
	if err != nil {
		return item.Entry{}, err
	}
	h.seen = st
	if err := q.admit(h, vouched); err != nil {
		return item.Entry{}, err
	}

	e := st.Entry
	rights, err := q.hiddenRights(h, e)
	if err != nil {
		return e, err
	}
	e.Mode |= rights
	switch {
	case e.IsDir():
		e.ByName = e.Size > hugeDirectory || !q.user.may(e, unix.R_OK)
	case e.IsSymlink():
		e.Target, e.Size, e.Shared = link.Target, link.Size, link.Shared
	case inline && e.Size <= item.ChunkSize:
		e.Inline = true
		return e, q.content.check(int(e.Size))
	}
	if e.IsDir() || e.Chunks() > 0 {
		q.handles.keep(h).release()
	}
	return e, nil
}

// checkListing reports whether the directory's listing vouches that the name led
// to h. If it names another inode, either the client's memory of the name is
// stale, or the name has changed, or the listing's numbers mean nothing.
func (q *inquiry) checkListing(h *handle) (vouched bool, err error) {
	if q.dir == nil || h.mount != q.dir.mount {
		return true, nil // a mount point cannot be renamed or replaced
	}
	if q.Listed == nil || h.seen.device != q.dir.seen.device {
		return false, nil
	}
	if q.Listed.Ino == h.seen.Ino {
		h.mount.agreements.Add(1)
		return true, nil
	}
	if q.unsettled(q.dir) > 0 {
		return false, errStaleName
	}
	if !h.mount.listsTrueInodes() {
		return false, nil
	}
	switch unchanged, err := q.unchanged(q.dir); {
	case err != nil:
		return false, err
	case unchanged:
		return false, errStaleName
	case q.Pin && !h.seen.IsFile():
		return false, nil
	}
	return false, changed(q.Path)
}

// admit decides from h's fresh attributes whether it belongs to the snapshot.
func (q *inquiry) admit(h *handle, vouched bool) error {
	st := h.seen
	switch {
	case q.removed(st):
		return changed(q.Path)
	case q.old(st.Ctime), q.Pin && (st.IsDir() || st.IsSymlink()):
		return nil
	case !st.IsDir(), !q.old(st.born):
		return changed(q.Path)
	case vouched:
		return nil
	}
	// A directory whose names have changed is still the way to its old children.
	unchanged, err := q.unchanged(q.dir)
	if err == nil && !unchanged {
		return changedAround(q.Path)
	}
	return err
}

// readContent reads h if it is to be inline, and reports whether it is.
func (q *inquiry) readContent(h *handle) (bool, error) {
	if st := h.seen; !q.Inline || !st.IsFile() || st.Size > item.ChunkSize || !q.old(st.Ctime) {
		return false, nil
	}
	if q.contentIno != h.seen.Ino {
		q.content, q.contentIno = extent{buf: q.content.buf}, h.seen.Ino
	}
	err := q.fill(h, &q.content, int(h.seen.Size))
	if isDenial(err) {
		return false, nil
	}
	return true, err
}

// readLink fills in what e says of the target of h, a symlink.
func (q *inquiry) readLink(h *handle, e *item.Entry) error {
	if err := q.spend(); err != nil {
		return err
	}
	var buf [unix.PathMax]byte
	n, err := unix.Readlinkat(h.fd, "", buf[:])
	if err != nil {
		return q.failed("read the link", h, err)
	}
	e.Target, e.Size = string(buf[:n]), int64(n)
	e.Shared = q.leadsToStorage(q.table, h.mount, e.Target)
	return nil
}
