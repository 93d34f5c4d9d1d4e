package storage

import (
	"errors"
	"runtime"

	"golang.org/x/sys/unix"
)

// A lookup that reaches the server brings attributes from after the snapshot's
// instant, and so spares a forced stat. This file proves, on FUSE, that one did.
//
// FUSE asks its server about every name that the kernel does not hold, or has
// held for too long, and RESOLVE_CACHED fails for just those. It also fails
//
//   - if the mount has default_permissions and the directory's attributes have expired;
//   - for a name that came with a listing (readdirplus) and is yet to be used;
//   - by chance, if the mount table changes during the call.
//
// The first two rule a mount out. Against the third, the thread must have slept
// during the lookup, as it does for every request to a server.

// plainTrials is by how many trials one answer must lead to settle whether a
// mount's listings bring attributes. One would do, but a thread can sleep for
// other reasons, and a reply can come before it does.
const plainTrials = 3

const (
	lookupFlags   = unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC
	resolveCached = 0x20 // RESOLVE_CACHED, since Linux 5.12
)

// A sighting is what could be seen of a lookup from outside.
type sighting struct{ uncached, slept bool }

func (s sighting) askedServer() bool { return s.uncached && s.slept }

// watchedOpen is openat. A kernel without RESOLVE_CACHED shows no name as uncached.
func watchedOpen(dir int, name string, flags int) (fd int, s sighting, err error) {
	fd, err = unix.Openat2(dir, name, &unix.OpenHow{Flags: uint64(flags), Resolve: resolveCached})
	if err == nil {
		return fd, s, nil
	}
	s.uncached = errors.Is(err, unix.EAGAIN)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := sleeps()
	fd, err = unix.Openat(dir, name, flags, 0)
	s.slept = sleeps() > before
	return fd, s, err
}

// sleeps counts the times that this thread has given up its core to wait.
func sleeps() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &usage) // fails only for bad arguments
	return usage.Nvcsw
}

// openIn opens name in dir, and reports whether the server surely was asked.
// The directory is nil for "/".
func openIn(dir *handle, name string, flags int) (fd int, asked bool, err error) {
	switch {
	case dir == nil:
		fd, err = unix.Open(name, flags, 0)
	case dir.mount.plainListings.Load() < plainTrials:
		fd, err = unix.Openat(dir.fd, name, flags, 0)
	default:
		fd, s, err := watchedOpen(dir.fd, name, flags)
		return fd, s.askedServer(), err
	}
	return fd, false, err
}

// tryListing learns whether listings on dir's mount bring attributes. If they
// do, the first name of one that was just read needs no request.
func (c *call) tryListing(dir *handle, first string) {
	m := dir.mount
	if lead := m.plainListings.Load(); !m.fuse() || m.kernelChecksAccess || max(lead, -lead) >= plainTrials || c.spend() != nil {
		return
	}
	fd, s, err := watchedOpen(dir.fd, first, lookupFlags)
	if err != nil {
		return
	}
	_ = unix.Close(fd)
	switch {
	case s.askedServer():
		m.plainListings.Add(1)
	case s.uncached:
		m.plainListings.Add(-1)
	}
}
