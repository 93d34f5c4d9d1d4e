package storage

import (
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// copiedStamps are the file systems whose change times are only copies of others,
// which whoever makes an image or writes a file can put back.
var copiedStamps = strings.Fields(`cramfs erofs iso9660 squashfs fuse.squashfuse fuse.squashfuse_ll
	fuse.sshfs fuse.rclone fuse.s3fs`)

// Settling is how long after a change a file is taken to be at rest. Only the first store to a
// mapped page is stamped, until the writer's kernel has written it back, which takes up to 35 s.
const Settling = 40 * time.Second

// Lasting reports whether what r has read of name, whose entry is e, holds in any
// later snapshot in which its entry is the Same. A pin does not: it was read before
// the instant, so a change in the same tick would not show. Nor does a file that is settling.
func (r *Reader) Lasting(name string, e item.Entry) bool {
	table, err := r.mounts.current()
	if _, pinned := r.pinned.pins[name]; err != nil || pinned || e.ByName {
		return false
	}
	m := table.covering(name)
	settling := e.IsFile() && time.Since(r.stamped(m, e.Ctime)) < Settling
	return !settling && r.serves(m) && r.old(m, e.Ctime) && !slices.Contains(copiedStamps, m.fsType)
}

// StampsLast reports whether all at and below the real path dir has change times that nobody can put back.
func (mounts Mounts) StampsLast(dir string) bool {
	for _, m := range mounts.table {
		if (m == mounts.table.covering(dir) || strings.HasPrefix(m.point, dir+"/")) && slices.Contains(copiedStamps, m.fsType) {
			return false
		}
	}
	return true
}

// Same reports whether a and b are one inode, with no change stamped in between.
func Same(a, b item.Entry) bool {
	return a.Volume == b.Volume && a.Ino == b.Ino && a.Ctime == b.Ctime && a.Mtime == b.Mtime &&
		(a.Size == b.Size || a.IsSymlink()) && (a.Mode^b.Mode)&unix.S_IFMT == 0
}
