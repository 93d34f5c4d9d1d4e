package storage

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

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
	if err := c.spend(); err != nil {
		return stat{}, err
	}
	st, err := statx(h.fd, h.mount, unix.AT_STATX_FORCE_SYNC)
	if err == nil && st.Ino != h.seen.Ino {
		err = unix.ESTALE // a server that goes by paths has lost track of the inode
	}
	if err != nil {
		return stat{}, c.failed("stat", h, err)
	}
	return st, nil
}

// unchanged reports whether h is provably as it was at the snapshot's instant.
func (c *call) unchanged(h *handle) (bool, error) {
	st, err := c.fresh(h)
	return err == nil && c.intact(st), err
}

// intact reports whether a fresh stat shows no change since the snapshot's instant.
func (r *Reader) intact(st stat) bool { return r.old(st.Ctime) && st.Nlink > 0 }

const (
	// groupSize is how many reads are enough to share a stat.
	groupSize = 16
	// groupLinger is the longest that a read waits for others to finish.
	groupLinger = 20 * time.Millisecond
)

// A groupStat lets one stat prove several reads of a file. The stat starts after
// all of them have ended. A read waits for company only while others are under way.
type groupStat struct {
	mu      sync.Mutex // guards all below, and the open group's size
	reading int
	open    *group
}

type group struct {
	size int
	full chan struct{}
	done chan struct{} // closed once st and err are set
	st   stat
	err  error
}

// after runs read, and returns the result of a call of prove, its own or another
// caller's, that began after read returned.
func (g *groupStat) after(read func(), prove func() (stat, error)) (stat, error) {
	g.mu.Lock()
	g.reading++
	g.mu.Unlock()
	read()

	mine, leads := g.join()
	if leads {
		select {
		case <-mine.full:
		case <-time.After(groupLinger):
		}
		g.mu.Lock()
		if g.open == mine {
			g.open = nil
		}
		g.mu.Unlock()
		mine.st, mine.err = prove()
		close(mine.done)
	}
	<-mine.done
	return mine.st, mine.err
}

func (g *groupStat) join() (mine *group, leads bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.reading--
	if leads = g.open == nil; leads {
		g.open = &group{full: make(chan struct{}), done: make(chan struct{})}
	}
	mine = g.open
	if mine.size++; mine.size == groupSize || g.reading == 0 {
		g.open = nil
		close(mine.full)
	}
	return mine, leads
}
