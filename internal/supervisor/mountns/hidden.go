package mountns

import (
	"fmt"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/fstype"
	"kestrel.example/treecache/internal/sys/mounttable"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A centre's cover spreads into the namespaces of the job's other launches. There it hides any bind below it, and shows another view.

// isBind reports whether m shows a cache in place, and isCover whether a job's holder has made it.
func isBind(m *mountinfo.Info) bool {
	return fstype.Of(m.FSType).Class == fstype.Own && m.Root == m.Mountpoint
}
func isCover(m *mountinfo.Info) bool {
	return isBind(m) && strings.HasPrefix(m.Source, rpc.SourcePrefix)
}

func isOwnBindBelow(m *mountinfo.Info, dir string) bool {
	return isBind(m) && !isCover(m) && m.Mountpoint != dir && job.Within(m.Mountpoint, dir)
}

// WouldHide reports whether covers on dirs would hide a bind of another launch on this machine.
func WouldHide(dirs []string) bool {
	if len(dirs) == 0 {
		return false
	}
	seen := map[string]bool{"": true}
	return slices.ContainsFunc(procfs.Others(), func(pid int) bool {
		namespace := procfs.Link(pid, "ns/mnt")
		if seen[namespace] {
			return false
		}
		table, err := mounttable.Of(procfs.Dir(pid), nil)
		seen[namespace] = err == nil
		return slices.ContainsFunc(table, func(m *mountinfo.Info) bool {
			return slices.ContainsFunc(dirs, func(dir string) bool { return isOwnBindBelow(m, dir) })
		})
	})
}

// checkShown returns an error if a cover in table hides the bind on point, as it does unless that was made on top of it.
func checkShown(table []*mountinfo.Info, point string) error {
	parents := map[int]int{}
	for _, m := range table {
		if m.Parent != m.ID {
			parents[m.ID] = m.Parent
		}
	}
	for _, cover := range table {
		if !isCover(cover) {
			continue
		}
		hidden, shown := false, false
		for _, m := range table {
			if m.Mountpoint == point && isOwnBindBelow(m, cover.Mountpoint) {
				below := m.ID
				for below != 0 && below != cover.ID {
					below = parents[below]
				}
				hidden, shown = hidden || below == 0, shown || below != 0
			}
		}
		if hidden && !shown {
			return fmt.Errorf("the cache no longer covers %q, since another launch of this job has cached %q in place", point, cover.Mountpoint)
		}
	}
	return nil
}
