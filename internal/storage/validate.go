package storage

import (
	"cmp"
	"errors"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/sys/timed"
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
	// A freed number is soon given to a new inode.
	if t := q.Listed.Type; q.Listed.Ino == h.seen.Ino && (t == unix.DT_UNKNOWN || uint32(t) == h.seen.Mode>>12) {
		h.mount.agreements.Add(1)
		return true, nil
	}
	if q.unsettled(q.dir) > 0 || h.mount.Forcible && !h.current {
		return false, errStaleName
	}
	if !h.mount.listsTrueInodes() {
		return false, nil
	}
	switch unchanged, err := q.dirUnchanged(); {
	case err != nil:
		return false, err
	case unchanged && q.retrying && h.mount.NameLife == 0:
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
	case st.IsDir() && m.class == local && !vouched && st.device != q.dir.seen.device:
		// The top of a Btrfs snapshot has the times of its source, so only its parent shows when it came.
		if q.altered(m, st) {
			return changed(q.Path)
		}
	case q.old(m, st.Ctime):
		return nil
	case st.IsFile():
		return changedFile(q.Path, st, st.Nlink > 1 && q.old(m, st.Mtime))
	case !st.IsDir(), !q.old(m, st.born), q.altered(m, st):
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

// altered reports whether a directory has changed in more than its names, which stamp both of
// its times: it has been renamed, or been given another mode, owner or time.
func (r *Reader) altered(m *mount, dir stat) bool {
	return !r.old(m, dir.Ctime) && (r.old(m, dir.Mtime) || dir.Ctime.Sec > dir.Mtime.Sec+1)
}

// dirInPlace fails unless the directory's descriptor, which a name has just been found by,
// still leads to the snapshot's directory. One stat serves all lookups that end meanwhile.
func (q *entryCall) dirInPlace() error {
	st, err := q.freshForAll(q.dir)
	if err != nil || q.asAtInstant(q.dir, st, q.Parent) || isWaypoint(q.dir.path, q.Parent) {
		return err
	}
	if m := q.dir.mount; q.old(m, st.Ctime) && st.Ctime != q.Parent.Ctime || q.altered(m, st) {
		return changed(q.dir.path)
	}
	return q.dirStillNamed()
}

// dirStillNamed fails unless the directory's name still leads to it. A server may keep a descriptor's number while it follows the path.
func (q *entryCall) dirStillNamed() error {
	if q.dir.path == q.dir.mount.point {
		return nil
	}
	above := path.Dir(q.dir.path)
	parent, err := q.open(above, waypoint(above))
	if err != nil {
		return err
	}
	defer parent.release()
	now, err := q.lookup(parent, q.dir.path, revalidate)
	if err != nil {
		return err
	}
	defer now.release()
	if !now.is(q.Parent) {
		return changed(q.dir.path)
	}
	return nil
}

// validatePin returns the directory that was pinned, if h is still that one.
func (q *entryCall) validatePin(h *handle, dir item.Entry) (item.Entry, error) {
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
	return err == nil && q.asAtInstant(q.dir, st, q.Parent), err
}

// asAtInstant reports whether dir, now as st says, has the names that it had when its entry was e.
// An old stamp is not enough where a directory that takes another's place takes its number too.
func (r *Reader) asAtInstant(dir *handle, st stat, e item.Entry) bool {
	return r.pinning || r.old(dir.mount, st.Ctime) && (st.Ctime == e.Ctime || isWaypoint(dir.path, e)) && !r.pinned.outdated(dir, st)
}

// validateMiss returns the refusal for a lookup that failed with errno, if the
// directory shows that it would have failed at the snapshot's instant too.
func (q *entryCall) validateMiss(errno unix.Errno) error {
	if !q.serves(q.dir.mount) && (errno != unix.ENOENT || len(q.waysOn(q.table, q.dir.path)) == 0) {
		return notServed(q.Path, q.dir.mount)
	}
	st, err := q.fresh(q.dir)
	if err != nil {
		q.absences = 0
		return err
	}
	// Only served storage has a history: an automounter's changes with each mount.
	unchanged := q.asAtInstant(q.dir, st, q.Parent) || q.dir.mount.automounter() || !q.serves(q.dir.mount)
	switch {
	case errno == unix.ENAMETOOLONG:
		return refuse(errno, "the last name in %q is too long for storage", q.Path)
	case isDenial(errno) && unchanged:
		return q.denial(q.Path, q.dir, q.Parent, unix.X_OK)
	case isDenial(errno):
		return changedAround(q.Path)
	case errno != unix.ENOENT:
		return noEntry{errno}
	case q.dir.mount.automounter() && (!isProbed(path.Base(q.Path)) || q.pinned.pins[q.Path].entry.IsDir()):
		return hopeless{errors.New("the automounter has no such name, or has failed to mount it")}
	case q.Listed != nil && unchanged && q.dir.mount.Forcible:
		return q.listedButMissing()
	case q.Listed != nil && (unchanged || q.unsettled(q.dir) > 0):
		return errStaleName
	case q.Listed != nil:
		q.config.Removals.NoteRemoved(q.Path)
		return changed(q.Path)
	case unchanged, q.Unlisted && q.Twin == "":
		return missing(q.Path)
	case q.Twin != "":
		return cmp.Or(q.tellFromTwin(stat{}), changedAround(q.Path))
	}
	return changedAround(q.Path)
}

// resumeAbsence counts the planner's lookup, if that did not find a name which is listed.
func (q *entryCall) resumeAbsence() error {
	if p, ok := q.pinned.find(q.Path, q.dir.mount); !ok || !p.missing() || !q.dir.mount.Forcible || q.retrying {
		return nil
	}
	q.absences, q.retrying = 1, true
	return timed.Sleep(q.ctx, time.Until(q.config.Instant.Add(q.patience)))
}

// listedButMissing is the error for a name that storage lists in an unchanged directory, and cannot
// find. A lookup that was not forced may have been answered by the client, and any one in an outage.
func (q *entryCall) listedButMissing() error {
	switch {
	case q.absences == 0:
		return errStaleName
	case q.pinning:
		return missing(q.Path) // which is pinned, and the root will judge it
	case q.absences == 1:
		q.giveUp = time.Time{}
		return cmp.Or(timed.Sleep(q.ctx, q.patience), errStaleName)
	}
	return refuse(unix.EIO, "storage lists %q, but says that it does not exist; its directory may be damaged", q.Path)
}

// An automounter says ENOENT for a mount that has failed too, so its word validates no miss. But programs
// seek a few names in every directory above their own, and those are no names of mounts.
var (
	probedNames   = strings.Fields("HEAD __pycache__ conda-meta lib lib64 node_modules")
	probedEndings = strings.Fields(".cfg .ini .json .py .so .toml .txt .yaml .yml .zip")
)

func isProbed(name string) bool {
	return name[0] == '.' || slices.Contains(probedNames, name) || slices.Contains(probedEndings, path.Ext(name))
}
