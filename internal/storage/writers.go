package storage

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/timed"
)

// Two kinds of writer change a file's bytes after its change time was stamped. A
// write call is stamped when it begins. A store into a shared mapping is stamped
// only if the page was clean, which on a disk it becomes about every 30 seconds,
// and on tmpfs never.

// writerLife is how long after its last stamp such a writer may still be at work.
const writerLife = time.Minute

// mayBeInUse reports whether h is a file that is worth a look for writers. An empty one
// always is: its attributes may be those of a truncation that has yet to be stamped.
func (r *Reader) mayBeInUse(h *handle) bool {
	return h.seen.IsFile() && (h.mount.class == local || h.seen.Size == 0 || r.recent(h))
}

func (r *Reader) recent(h *handle) bool {
	return r.stamped(h.mount, h.seen.Ctime).After(r.config.Instant.Add(-writerLife))
}

// awaitWriters waits for a write or truncation of h that is under way. It refuses h
// if a process that this one can see has it mapped for writing, and sees to it that
// the next store of any other is stamped. Each step works only on some storage, so
// their failures say nothing.
func (c *call) awaitWriters(h *handle) error {
	fd, err := h.data()
	if err != nil {
		return nil // whoever reads it will find out
	}
	_, _ = unix.Seek(fd, 0, unix.SEEK_DATA) // takes the lock that writers hold
	if h.seen.Size == 0 && h.mount.listsAttributes {
		_, _ = unix.Pread(fd, aligned(pageSize), 0) // and this does where an NFS server's disk is XFS
	}
	if h.mount.class == local {
		// A file's owner gets a read lease unless it is open for writing.
		_, err := unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_RDLCK)
		if err == nil {
			_, _ = unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_UNLCK)
			h.mappingsStamp.Store(h.mount.traits().StampsFirstStore)
			return nil
		}
		// The search waits for each process's mmap lock, which a rank may hold while it waits for this very read.
		if errors.Is(err, unix.EAGAIN) && !h.mappingsStamp.Load() {
			if pid, ok := mapper(h); ok {
				return refuse(unix.ESTALE, "%q is mapped for writing by process %d, so it can change unnoticed; "+
					"start the job when that has finished", h.path, pid)
			}
			h.mappingsStamp.Store(h.mount.traits().StampsFirstStore)
		}
	}
	switch {
	case !c.recent(h):
	case h.mount.fuse() || h.mount.traits().Overlay: // the pages are another file system's
		_ = unix.Fdatasync(fd)
	default:
		_ = unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	}
	return nil
}

// awaitTruncation waits while h may be in the midst of a truncation, and leaves its attributes current.
// A disk shows the new size first, then frees the file's pages and blocks, and only then stamps the
// change. Few clients can wait for that. So a file that has more blocks than its size needs
// must keep them for as long as it could take to free its pages.
func (c *call) awaitTruncation(h *handle) error {
	const (
		// Replicas and parity take up to so many times a file's size, which the first such file shows.
		// An empty file may count its inode, and a small one have a large block.
		overhead, emptySlack, slack              = 4, 2 << 10, 4 << 20
		shortestRest, longestRest, freedPerMilli = 100 * time.Millisecond, 8 * time.Second, 500 << 10
		// A writer on a crowded machine may wait this long for its turn.
		stall = 2 * time.Second
	)
	st := h.seen
	needed := min(st.Size, st.Blocks*512)
	excess := st.Blocks*512 - needed - needed/16*h.mount.sixteenths.Load()
	if !st.IsFile() || excess <= emptySlack || st.Size > 0 && excess <= slack {
		return nil
	}
	if err := c.awaitWriters(h); err != nil { // which is enough where storage passes it on
		return err
	}
	rest := min(shortestRest+time.Duration(excess/freedPerMilli)*time.Millisecond, longestRest)
	// Some storage gives every empty file blocks, so only the first with so many waits out a stall.
	if _, usual := h.mount.emptyBlocks.Load(st.Blocks); st.Size == 0 && h.mount.class == shared && !usual {
		rest = max(rest, stall)
	}
	began := time.Now()
	for still, looked, pause := began, began, firstBackoff; c.old(h.mount, h.seen.Ctime) && looked.Sub(still) < rest; pause = min(2*pause, longestBackoff) {
		if still.Sub(began) > longestRest {
			return hopeless{fmt.Errorf("its size is %d bytes but it takes %d, so it may be being overwritten", st.Size, st.Blocks*512)}
		}
		if err := timed.Sleep(c.ctx, pause); err != nil {
			return err
		}
		looked = time.Now()
		now, err := c.fresh(h)
		if err != nil {
			return err
		}
		if now.Blocks != h.seen.Blocks {
			still = time.Now()
		}
		h.seen = now
	}
	switch st = h.seen; {
	case !c.old(h.mount, st.Ctime):
	case st.Size == 0:
		h.mount.emptyBlocks.Store(st.Blocks, nil)
	default:
		more := min((st.Blocks*512-st.Size)/(st.Size/16+1)+2, (overhead-1)*16)
		h.mount.sixteenths.Store(max(h.mount.sixteenths.Load(), more))
	}
	return nil
}

// mapper finds a process with a shared, writable mapping of h. It goes by the
// mount's device, which for a Btrfs subvolume is not the one that stat shows.
func mapper(h *handle) (pid int, ok bool) {
	inode := fmt.Sprintf(" %02x:%02x %d ", unix.Major(h.mount.device), unix.Minor(h.mount.device), h.seen.Ino)
	for _, pid := range procfs.All() {
		for line := range strings.Lines(procfs.Read(pid, "maps")) { // other users' are closed
			if start, _, ok := strings.Cut(line, inode); ok && (strings.Contains(start, "w-s") || strings.Contains(start, "wxs")) {
				return pid, true
			}
		}
	}
	return 0, false
}
