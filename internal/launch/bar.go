package launch

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/launch/scratch"
	"kestrel.example/treecache/internal/supervisor"
)

// barPrefix has the prefix give errors on a machine where it is reserved, and sets wasTried.
//
// Programs swallow those errors, but Linux sets the access time of a symlink that is followed, if that is no later than
// its change time. Other launches may share the links, so this one changes only the latter.
func (f *Fleet) barPrefix(p prefixPlace) error {
	if err := os.MkdirAll(f.Prefix, 0o700); err != nil {
		return fmt.Errorf("--tmp-dir: %w", err)
	}
	watched := f.Prefix
	if !keepsAccessTimes(watched) {
		if dir, err := f.leadPrefixToMemory(p); err == nil {
			watched = dir
		} else if !f.allWrapped {
			f.notify("this machine has no cache, and a program that finds no files under the prefix here will go unnoticed: %v", err)
		}
	}
	supervisor.Obstruct(watched)
	accessed := func() (times []unix.Timespec) {
		links, _ := os.ReadDir(watched) // a change shows as well
		for _, link := range links {
			var stat unix.Stat_t
			_ = unix.Lstat(filepath.Join(watched, link.Name()), &stat)
			times = append(times, stat.Atim)
		}
		return times
	}
	links, err := os.ReadDir(watched)
	for _, link := range links {
		err = errors.Join(err, os.Lchown(filepath.Join(watched, link.Name()), -1, -1))
	}
	before := accessed()
	f.wasTried = func() bool { return !slices.Equal(before, accessed()) }
	return err
}

func keepsAccessTimes(dir string) bool {
	var mount unix.Statfs_t
	return unix.Statfs(dir, &mount) == nil && mount.Flags&unix.ST_NOATIME == 0
}

// leadPrefixToMemory has each name under the prefix lead on into a directory that keeps access times, and returns that.
// Launches hold it as they do the prefix.
func (f *Fleet) leadPrefixToMemory(p prefixPlace) (dir string, err error) {
	const memory = "/dev/shm"
	var claim *scratch.Claim
	switch base := scratch.BaseIn(memory); {
	case !keepsAccessTimes(memory):
		err = fmt.Errorf("neither --tmp-dir nor %s keeps access times", memory)
	case !p.isStable():
		dir, claim, err = scratch.MakeState(memory)
	default:
		if err = base.Make(); err == nil {
			scratch.Sweep(memory)
			if dir, claim = base.Stable(), base.ShareStable(); claim == nil {
				err = fmt.Errorf("%q is taken", dir)
			}
		}
	}
	if err != nil {
		return "", err
	}
	f.reserved = append(f.reserved, claim)
	dir = filepath.Join(dir, fmt.Sprintf("%x", sha256.Sum224([]byte(f.Prefix))))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	top, err := os.ReadDir("/")
	for _, e := range top {
		if bad := os.Symlink(filepath.Join(dir, e.Name()), filepath.Join(f.Prefix, e.Name())); !errors.Is(bad, fs.ErrExist) {
			err = errors.Join(err, bad)
		}
	}
	return dir, err
}
