package launch

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/scratch"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/supervisor"
)

// A prefixPlace says where a launch's nodes live, and so where its prefix is. It is the same on every host.
// A launch on a centre's prefix has the zero value, since ranks are given no path that leads to its nodes.
type prefixPlace struct {
	Base scratch.Base
	// State holds the nodes' directories.
	State string
	// HandedOut is that of the usual base, if the launch has its stable prefix or cannot have that base at all.
	HandedOut []string
}

func (p prefixPlace) isStable() bool { return filepath.Dir(p.State) == p.Base.Stable() }

// linkOtherNames has the user's other stable names lead to a stable p, so that a path stored on a login node works in a job, and the reverse.
func (p prefixPlace) linkOtherNames() error {
	for _, name := range p.HandedOut {
		if p.isStable() && name != p.State {
			if err := linkOnce(p.State, name); err != nil {
				return err
			}
		}
	}
	return nil
}

// linkOnce makes a symlink, unless another launch that shares its directory has.
func linkOnce(target, name string) error {
	if err := os.Symlink(target, name); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// A hostPrefix is an agent's hold on its launch's prefixPlace.
type hostPrefix struct {
	dir   string // the launch's own
	claim *scratch.Claim
}

// offer notes in o what this host could give a launch with those settings.
// At a site it fails if that is not the site's base, since any other would be open to other users.
func (h *hostPrefix) offer(s AgentSettings, o *reservation) error {
	switch {
	case !s.OwnPrefix:
		return nil
	case s.AtSite != job.AtSite():
		return errors.New("only one of this host and the launching machine has a site installation; launch from one of the hosts, and list only hosts like it")
	}
	base := scratch.BaseIn(filepath.Dir(h.dir))
	err := base.Make()
	if err != nil && s.AtSite {
		return err
	}
	if err == nil && s.Stable {
		h.claim = base.MakeStable()
	}
	o.Base, o.Stable = err == nil, h.claim != nil
	return nil
}

// take returns the directory of the host's nodes, given the launcher's choice.
func (h *hostPrefix) take(p prefixPlace) (state string, err error) {
	switch {
	case p.State == "":
		return h.dir, nil
	case !p.isStable():
		_ = h.claim.Remove() // another launch may have use for it
		h.claim = nil
	}
	if err = cmp.Or(scratch.CheckHandedOut(p.HandedOut), p.Base.Make()); err == nil && !p.isStable() {
		h.claim, err = scratch.Make(p.State)
	}
	if err != nil {
		return "", fmt.Errorf("make the prefix: %w", err)
	} else if h.claim == nil {
		return "", fmt.Errorf("%q, where the other hosts have their prefix, is taken here", p.Base.Stable())
	}
	// Ranks find their node through a link in the launch's own directory. By the stable name
	// they could join the node of another job, with another snapshot.
	node := os.Symlink(string(supervisor.SlotDir(p.State, 0)), string(supervisor.SlotDir(h.dir, 0)))
	bin := filepath.Dir(wrap.ProgramName) // see Cache.lastingProgram
	return p.State, cmp.Or(node, os.MkdirAll(p.State, 0o700), os.Symlink(filepath.Join(h.dir, bin), filepath.Join(p.State, bin)), p.linkOtherNames())
}
