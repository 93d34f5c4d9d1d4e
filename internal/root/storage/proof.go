package storage

import "golang.org/x/sys/unix"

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
