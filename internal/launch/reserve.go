package launch

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"kestrel.example/treecache/internal/launch/scratch"
	"kestrel.example/treecache/internal/owned"
)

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

// release removes the launch's directories on this machine, but for an agent's.
func (f *Fleet) release() (err error) {
	for _, c := range append(f.reserved, f.claim) {
		err = errors.Join(err, c.Remove())
	}
	return err
}
