package supervisor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/internal/supervisor/proc"
	"kestrel.example/treecache/internal/sys/owned"
)

const (
	// lockName marks a directory as a node's, and is locked while a supervisor runs it.
	lockName = "treecache.lock"
	// outcomeName is a symlink, which even a full disk has room for. It appears when
	// the node has started, and its target is the node's number or failedOutcome.
	outcomeName   = "started"
	failedOutcome = "failed"
)

// A home is a node's directory, locked against other jobs.
type home struct {
	job.Dir
	lock *os.File
}

func (h *home) path(name string) string { return filepath.Join(string(h.Dir), name) }

// claim takes dir, which is missing, empty, or what an earlier job left.
func claim(dir job.Dir) (*home, error) {
	h := &home{Dir: dir}
	if err := h.take(); err != nil {
		_ = h.lock.Close()
		return nil, fmt.Errorf("cannot use %q for a node: %w", dir, err)
	}
	return h, nil
}

func (h *home) take() (err error) {
	if _, err := os.Readlink(string(h.Dir)); err == nil {
		return errors.New("it is not a directory")
	}
	if err := owned.MakePrivate(string(h.Dir)); err != nil {
		return err
	}
	entries, err := os.ReadDir(string(h.Dir))
	if err != nil {
		return err
	}
	if len(entries) > 0 && !slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == lockName }) {
		return fmt.Errorf("it holds %q, which is not treecache's; choose another --dir", entries[0].Name())
	}
	if err := os.Chmod(string(h.Dir), 0o700); err != nil {
		return err
	}
	if h.lock, err = os.OpenFile(h.path(lockName), os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600); err != nil {
		return err
	}
	err = unix.FcntlFlock(h.lock.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	if errors.Is(err, unix.EAGAIN) {
		return errTaken
	}
	if err != nil {
		return fmt.Errorf("lock it: %w", err)
	}
	// A killed supervisor's lifeline may still be killing ranks, and would take new ones for those.
	_ = errors.Join(unix.Flock(int(h.lock.Fd()), unix.LOCK_EX), unix.Flock(int(h.lock.Fd()), unix.LOCK_UN))
	// A dead mount stays for the mount process to replace, since old ranks may still look there.
	if err := unix.Mkdir(h.Mount(), 0o700); err != nil && !errors.Is(err, unix.EEXIST) {
		return err
	}
	return errors.Join(h.clear(), os.Mkdir(h.MountHolder(), 0o700))
}

// delayNextClaim keeps a later supervisor from starting in dir until the file is closed.
func delayNextClaim(dir job.Dir) *os.File {
	f, _ := lockFile(filepath.Join(string(dir), lockName), 0) // nil will do
	return f
}

// clear removes what a node keeps in the directory, but for its lock and mount point.
func (h *home) clear() (err error) {
	for _, p := range []string{h.path(outcomeName), h.path(tenantName), h.path(rivalName), h.path(lineageName), h.path(unheardName), h.Cache(), h.path("control")} {
		if bad := os.Remove(p); !errors.Is(bad, fs.ErrNotExist) {
			err = errors.Join(err, bad)
		}
	}
	return errors.Join(err, os.RemoveAll(h.MountHolder()))
}

// announce tells `treecache exec` how the node's start went.
func (h *home) announce(node int, ready bool) error {
	outcome := failedOutcome
	if ready {
		outcome = strconv.Itoa(node)
	}
	_ = os.Remove(h.path(outcomeName)) // a node that was ready may fail
	return os.Symlink(outcome, h.path(outcomeName))
}

// release unmounts and removes what a node keeps in the directory, and then
// the directory, unless the user has put something there. With inUse, the bare
// mount point stays for the ranks that still look there.
func (h *home) release(inUse bool) error {
	defer h.lock.Close()
	if err := proc.Undisturbed(func() error { return fuse.Detach(h.Mount()) }); err != nil {
		return err
	}
	err := h.clear()
	if !inUse {
		err = errors.Join(err, removeMountPoint(h.Mount()))
	}
	if left, _ := os.ReadDir(string(h.Dir)); err != nil || len(left) > 1 { // the lock must go on marking it
		return err
	}
	err = os.Remove(h.path(lockName))
	_ = unix.Rmdir(string(h.Dir)) // it may be a mount point
	return err
}

// supervised reports whether a supervisor holds dir. Asking disturbs none.
func supervised(dir job.Dir) bool {
	f, err := os.Open(filepath.Join(string(dir), lockName))
	if err != nil {
		return false
	}
	defer f.Close()
	lock := unix.Flock_t{Type: unix.F_RDLCK}
	return unix.FcntlFlock(f.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}
