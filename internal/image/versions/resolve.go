package versions

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/sys/owned"
	"kestrel.example/treecache/internal/sys/symlinks"
)

// Resolve returns the path, absolute and free of symlinks, of the version that file leads to. It
// refuses what another user could have put in the way of that name, as after a purge of scratch.
func Resolve(file string) (string, error) {
	return symlinks.Steadily(file, func() (string, error) { return resolveOnce(file) })
}

func resolveOnce(file string) (string, error) {
	name, err := filepath.Abs(file)
	if err != nil {
		return "", err
	}
	storage.Renew(name)
	steps := followAfresh(name)
	version, err := filepath.EvalSymlinks(name)
	if err != nil {
		return "", err
	}
	for _, step := range steps {
		parent, base := filepath.Split(step.name)
		var way []string
		if filepath.Dir(step.target) == Dir(base) {
			way = []string{Dir(step.name), filepath.Dir(version), version}
		}
		if err := checkMakers(parent, step.name, way); err != nil {
			return "", fmt.Errorf("snapshot %q: %w", file, err)
		}
	}
	if err := owned.NoStrangers(name); errors.Is(err, owned.ErrForeign) {
		return "", fmt.Errorf("snapshot %q: %w; if it is the one that you mean, copy it to a directory of your own", file, err)
	} else if err != nil {
		return "", err
	}
	return version, nil
}

// A hop is one name in a chain of symlinks. The last has no target.
type hop struct{ name, target string }

// followAfresh returns the chain that begins at name, as storage has it now.
func followAfresh(name string) (chain []hop) {
	const mostLinks = 40
	for range mostLinks {
		target, notLink := readlinkAfresh(name)
		chain = append(chain, hop{name, target})
		if notLink != nil {
			break
		}
		parent, _ := filepath.Split(name)
		if name = target; !filepath.IsAbs(target) {
			name = parent + target
		}
	}
	return chain
}

// checkMakers returns an error if name, which is in parent, or any of the way from it to its version,
// is another user's than those who are trusted with that name.
func checkMakers(parent, name string, way []string) error {
	dir, err := os.Stat(parent)
	if err != nil || othersCanReplaceIn(dir) { // who can write there is trusted with the name itself
		return err
	}
	trusted := []uint32{0, uint32(os.Geteuid()), owner(dir)}
	for _, step := range append([]string{name}, way...) {
		info, err := os.Lstat(step)
		if err != nil {
			return err
		}
		if step == name && dir.Mode()&0o002 == 0 { // not just anybody can have made it
			trusted = append(trusted, owner(info))
		}
		if !slices.Contains(trusted, owner(info)) {
			return fmt.Errorf("%q belongs to another user (%d), who could have put it there in place of the one that you mean; "+
				"save or copy the snapshot to a directory of your own", step, owner(info))
		}
	}
	return nil
}

func owner(info fs.FileInfo) uint32 { return info.Sys().(*syscall.Stat_t).Uid }

func othersCanReplaceIn(dir fs.FileInfo) bool {
	return dir.Mode()&0o022 != 0 && dir.Mode()&fs.ModeSticky == 0
}
