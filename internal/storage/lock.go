package storage

import (
	"errors"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// unlocked returns nil if a reader can now get a shared lock on file, and nobody has written it since the instant. The snapshot
// then has what that reader would read. A writer that holds the lock, as HDF5's does, may have written only half.
func (c *call) unlocked(path string, file item.Entry) error {
	h, err := c.open(path, file)
	if err != nil {
		return err
	}
	defer h.release()
	fd, err := h.data()
	if err != nil {
		return c.failed("open", h, err)
	}
	if err := c.testLock(fd, path, unix.ESTALE); err != nil {
		return err
	}
	// Its bytes are proved by their own reads. An empty one may guard other files, and whoever opens it to lock it may truncate it.
	st, err := c.settled(h)
	if err == nil && (st.Size != file.Size || file.Size > 0 && st.Mtime != file.Mtime) {
		return changedFile(path, st, false)
	}
	return err
}

// testLock asks whether fcntl would lock all of fd for reading, and takes a shared flock and lets it go.
// If a writer has either lock, it returns a refusal with that errno.
func (c *call) testLock(fd int, path string, locked unix.Errno) error {
	if err := c.spend(); err != nil {
		return err
	}
	// Any other failure says that this storage has no locks, for a writer either.
	inTheWay := unix.Flock_t{Type: unix.F_RDLCK}
	if unix.FcntlFlock(uintptr(fd), unix.F_OFD_GETLK, &inTheWay) == nil && inTheWay.Type == unix.F_WRLCK ||
		errors.Is(unix.Flock(fd, unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK) {
		return refuse(locked, "%q is locked by a process that may be writing it; close it there, and start again", path)
	}
	_ = unix.Flock(fd, unix.LOCK_UN) // or else it ends with the descriptor
	return nil
}
