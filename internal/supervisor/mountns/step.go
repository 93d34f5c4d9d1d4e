package mountns

import (
	"fmt"
	"os"
	"path/filepath"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/mounttable"
)

// A mountKey is what two namespaces have in common if the same thing was mounted in each. It leaves out the
// device, since a plugin may give every step an empty tmpfs, and then the cache's step has one that does as well.
type mountKey struct{ point, root, fsType, source string }

// checkStepMounts returns an error if this process has a mount that it would lose in the namespace of the node in dir.
// A plugin such as uenv mounts software in the ranks' step alone. Without it they would run the next match on their PATH.
func checkStepMounts(dir job.Dir) error {
	origin, _ := os.Readlink(link(dir, "origin"))
	if own, _ := os.Readlink("/proc/self/ns/mnt"); own == origin {
		return nil
	}
	keeper, err := os.Readlink(link(dir, "exe"))
	if err != nil {
		return err
	}
	// The machine's own mounts come and go in both namespaces, so only those count that are here before and after.
	var tables [3]map[mountKey]int
	for i, process := range []string{"/proc/self", filepath.Dir(keeper), "/proc/self"} {
		if tables[i], err = countMounts(process); err != nil {
			return err
		}
	}
	before, theirs, after := tables[0], tables[1], tables[2]
	for m, count := range before {
		// A step's own mount of the prefix has the same key as the node's.
		if min(count, after[m]) > theirs[m] {
			return fmt.Errorf("it would lose its step's mount on %q in the namespace that a tree in place needs; "+
				"leave out the flag that puts that tree in place, and name its files by {treecache}", m.point)
		}
	}
	return nil
}

func countMounts(procDir string) (map[mountKey]int, error) {
	mounts, err := mounttable.Of(procDir, nil)
	counts := map[mountKey]int{}
	for _, m := range mounts {
		counts[mountKey{m.Mountpoint, m.Root, m.FSType, m.Source}]++
	}
	return counts, err
}
