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

// takeOwnPrefix gives a launch a prefix in parent. See whyTemporary for temporary. It is for when most hosts are listening.
//
// The job gets the stable prefix if every host that is present holds it. Silent hosts do not
// count, or one dead node would break the saved paths of a job that resumes from a checkpoint.
func (f *Fleet) takeOwnPrefix(parent, temporary string, present []string) (p prefixPlace, err error) {
	lacks := func(has func(reservation) bool) (host string) {
		if i := slices.IndexFunc(present, func(host string) bool { return !has(f.tracker.reservationOf(host)) }); i >= 0 {
			return present[i]
		}
		return ""
	}
	const here = "this machine"
	isHere := func(host string) bool { return host == os.Getenv("SLURMD_NODENAME") || isLocal(host) }
	apart := owned.Private(f.Dir) != nil && !slices.ContainsFunc(f.hosts, isHere) // as a login node is

	p.Base = scratch.BaseIn(parent)
	host := lacks(func(o reservation) bool { return o.Base })
	if host == "" && p.Base.Make() != nil {
		host = here
	}
	if host != "" {
		p.HandedOut = p.Base.HandedOut()
		if err := scratch.CheckHandedOut(p.HandedOut); err != nil {
			return p, err
		}
		temporary, p.Base = fmt.Sprintf("%q is not your own directory on %s (have it removed)", p.Base, host), p.Base.Spare()
	}
	if temporary == "" {
		if host = lacks(func(o reservation) bool { return o.Stable }); host == "" && apart {
			if stable := p.Base.ShareStable(); stable != nil {
				f.reserved = append(f.reserved, stable)
			} else {
				host = here
			}
		}
		if host != "" {
			temporary = fmt.Sprintf("%q is taken on %s", p.Base.Stable(), host)
		} else if p.State, err = f.stableName(p.Base); err != nil {
			temporary = fmt.Sprintf("the lasting one's name cannot be kept (%v)", err)
		}
	}
	if temporary != "" {
		p.State = p.Base.NewName()
	}
	if f.Prefix = supervisor.SlotDir(p.State, 0).Mount(); temporary != "" {
		f.notify("this launch's prefix is temporary, since %s: paths under it will not work in later jobs, so do not store them", temporary)
	}
	if !apart {
		return p, nil
	}
	return p, f.reserve(p)
}

func (f *Fleet) stableName(base scratch.Base) (string, error) {
	if f.Remote {
		return base.StableName()
	}
	name, noHome := base.StableNameHere()
	if noHome == nil {
		return name, nil
	}
	f.notify("this launch's prefix is temporary, since the lasting one's name cannot be kept (%v): paths under it work only until %q is removed", noHome, base)
	return base.StableNameWithin()
}

// reserve makes the launch's directories on a machine that is none of its hosts, since the command is given their names here too.
func (f *Fleet) reserve(p prefixPlace) error {
	if err := p.Base.Make(); err != nil {
		return fmt.Errorf("--tmp-dir: %w", err)
	}
	dirs := []string{f.Dir}
	if !p.isStable() { // which is held already
		dirs = append(dirs, p.State)
	}
	for _, dir := range dirs {
		own, err := scratch.Make(dir)
		if err != nil {
			return fmt.Errorf("--tmp-dir: %w", err)
		}
		f.reserved = append(f.reserved, own)
	}
	return f.barPrefix()
}

// barPrefix has the prefix give errors on a machine where it is reserved, and sets wasTried.
//
// Programs swallow those errors, but Linux sets the access time of a symlink that is followed, if that is no later than
// its change time. Other launches may share the links, so this one changes only the latter.
func (f *Fleet) barPrefix() error {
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
