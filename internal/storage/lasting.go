package storage

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// mayHaveCopied reports whether the change time of e, which is on m, may be a copy. An export or an
// overlay hides the type of what it shows. But an image has no birth times, and gives a modification
// time, mostly in whole seconds, for both. Lustre stamps whole seconds by itself.
func (m *mount) mayHaveCopied(e item.Entry, hasBirth bool) bool {
	t := m.traits()
	return t.CopiedStamps ||
		t.UnstampedStores && e.IsFile() ||
		t.Overlay && !hasBirth && e.Ctime == e.Mtime ||
		!t.WholeSeconds && e.Ctime.Nsec == 0 && e.Ctime.Sec <= e.Mtime.Sec
}

// mayExportImage reports whether m, which holds fd, exports a file system that has free inodes but not one free block, as EROFS says of itself.
// Other images keep only whole seconds. It asks once.
func (m *mount) mayExportImage(fd int) bool {
	if !m.goesByPaths() && !m.listsAttributes {
		return false
	}
	if m.isFull.Load() == nil {
		var st unix.Statfs_t
		if err := unix.Fstatfs(fd, &st); err != nil && !errors.Is(err, errors.ErrUnsupported) {
			return true
		}
		m.isFull.CompareAndSwap(nil, new(st.Bfree == 0 && st.Ffree > 0))
	}
	return *m.isFull.Load()
}

// Settling is how long after a change a file is taken to be at rest. Only the first store to a
// mapped page is stamped, until the writer's kernel has written it back, which takes up to 35 s.
const Settling = 40 * time.Second

// Lasting reports whether what r has read of name, whose entry is e, holds in any
// later snapshot in which its entry is Unchanged. A pin does not: it was read before
// the instant, so a change in the same tick would not show. Nor does a file that was settling
// at the instant, which is the only time that is surely before it was read.
func (r *Reader) Lasting(name string, e item.Entry) bool {
	table, err := r.mounts.current()
	if _, pinned := r.pinned.pins[name]; err != nil || pinned || e.Copied || e.Withheld != 0 {
		return false
	}
	m := table.covering(name)
	settling := e.IsFile() && r.config.Instant.Sub(r.stamped(m, e.Ctime)) < Settling
	return !settling && r.serves(m) && r.old(m, e.Ctime)
}

// StampsLast reports whether all at and below the real path dir has change times that nobody can put back.
func (mounts Mounts) StampsLast(dir string) bool {
	for _, m := range mounts.table {
		if (m == mounts.table.covering(dir) || strings.HasPrefix(m.point, dir+"/")) && m.traits().CopiedStamps {
			return false
		}
	}
	return true
}

// Unchanged reports whether stamps show that an inode, now as it is, holds what it did when its entry was was.
// That is so only if it had settled then. It says nothing of a directory's names: in a union of
// directories, which an export can hide, those of one layer change with no stamp on the other.
func Unchanged(was, now item.Entry) bool {
	return !now.Copied && Same(was, now) && was.Mode == now.Mode
}

// ChangeTime asks storage itself when name last changed, by its clock, whatever this client has cached.
func ChangeTime(name string) (_ item.Timestamp, isDir bool, _ error) {
	var st unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, name, unix.AT_STATX_FORCE_SYNC|unix.AT_SYMLINK_NOFOLLOW, unix.STATX_CTIME|unix.STATX_TYPE, &st)
	return item.Timestamp{Sec: st.Ctime.Sec, Nsec: st.Ctime.Nsec}, st.Mode&unix.S_IFMT == unix.S_IFDIR, err
}

// IsNew reports whether what storage has stamped t at the real path name happened after the instant.
func (r *Reader) IsNew(name string, t item.Timestamp) bool {
	table, err := r.mounts.current()
	return err == nil && !r.beforeInstant(table.covering(name), t)
}

// Clock returns the instant by the slowest of the clocks that were read for it.
func (r *Reader) Clock() item.Timestamp {
	var lag time.Duration
	if len(r.pinned.lags) > 0 {
		lag = slices.Max(slices.Collect(maps.Values(r.pinned.lags)))
	}
	return item.TimestampOf(r.config.Instant.Add(-lag))
}

// ProvedClock is Clock, but takes no clock to agree that could not be read. All that is known of one
// is that it has reached seen, which it stamped before the instant, and that no time zone puts it a day behind.
func (r *Reader) ProvedClock(seen item.Timestamp) item.Timestamp {
	clock := r.Clock()
	if !r.pinned.unseenClock || !seen.Before(clock) {
		return clock
	}
	if dayBefore := item.TimestampOf(r.config.Instant.Add(-unreadLag)); seen.Before(dayBefore) {
		return dayBefore
	}
	return item.TimestampOf(time.Unix(seen.Sec, int64(seen.Nsec)+1))
}

// Same reports whether a and b are one inode, with no change stamped in between.
func Same(a, b item.Entry) bool {
	return a.Volume == b.Volume && a.Ino == b.Ino && a.Ctime == b.Ctime && a.Mtime == b.Mtime &&
		(a.Size == b.Size || a.IsSymlink()) && (a.Mode^b.Mode)&unix.S_IFMT == 0
}
