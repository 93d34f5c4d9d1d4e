package launch

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/hosts"
	"kestrel.example/treecache/internal/launch/scratch"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/supervisor"
	"kestrel.example/treecache/internal/sys/owned"
)

// takeOwnPrefix gives a launch a prefix in o.Parent. See whyTemporary for temporary. It is for when most hosts are listening.
//
// The job gets the stable prefix if every host that is present holds it. Silent hosts do not
// count, or one dead node would break the saved paths of a job that resumes from a checkpoint.
func (f *Fleet) takeOwnPrefix(o Options, temporary string, present []string) (p prefixPlace, err error) {
	lacks := func(has func(reservation) bool) (host string) {
		if i := slices.IndexFunc(present, func(host string) bool { return !has(f.tracker.reservationOf(host)) }); i >= 0 {
			return present[i]
		}
		return ""
	}
	const here = "this machine"
	apart := f.isApart()
	if apart && wrap.WorksHere(f.command) {
		return p, wrap.ErrOutsideHosts
	}

	p.Base = scratch.BaseIn(o.Parent)
	if err := p.Base.Make(); err != nil && job.AtSite() { // a site has no spare base
		return p, err
	}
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
		} else if p.State, p.HandedOut, err = f.stableName(p.Base, o.Quiet); err != nil {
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

// PrepareHome makes what a launch on a needs in the user's home. Call it before the plan, since the job may cache the home.
func PrepareHome(a Allocation, parent string) {
	switch base := scratch.BaseIn(parent); { // the launch reports any failure
	case whyTemporary(a, parent) != "":
	case a.Remote():
		_, _ = base.StableName()
	default:
		_, _ = base.StableNameHere()
	}
}

// stableName returns the launch's name in base, and all those that the user's launches may have given out.
func (f *Fleet) stableName(base scratch.Base, quiet bool) (name string, handedOut []string, err error) {
	atHome := base.StableNameHere
	if f.Remote {
		atHome = base.StableName
	}
	name, noHome := atHome()
	if noHome == nil {
		return name, base.HandedOut(), nil
	} else if f.Remote {
		return "", nil, noHome
	}
	if !quiet {
		f.notify("this launch's prefix is temporary, since the lasting one's name cannot be kept (%v): paths under it work only until %q is removed", noHome, base)
	}
	name, err = base.StableNameWithin()
	return name, nil, err
}

// reserve makes the launch's directories on a machine that is none of its hosts, since the command is given their names here too.
func (f *Fleet) reserve(p prefixPlace) error {
	if err := p.Base.Make(); err != nil {
		return fmt.Errorf("--tmp-dir: %w", err)
	}
	err := f.reserveDir()
	if err == nil && !p.isStable() { // which is held already
		err = f.hold(p.State)
	}
	if err != nil {
		return err
	}
	if err := os.MkdirAll(f.Prefix, 0o700); err != nil {
		return fmt.Errorf("--tmp-dir: %w", err)
	}
	supervisor.Obstruct(f.Prefix)
	return cmp.Or(p.linkOtherNames(), f.linkLastingProgram())
}

// linkLastingProgram is for mpirun's srun, which may look for the daemons' wrapper on this machine.
func (f *Fleet) linkLastingProgram() error {
	self, err := os.Executable()
	if err = cmp.Or(err, os.MkdirAll(filepath.Dir(f.LastingProgram()), 0o700)); err != nil {
		return err
	}
	return linkOnce(self, f.LastingProgram())
}

// isApart reports whether this machine is none of the launch's hosts, as a login node is.
func (f *Fleet) isApart() bool {
	return owned.Private(f.Dir) != nil && !slices.ContainsFunc(f.hosts, isHere)
}

// isHere reports whether one of a job's hosts is this machine.
func isHere(host string) bool { return host == os.Getenv("SLURMD_NODENAME") || hosts.IsLocal(host) }

// reserveDir makes the launch's own directory on such a machine. It has a link to the ranks' wrapper, which srun may look for here.
func (f *Fleet) reserveDir() error {
	self, err := os.Executable()
	if err = cmp.Or(err, f.hold(f.Dir)); err != nil {
		return err
	}
	return cmp.Or(os.Mkdir(filepath.Dir(f.Program()), 0o700), os.Symlink(self, f.Program()))
}

// hold makes a directory, which lasts until release.
func (f *Fleet) hold(dir string) error {
	own, err := scratch.Make(dir)
	if err != nil {
		return fmt.Errorf("--tmp-dir: %w", err)
	}
	f.reserved = append(f.reserved, own)
	return nil
}

// release removes the launch's directories on this machine, but for an agent's.
func (f *Fleet) release() (err error) {
	for _, c := range append(f.reserved, f.claim) {
		err = errors.Join(err, c.Remove())
	}
	return err
}
