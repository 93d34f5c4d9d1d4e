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
	"strconv"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/front/mount"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/owned"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/supervisor"
)

const (
	// ownerFile holds the owner's process ID, and on a second line its machine. It is written once the lock is held.
	ownerFile = "owner"
	// sharedMark is in a directory that launches share.
	sharedMark = "shared"
	// unclaimedLife is how long a new directory may wait for its owner.
	unclaimedLife = time.Hour
)

func stem() string { return fmt.Sprintf("treecache-job-%d-", os.Getuid()) }

// NewName returns a path in parent that no other launch has.
func NewName(parent string) string {
	return filepath.Join(parent, stem()+strings.ToLower(rand.Text()[:10]))
}

// StableName returns the path in parent that is the same for all of the user's launches.
func StableName(parent string) string {
	return filepath.Join(parent, fmt.Sprint("treecache-", os.Getuid()))
}

// MakeStable makes and takes the StableName in parent, which Take has swept. It returns
// nil if anything is there, be it another launch's, another user's or a symlink, or if
// ranks of an earlier launch still look there and would find a different snapshot.
func MakeStable(parent string) *Claim {
	dir := StableName(parent)
	if job.UsedByRanks(dir) {
		return nil
	}
	c, _ := Make(dir)
	return c
}

// ShareStable holds the StableName in parent on a machine that has no node, together with any of the user's
// other launches from there, so that nobody else can make it. It returns nil if anything else is there.
func ShareStable(parent string) *Claim {
	dir := StableName(parent)
	c := MakeStable(parent)
	if c == nil {
		c, _ = lock(dir, unix.LOCK_SH|unix.LOCK_NB)
	} else if os.Symlink("by launchers", filepath.Join(dir, sharedMark)) != nil || unix.Flock(int(c.dir.Fd()), unix.LOCK_SH) != nil {
		_ = c.Remove()
		return nil
	}
	if c == nil {
		return nil
	}
	if _, err := os.Lstat(filepath.Join(dir, sharedMark)); err != nil {
		c.dir.Close()
		return nil
	}
	return c
}

// CheckStable returns an error if the StableName in parent is another user's. A path that an
// earlier job saved would then lead to files of that user's choosing.
func CheckStable(parent string) error {
	var stat unix.Stat_t
	if dir := StableName(parent); unix.Lstat(dir, &stat) == nil && int(stat.Uid) != os.Getuid() {
		return fmt.Errorf("%q, where your jobs have their prefix, belongs to another user (%d), so a path that one has saved would lead to "+
			"that user's files; have it removed, or choose another --tmp-dir", dir, stat.Uid)
	}
	return nil
}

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

// Remove unmounts what is below the directory, deletes it, and ends the claim, if there is one.
// A directory that is shared is left to the last launch that has it. One that is on a living rank's
// search paths is emptied and left to a later sweep, since another user could otherwise make it.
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
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(dir))
	if err != nil {
		return err
	}
	for _, m := range mounts {
		if err := mount.Detach(m.Mountpoint); err != nil {
			return err
		}
	}
	if !outlived(c.dir.Name()) {
		return os.RemoveAll(dir)
	}
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if e.Name() != ownerFile {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, e.Name())))
		}
	}
	return err
}

// outlived reports whether ranks or their children go on with their prefix in dir, once any that are dying have had a moment.
func outlived(dir string) bool {
	const moment, again = time.Second, 50 * time.Millisecond
	for began := time.Now(); job.UsedByRanks(dir); time.Sleep(again) {
		if time.Since(began) > moment {
			return true
		}
	}
	return false
}

// Sweep removes this user's abandoned directories. What it cannot remove stands
// in no launch's way, so it reports nothing.
func Sweep(parent string) {
	entries, _ := os.ReadDir(parent)
	for _, e := range entries {
		dir := filepath.Join(parent, e.Name())
		if strings.HasPrefix(e.Name(), stem()) || dir == StableName(parent) {
			removeIf(dir, abandoned)
		}
	}
}

// Discard is Sweep for one directory, for which the caller knows that no owner is still to come.
func Discard(dir string) { removeIf(dir, func(string) bool { return true }) }

func removeIf(dir string, abandoned func(dir string) bool) {
	c, err := lock(dir, unix.LOCK_EX|unix.LOCK_NB)
	if err != nil {
		return
	}
	if abandoned(dir) && !isNeeded(dir) && !supervisor.Running(dir) {
		_ = c.Remove()
	} else {
		c.dir.Close()
	}
}

// isNeeded reports whether a process still looks in dir. One that Remove has emptied only holds its name, for ranks.
func isNeeded(dir string) bool {
	if entries, _ := os.ReadDir(dir); len(entries) == 1 && entries[0].Name() == ownerFile && dir == StableName(filepath.Dir(dir)) {
		return job.UsedByRanks(dir)
	}
	return job.InUse(dir)
}

// abandoned reports whether a directory that nobody here has locked was a launch's, and is no longer.
func abandoned(dir string) bool {
	if _, machine, err := readOwner(dir); err == nil {
		// On shared storage, another machine's lock does not show here.
		return machine == thisMachine() || isLocal(dir)
	}
	info, err := os.Lstat(dir)
	if err != nil || time.Since(info.ModTime()) < unclaimedLife {
		return false
	}
	// A user may have made a directory by the stable name, but not by a random one.
	entries, err := os.ReadDir(dir)
	return err == nil && (len(entries) == 0 || dir != StableName(filepath.Dir(dir)))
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
