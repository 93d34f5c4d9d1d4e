package supervisor

import (
	"os"
	"path/filepath"
)

// A rank that outlives its node's mount would take an empty directory for missing
// files. So the bare mount point has a symlink to itself for each name in "/", and
// every path that could exist gives ELOOP. No mode can do as much: root ignores it,
// and fusermount wants to enter the directory.

// obstruct fills a bare mount point. One with a dead mount on it was filled before.
func obstruct(point string) {
	top, _ := os.ReadDir("/")
	for _, e := range top {
		_ = os.Symlink(e.Name(), filepath.Join(point, e.Name())) // a node is of use even without them
	}
}

// removeMountPoint removes a bare mount point, and nothing in it but what obstruct has put there.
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
