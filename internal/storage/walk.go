package storage

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

var (
	errMountsMoved = errors.New("the mounts changed during the lookup")
	errStaleName   = errors.New("the client's memory of the name disagrees with the snapshot")
	errRemembered  = errors.New("the walk has gone by names that the client may only remember")
	errOtherInode  = errors.New("it is not the inode that the snapshot has, though nothing shows a change")
)

// A noEntry is storage's word that a lookup leads nowhere. It validates nothing yet.
type noEntry struct{ errno unix.Errno }

func (n noEntry) Error() string { return "lookup: " + n.errno.Error() }

// lookupFlags are the options of a lookup.
type lookupFlags uint8

const (
	asDirectory   lookupFlags = 1 << iota // the name must be a directory, and an automount is set off
	revalidate                            // a client that can be made to asks storage, whatever it remembers
	unlessBlocked                         // but not if that would wait for the lookup of a guess
)

// lookup opens name, which is in dir, or is "/" if dir is nil. It follows no
// symlink. The handle's attributes may come from the client's cache.
func (c *call) lookup(dir *handle, name string, how lookupFlags) (*handle, error) {
	if c.config.Removals.Removed(name) {
		return nil, changed(name)
	}
	at, flags := unix.AT_FDCWD, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC
	if dir != nil {
		at = dir.fd
	}
	if how&asDirectory != 0 {
		flags |= unix.O_DIRECTORY
	}
	if err := c.spend(); err != nil {
		return nil, err
	}
	forced, err := c.force(dir, path.Base(name), how)
	if err != nil {
		return nil, c.lookupFailed(dir, name, err)
	}
	uncached := dir != nil && dir.wasUncached(path.Base(name))
	fd, err := c.mounts.openBeneath(at, path.Base(name), name, flags)
	if err != nil {
		return nil, c.lookupFailed(dir, name, err)
	}
	h := &handle{fd: fd, dataFD: -1, path: name}
	h.refs.Store(1)
	if err := c.identify(h, dir); err != nil {
		h.release()
		return nil, err
	}
	// A server may leave the change time out of what it sends unasked.
	h.current = (forced || uncached) && h.mount == dir.mount && h.seen.Ctime != (item.Timestamp{})
	return h, nil
}

// force makes a forceLookup if how asks for one, and times it as a fresh stat is. The kernel lets one at a time into a
// directory, and the wait for that turn says nothing of how busy storage is.
func (c *call) force(dir *handle, name string, how lookupFlags) (forced bool, _ error) {
	if how&revalidate == 0 || dir == nil || !dir.mount.Forcible {
		return false, nil
	}
	dir.forcing.Lock()
	defer dir.forcing.Unlock()
	if how&unlessBlocked != 0 {
		if !dir.guessing.TryLock() {
			return false, nil
		}
		defer dir.guessing.Unlock()
	}
	if c.config.Timed != nil {
		defer func(began time.Time) { c.config.Timed(dir.mount.point, time.Since(began)) }(time.Now())
	}
	return true, forceLookup(dir.fd, name)
}

func (c *call) lookupFailed(dir *handle, name string, err error) error {
	table, tableErr := c.mounts.current()
	switch m := table[name]; {
	case tableErr != nil:
		return tableErr
	case m != nil && m.lost:
		return unmounted(m)
	case m != nil:
		return &opError{"enter the mount at", name, err}
	}
	for point, m := range table {
		if m.lost && m.class == shared && !m.automatic && strings.HasPrefix(point, name+"/") && !c.serves(dir.mount) {
			return unmounted(m) // this machine lacks even the way to it
		}
	}
	errno, _ := err.(unix.Errno) //nolint:errorlint // straight from the system call
	if isDenial(errno) || errno == unix.ENOENT || errno == unix.ENOTDIR || errno == unix.ENAMETOOLONG {
		return noEntry{errno}
	}
	return c.failed("look in", dir, err)
}

func unmounted(m *mount) error {
	if m.late {
		return fmt.Errorf("the %s file system at %q was not mounted when and where the job was planned", m.fsType, m.point)
	}
	return fmt.Errorf("the job's %s storage at %q is not mounted", m.fsType, m.point)
}

// identify finds the mount and the attributes of h, which was just opened in dir.
func (c *call) identify(h, dir *handle) error {
	table, err := c.mounts.current()
	if err != nil {
		return err
	}
	expected := table[h.path]
	if h.mount = expected; expected == nil || expected.lost && dir != nil {
		h.mount = dir.mount
	}
	if h.mount.class == own {
		return errMountsMoved
	}
	sync := unix.AT_STATX_DONT_SYNC
	if h.mount == expected { // no lookup has told the client about the top of a mount
		sync = unix.AT_STATX_FORCE_SYNC
	}
	if h.seen, err = statx(h.fd, h.mount, sync); err != nil {
		return c.failed("stat", h, err)
	}
	if expected != nil && expected.lost && !h.automounted() && (expected.late || !h.seen.IsSymlink()) {
		return unmounted(expected)
	}
	if h.seen.mountID != 0 && h.mount.id != 0 && h.seen.mountID != h.mount.id {
		if dir == nil {
			return errMountsMoved
		}
		return c.failed("look in", dir, errMountsMoved)
	}
	return nil
}

// automounted reports whether h is a directory that an automounter looks after.
func (h *handle) automounted() bool {
	return h.seen.IsDir() && (h.seen.trigger || h.mount.automounter())
}

// unsettled returns for how much longer the client may remember a name in dir as
// it was before the directory's last change that is part of the snapshot.
func (r *Reader) unsettled(dir *handle) time.Duration {
	if dir.mount.NameLife == 0 {
		return 0
	}
	lastChange := r.stamped(dir.mount, dir.seen.Ctime)
	if lastChange.After(r.config.Instant) {
		lastChange = r.config.Instant
	}
	return time.Until(lastChange.Add(r.config.Skew + dir.mount.NameLife))
}

// open returns a handle of want, which is the snapshot's entry for name. Calls that
// find none kept take turns, so that a path is walked once.
func (c *call) open(name string, want item.Entry) (h *handle, err error) {
	if h = c.kept(name, want); h != nil {
		return h, nil
	}
	inTurn(&c.opening, name, func() {
		if h = c.kept(name, want); h == nil {
			if h, err = c.reach(name, want, false); errors.Is(err, errRemembered) {
				h, err = c.reach(name, want, true)
			}
		}
	})
	return h, err
}

// inTurn runs f once no other function is running under the same key.
func inTurn(g *singleflight.Group, key string, f func()) {
	for ran := false; !ran; {
		_, _, _ = g.Do(key, func() (any, error) {
			f()
			ran = true
			return nil, nil
		})
	}
}

// held is handleCache.get, but passes over a handle whose mount has been replaced. That mount may hang for good.
func (c *call) held(name string, dir bool) *handle {
	h := c.handles.get(name, dir)
	if h == nil {
		return nil
	}
	table, _ := c.mounts.current() // a lookup reports the error
	if m := table[h.mount.point]; m != nil && m != h.mount && !m.lost {
		h.release()
		return nil
	}
	return h
}

func (c *call) kept(name string, want item.Entry) *handle {
	h := c.held(name, want.IsDir())
	if h != nil && !h.is(want) {
		h.release()
		return nil
	}
	return h
}

// reach walks to want, and keeps its handle. An NFS lookup cannot be forced, so a walk
// that goes astray there is judged only if it was made afresh, with a stat of each directory.
func (c *call) reach(name string, want item.Entry, afresh bool) (*handle, error) {
	trail, err := c.walk(name, want, afresh)
	defer func() {
		for _, h := range trail {
			h.release()
		}
	}()
	if err != nil {
		return nil, err
	}
	h := trail[len(trail)-1]
	if !h.is(want) {
		if h.mount.listsAttributes && !afresh {
			return nil, errRemembered
		}
		return nil, c.explainLoss(name, want, trail[:len(trail)-1], errOtherInode)
	}
	if want.IsDir() && !h.current { // makes the client drop names that it cached before the last change
		if h.seen, err = c.fresh(h); err != nil {
			return nil, err
		}
	}
	return c.handles.keep(h), nil
}

// walk returns handles from name's nearest kept ancestor down to name, or as far
// as it got.
func (c *call) walk(name string, want item.Entry, afresh bool) (trail []*handle, err error) {
	var at *handle
	steps := []string{name}
	for dir := name; dir != "/"; {
		dir = path.Dir(dir)
		if at = c.held(dir, true); at != nil {
			trail = append(trail, at)
			break
		}
		steps = append(steps, dir)
	}
	for _, step := range slices.Backward(steps) {
		how := revalidate
		if want.IsDir() || step != name {
			how |= asDirectory
		}
		onNFS := at != nil && at.mount.listsAttributes
		if onNFS && afresh {
			if _, err := c.fresh(at); err != nil {
				return trail, err
			}
		}
		// Walks to all that lay below a removed directory meet at this step. Only the first asks storage.
		inTurn(&c.stepping, step, func() {
			at, err = c.lookup(at, step, how)
			if miss, ok := errors.AsType[noEntry](err); ok && onNFS && !afresh {
				err = errRemembered
			} else if ok {
				err = c.explainLoss(step, want, trail, miss)
				if miss.errno == unix.ENOENT && item.IsRefusal(err) {
					c.config.Removals.NoteRemoved(step)
				}
			}
		})
		if err != nil {
			return trail, err
		}
		trail = append(trail, at)
	}
	return trail, nil
}

// explainLoss decides why name is no longer want, or the way to it. That is a change only if
// a directory on the way, on want's own volume, shows one. Otherwise storage is
// absent or unwell.
func (c *call) explainLoss(name string, want item.Entry, trail []*handle, cause error) error {
	for _, dir := range slices.Backward(trail) {
		if dir.seen.Volume != want.Volume {
			continue
		}
		switch st, err := c.fresh(dir); {
		case err != nil:
			return err
		case c.unsettled(dir) > 0:
			return errStaleName
		case !c.old(dir.mount, st.Ctime), c.pinned.outdated(dir, st):
			return changed(name)
		}
	}
	return fmt.Errorf("%q is out of reach; is its storage mounted? (%s)", name, cause.Error())
}
