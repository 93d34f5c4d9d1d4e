package storage

import (
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// QuickestServer is the least time in which one answers. A client answers sooner, where it holds a lock on the attributes.
const QuickestServer = 20 * time.Microsecond

// A stat is what statx says of an inode.
type stat struct {
	item.Entry
	device  uint64
	mountID int            // 0 if the kernel does not say
	born    item.Timestamp // zero if storage does not say
	// trigger says that entering this directory mounts something on it.
	trigger bool
}

func statx(fd int, m *mount, sync int) (stat, error) {
	var x unix.Statx_t
	if err := unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT|sync, m.statMask(), &x); err != nil {
		return stat{}, err
	}
	stamp := func(t unix.StatxTimestamp) item.Timestamp { return item.Timestamp{Sec: t.Sec, Nsec: t.Nsec} }
	device := unix.Mkdev(x.Dev_major, x.Dev_minor)
	st := stat{
		Entry: item.Entry{
			Volume: m.volume(device), Ino: x.Ino, Size: int64(x.Size), Blocks: int64(x.Blocks),
			Mode: uint32(x.Mode), Nlink: x.Nlink, UID: x.Uid, GID: x.Gid,
			Rdev:  uint32(unix.Mkdev(x.Rdev_major, x.Rdev_minor)),
			Mtime: stamp(x.Mtime), Ctime: stamp(x.Ctime),
		},
		device:  device,
		trigger: x.Attributes&unix.STATX_ATTR_AUTOMOUNT != 0,
	}
	st.Copied = m.mayHaveCopied(st.Entry, x.Mask&unix.STATX_BTIME != 0) || st.IsFile() && st.Ctime == st.Mtime && m.mayExportImage(fd)
	if st.IsFile() && st.Size > item.ChunkSize {
		m.blockSize.Store(x.Blksize)
	}
	if x.Ctime.Nsec != 0 {
		m.fractions.Store(true)
	}
	if x.Mask&unix.STATX_MNT_ID != 0 {
		st.mountID = int(x.Mnt_id)
	}
	if x.Mask&unix.STATX_BTIME != 0 && m.class == local {
		st.born = stamp(x.Btime)
	}
	return st, nil
}

// fresh stats h on the server, whatever the client has cached.
func (c *call) fresh(h *handle) (stat, error) {
	if c.config.Timed != nil && h.mount.class == shared {
		defer func(began time.Time) { c.config.Timed(h.mount.point, time.Since(began)) }(time.Now())
	}
	if err := c.spend(); err != nil {
		return stat{}, err
	}
	asked := time.Now()
	st, err := statx(h.fd, h.mount, unix.AT_STATX_FORCE_SYNC)
	switch {
	case err != nil:
	case h.mount.GivesUp > 0 && time.Since(asked) >= h.mount.GivesUp-jiffy:
		err = unix.ETIMEDOUT
	case st.Ino != h.seen.Ino:
		err = unix.ESTALE // a server that goes by paths has lost track of the inode
	}
	if err != nil {
		return stat{}, c.failed("stat", h, err)
	}
	return st, nil
}

// settled is fresh for a handle that has just been read. On a local disk it first
// lets a write that is under way finish.
func (c *call) settled(h *handle) (stat, error) {
	if h.seen.IsFile() && h.mount.class == local {
		if err := c.awaitWriters(h); err != nil {
			return stat{}, err
		}
	}
	return c.fresh(h)
}

// removed reports whether st has lost its last name since the snapshot's instant.
// The link count alone would not do: some FUSE file systems always say 0.
func (r *Reader) removed(m *mount, st stat) bool { return st.Nlink == 0 && !r.old(m, st.Ctime) }
