// Package scratch keeps the directories that launches make on each machine,
// and clears away those whose owner was killed before it could.
package scratch

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/supervisor"
	"kestrel.example/treecache/internal/sys/mounttable"
	"kestrel.example/treecache/internal/sys/owned"
	"kestrel.example/treecache/internal/sys/procfs"
)

const (
	// ownerFile holds the owner's process ID, and on a second line its machine. It is written once the lock is held.
	ownerFile = "owner"
	// sharedMark is in a directory that launches share.
	sharedMark = "shared"
	// sessionLink leads to the number of a session, until whose end no sweep takes the directory.
	sessionLink = "session"
	// unclaimedLife is how long a new directory may wait for its owner.
	unclaimedLife = time.Hour
	// nameLength gives more random names than anybody could make.
	nameLength = 10
)

func stem() string { return fmt.Sprintf("treecache-job-%d-", os.Getuid()) }

// NewName returns a path in parent that no other launch has.
func NewName(parent string) string { return filepath.Join(parent, stem()+randomName()) }

func randomName() string { return strings.ToLower(rand.Text()[:nameLength]) }

// A Claim is a lock on a directory, which ends when its owner does.
type Claim struct{ dir *os.File }

// Make makes dir, and takes it.
func Make(dir string) (*Claim, error) {
	if err := owned.Guarded(filepath.Dir(dir)); err != nil {
		return nil, err
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, err
	}
	return Take(dir)
}

// Take claims dir, which must exist, and sweeps the directories beside it.
func Take(dir string) (*Claim, error) {
	if err := owned.Private(dir); err != nil {
		return nil, err
	}
	c, err := lock(dir, unix.LOCK_EX) // a sweep holds the lock only for a moment
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(dir, ownerFile), fmt.Appendf(nil, "%d\n%s", os.Getpid(), thisMachine()), 0o600); err != nil {
		return nil, errors.Join(err, c.Remove())
	}
	Sweep(filepath.Dir(dir))
	return c, nil
}

func lock(dir string, how int) (*Claim, error) {
	f, err := os.OpenFile(dir, os.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	var stat unix.Stat_t
	err = cmp.Or(unix.Fstat(int(f.Fd()), &stat), owned.File(f))
	if err == nil {
		err = unix.Flock(int(f.Fd()), how)
	}
	if now := new(unix.Stat_t); err == nil && (unix.Lstat(dir, now) != nil || now.Ino != stat.Ino) {
		err = unix.ENOENT // its last owner removed it, and the name may be another's by now
	}
	if err != nil {
		f.Close()
		return nil, fmt.Errorf("lock %q: %w", dir, err)
	}
	return &Claim{f}, nil
}

// KeepFor has sweeps spare the directory, if its owner dies, for as long as the session of a process lasts.
func (c *Claim) KeepFor(pid int) error {
	return os.Symlink(sessionOf(pid), filepath.Join(c.dir.Name(), sessionLink))
}

func sessionOf(pid int) string {
	session, err := unix.Getsid(pid)
	if err != nil {
		return ""
	}
	return strconv.Itoa(session)
}

func isKept(dir string) bool {
	session, err := os.Readlink(filepath.Join(dir, sessionLink))
	return err == nil && slices.ContainsFunc(procfs.Others(), func(pid int) bool { return sessionOf(pid) == session })
}

// Remove unmounts what is below the directory, deletes it, and ends the claim, if there is one.
// A directory that is shared is left to the last launch that has it.
func (c *Claim) Remove() error {
	if c == nil {
		return nil
	}
	defer c.dir.Close()
	if unix.Flock(int(c.dir.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		return nil
	}
	dir, err := filepath.EvalSymlinks(c.dir.Name())
	if err != nil {
		return err
	}
	mounts, err := mounttable.Read(mountinfo.PrefixFilter(dir))
	if err != nil {
		return err
	}
	for _, m := range mounts {
		if err := fuse.Detach(m.Mountpoint); err != nil {
			return err
		}
	}
	return os.RemoveAll(dir)
}

// Sweep removes this user's abandoned directories. What it cannot remove stands
// in no launch's way, so it reports nothing.
func Sweep(parent string) {
	entries, _ := os.ReadDir(parent)
	for _, e := range entries {
		dir := filepath.Join(parent, e.Name())
		if strings.HasPrefix(e.Name(), stem()) {
			removeIf(dir, abandoned)
		} else if e.IsDir() && publicBase(parent).is(dir) {
			sweepBase(dir)
		}
	}
	if job.AtSite() {
		sweepBase(string(ownSiteBase()))
	}
}

func sweepBase(dir string) {
	if owned.Private(dir) != nil {
		return
	}
	states, _ := os.ReadDir(dir)
	for _, state := range states {
		removeIf(filepath.Join(dir, state.Name()), abandoned)
	}
}

// Discard is Sweep for one directory, for which the caller knows that no owner is still to come.
func Discard(dir string) { removeIf(dir, func(string) bool { return true }) }

func removeIf(dir string, abandoned func(dir string) bool) {
	c, err := lock(dir, unix.LOCK_EX|unix.LOCK_NB)
	if err != nil {
		return
	}
	if abandoned(dir) && !job.InUse(dir) && !hasNodes(dir) {
		_ = c.Remove()
	} else {
		c.dir.Close()
	}
}

// hasNodes reports whether nodes are running in dir or, as in Base.Stable, just below it.
func hasNodes(dir string) bool {
	entries, _ := os.ReadDir(dir)
	return supervisor.Running(dir) || slices.ContainsFunc(entries, func(e os.DirEntry) bool {
		return e.IsDir() && supervisor.Running(filepath.Join(dir, e.Name()))
	})
}

// abandoned reports whether a directory that nobody here has locked was a launch's, and is no longer.
func abandoned(dir string) bool {
	if _, machine, err := readOwner(dir); err == nil {
		// On shared storage, another machine's lock does not show here.
		return (machine == thisMachine() || isLocal(dir)) && !isKept(dir)
	}
	info, err := os.Lstat(dir)
	if err != nil || time.Since(info.ModTime()) < unclaimedLife {
		return false
	}
	// A user may have made a directory in a base, but not one by a launch's name.
	entries, err := os.ReadDir(dir)
	return err == nil && (len(entries) == 0 || strings.HasPrefix(filepath.Base(dir), stem()))
}

func isLocal(dir string) bool {
	resolved, err := filepath.EvalSymlinks(dir)
	mounts, noMounts := storage.ReadMounts()
	return err == nil && noMounts == nil && mounts.Local(resolved)
}

// thisMachine tells this machine, since it last started, from every other.
func thisMachine() string {
	name, _ := os.Hostname()
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return name + " " + string(boot)
}

func readOwner(dir string) (pid int, machine string, err error) {
	text, err := os.ReadFile(filepath.Join(dir, ownerFile))
	if err != nil {
		return 0, "", err
	}
	number, machine, _ := strings.Cut(string(text), "\n")
	pid, err = strconv.Atoi(number)
	return pid, machine, err
}

// Owner returns the ID of the live process that has claimed dir.
func Owner(dir string) (pid int, err error) {
	c, err := lock(dir, unix.LOCK_SH|unix.LOCK_NB)
	if err == nil {
		c.dir.Close()
		return 0, fmt.Errorf("the owner of %q has ended", dir)
	}
	if !errors.Is(err, unix.EWOULDBLOCK) {
		return 0, err
	}
	pid, _, err = readOwner(dir)
	return pid, err
}
