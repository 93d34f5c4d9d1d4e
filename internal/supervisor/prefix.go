package supervisor

import (
	"os"
	"path/filepath"
)

// A rank that outlives its node's mount would take an empty directory for missing
// files. So for each name in "/", the directory under the mount holds a symlink of that
// name that points to itself, and every path that could exist gives ELOOP. Taking away the
// directory's permissions would not do: root ignores them, and fusermount must enter it.

// Obstruct fills a bare mount point. One with a dead mount on it was filled before.
func Obstruct(point string) {
	top, _ := os.ReadDir("/")
	for _, e := range top {
		_ = os.Symlink(e.Name(), filepath.Join(point, e.Name())) // a node is of use even without them
	}
}

// removeMountPoint removes a bare mount point, and nothing in it but what Obstruct has put there.
func removeMountPoint(point string) error {
	entries, _ := os.ReadDir(point) // its removal reports any trouble
	for _, e := range entries {
		p := filepath.Join(point, e.Name())
		if target, _ := os.Readlink(p); target == e.Name() {
			_ = os.Remove(p)
		}
	}
	if err := os.Remove(point); !os.IsNotExist(err) {
		return err
	}
	return nil
}
