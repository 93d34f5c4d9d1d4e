package storage

import (
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// checkListing reports whether the directory's listing vouches that the name led
// to h. If it names another inode, either the client's memory of the name is
// stale, or the name has changed, or the listing's numbers mean nothing.
func (q *entryCall) checkListing(h *handle) (vouched bool, err error) {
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
	if q.unsettled(q.dir) > 0 || h.mount.forcible && !h.current {
		return false, errStaleName
	}
	if !h.mount.listsTrueInodes() {
		return false, nil
	}
	switch unchanged, err := q.dirUnchanged(); {
	case err != nil:
		return false, err
	case unchanged && q.retrying && h.mount.nameLife == 0:
		return false, nil // storage itself says both, as where its server has a mount
	case unchanged:
		return false, errStaleName
	}
	return false, changed(q.Path)
}

// admit decides from h's fresh attributes whether it belongs to the snapshot.
func (q *entryCall) admit(h *handle, vouched bool) error {
	st, m := h.seen, h.mount
	switch {
	case q.removed(m, st):
		return changed(q.Path)
	case q.old(m, st.Ctime):
		return nil
	case st.IsFile():
		return changedFile(q.Path, st, st.Nlink > 1 && q.old(m, st.Mtime))
	case !st.IsDir(), !q.old(m, st.born):
		return changed(q.Path)
	case vouched:
		return nil
	}
	// A directory whose names have changed is still the way to its old children.
	unchanged, err := q.dirUnchanged()
	if err == nil && !unchanged {
		return changedAround(q.Path)
	}
	return err
}

// provePin returns the directory that was pinned, if h is still that one.
func (q *entryCall) provePin(h *handle, dir item.Entry) (item.Entry, error) {
	if err := q.refresh(h); err != nil {
		return dir, err
	}
	if !h.is(dir) && q.unsettled(q.dir) > 0 {
		return dir, errStaleName
	}
	if !h.is(dir) || q.removed(h.mount, h.seen) || !q.old(h.mount, h.seen.born) {
		return dir, changed(q.Path)
	}
	q.handles.keep(h).release()
	return dir, nil
}

// dirUnchanged reports whether the directory is provably as the snapshot has it.
func (q *entryCall) dirUnchanged() (bool, error) {
	st, err := q.fresh(q.dir)
	return err == nil && q.old(q.dir.mount, st.Ctime) && !q.pinned.outdated(q.dir, st), err
}

// proveMiss returns the refusal for a lookup that failed with errno, if the
// directory shows that it would have failed at the snapshot's instant too.
func (q *entryCall) proveMiss(errno unix.Errno) error {
	if !q.serves(q.dir.mount) && (errno != unix.ENOENT || len(q.waysOn(q.table, q.dir.path)) == 0) {
		return notServed(q.Path, q.dir.mount)
	}
	unchanged, err := q.dirUnchanged()
	if err != nil {
		return err
	}
	// Only served storage has a history: an automounter's changes with each mount.
	unchanged = unchanged || q.dir.mount.automounter() || !q.serves(q.dir.mount)
	switch {
	case errno == unix.ENAMETOOLONG:
		return refuse(errno, "the last name in %q is too long for storage", q.Path)
	case isDenial(errno) && unchanged:
		return q.denial(q.Path, q.dir, q.Parent, unix.X_OK)
	case isDenial(errno):
		return changedAround(q.Path)
	case errno != unix.ENOENT:
		return noEntry{errno}
	case q.Listed != nil && (unchanged || q.unsettled(q.dir) > 0):
		return errStaleName
	case q.Listed != nil:
		q.config.Removals.NoteRemoved(q.Path)
		return changed(q.Path)
	case unchanged:
		return missing(q.Path)
	}
	return changedAround(q.Path)
}
