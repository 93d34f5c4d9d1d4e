package launch

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/launch/scratch"
	"kestrel.example/treecache/internal/owned"
	"kestrel.example/treecache/internal/supervisor"
)

// takeOwnPrefix gives a launch a prefix in parent, and reports whether that is the stable one. See whyTemporary for temporary.
//
// The job gets the stable prefix if every host that is present holds it. Silent hosts do not
// count, or one dead node would break the saved paths of a job that resumes from a checkpoint.
func (f *Fleet) takeOwnPrefix(parent, temporary string, present []string) (stable bool, _ error) {
	for _, host := range present {
		if temporary == "" && !f.tracker.reservationOf(host).Stable {
			temporary = fmt.Sprintf("%q is taken on %s", scratch.StableName(parent), host)
		}
	}
	if hasStable, err := f.reserve(parent, temporary == ""); err != nil {
		return false, err
	} else if temporary == "" && !hasStable {
		temporary = fmt.Sprintf("%q is taken on this machine", scratch.StableName(parent))
	}
	f.Prefix = supervisor.SlotDir(scratch.StableName(parent), 0).Mount()
	if temporary != "" {
		f.Prefix = supervisor.SlotDir(f.Dir, 0).Mount()
		f.notify("this launch's prefix is temporary, since %s: paths that start with %q will not work in later jobs, so do not store them", temporary, f.Prefix)
	}
	return temporary == "", f.barPrefix()
}

// reserve takes the names that the launch has on its hosts, if this machine is none of them, as a login node
// is not. The command is given those names here too, and another user could otherwise make them. It is for
// when most hosts are listening, and reports false if the stable name is wanted and cannot be had.
func (f *Fleet) reserve(parent string, wantStable bool) (hasStable bool, err error) {
	isHere := func(host string) bool { return host == os.Getenv("SLURMD_NODENAME") || isLocal(host) }
	if owned.Private(f.Dir) == nil || slices.ContainsFunc(f.hosts, isHere) {
		return true, nil
	}
	own, err := scratch.Make(f.Dir)
	if err != nil {
		return false, fmt.Errorf("--tmp-dir: %w", err)
	}
	if f.reserved = append(f.reserved, own); !wantStable {
		return true, nil
	}
	if err := scratch.CheckStable(parent); err != nil {
		return false, err
	}
	stable := scratch.ShareStable(parent)
	f.reserved = append(f.reserved, stable)
	return stable != nil, nil
}

// barPrefix has the prefix give errors on a machine where it is reserved, and sets wasTried.
//
// Programs swallow those errors, but Linux sets the access time of a symlink that is followed, if that is no later than
// its change time. Other launches may share the links, so this one changes only the latter.
func (f *Fleet) barPrefix() error {
	if len(f.reserved) == 0 {
		return nil
	}
	if err := os.MkdirAll(f.Prefix, 0o700); err != nil {
		return fmt.Errorf("--tmp-dir: %w", err)
	}
	supervisor.Obstruct(f.Prefix)
	accessed := func() (times []unix.Timespec) {
		links, _ := os.ReadDir(f.Prefix) // a change shows as well
		for _, link := range links {
			var stat unix.Stat_t
			_ = unix.Lstat(filepath.Join(f.Prefix, link.Name()), &stat)
			times = append(times, stat.Atim)
		}
		return times
	}
	links, err := os.ReadDir(f.Prefix)
	for _, link := range links {
		err = errors.Join(err, os.Lchown(filepath.Join(f.Prefix, link.Name()), -1, -1))
	}
	before := accessed()
	f.wasTried = func() bool { return !slices.Equal(before, accessed()) }
	return err
}

// release removes the launch's directories on this machine, but for an agent's.
func (f *Fleet) release() (err error) {
	for _, c := range append(f.reserved, f.claim) {
		err = errors.Join(err, c.Remove())
	}
	return err
}
