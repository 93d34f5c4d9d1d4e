package versions

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Resolve returns the path, absolute and free of symlinks, of the version that file leads to.
//
// In a sticky directory nobody else can replace the link, but anybody can have made the
// directory that it leads into, or make it again after a purge. That is refused.
func Resolve(file string) (string, error) {
	name, err := filepath.Abs(file)
	if err != nil {
		return "", err
	}
	version, err := filepath.EvalSymlinks(name)
	for links := 0; err == nil && links < 40; links++ {
		target, notLink := os.Readlink(name)
		if notLink != nil {
			break
		}
		parent, base := filepath.Split(name)
		if filepath.Dir(target) == Dir(base) {
			err = checkMaker(name, parent, Dir(name), filepath.Dir(version), version)
		}
		if name = target; !filepath.IsAbs(target) {
			name = parent + target
		}
	}
	return version, err
}

// checkMaker returns an error if link is in a sticky parent, and any of the way that it leads is a third user's.
func checkMaker(link, parent string, way ...string) error {
	if info, err := os.Stat(parent); err != nil || info.Mode()&fs.ModeSticky == 0 {
		return err
	}
	var maker, st syscall.Stat_t
	err := syscall.Lstat(link, &maker)
	for i := 0; i < len(way) && err == nil; i++ {
		if err = syscall.Lstat(way[i], &st); err == nil && st.Uid != maker.Uid && st.Uid != 0 && int(st.Uid) != os.Geteuid() {
			err = fmt.Errorf("%q belongs to another user (%d), who could have replaced it: save it again under another name", way[i], st.Uid)
		}
	}
	if err != nil {
		return fmt.Errorf("snapshot %q: %w", link, err)
	}
	return nil
}
