package storage

import (
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// copiedStamps are the file systems whose change times are only copies of others,
// which whoever makes an image or writes a file can put back.
var copiedStamps = strings.Fields(`cramfs erofs iso9660 squashfs fuse.squashfuse fuse.squashfuse_ll
	fuse.sshfs fuse.rclone fuse.s3fs`)

// Lasting reports whether what r has read of name, whose entry is e, holds in any
// later snapshot in which its entry is the Same. A pin does not: it was read before
// the instant, so a change in the same tick would not show.
func (r *Reader) Lasting(name string, e item.Entry) bool {
	table, err := r.mounts.current()
	if _, pinned := r.pinned.pins[name]; err != nil || pinned || e.ByName {
		return false
	}
	m := table.covering(name)
	return r.serves(m) && r.old(m, e.Ctime) && !slices.Contains(copiedStamps, m.fsType)
}

// Same reports whether a and b are one inode, with no change stamped in between.
func Same(a, b item.Entry) bool {
	return a.Volume == b.Volume && a.Ino == b.Ino && a.Ctime == b.Ctime && a.Mtime == b.Mtime &&
		(a.Size == b.Size || a.IsSymlink()) && (a.Mode^b.Mode)&unix.S_IFMT == 0
}
