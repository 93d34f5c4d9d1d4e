package job

import (
	"io/fs"
	"path"
	"slices"
	"strings"
)

// HasCPUQuota reports whether this process's control group, or one of its ancestors, limits
// its CPU time on the machine whose files are in root.
func HasCPUQuota(root fs.FS) bool {
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // a kernel may have none
	for line := range strings.Lines(string(groups)) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(line, ":")
		top, file := "sys/fs/cgroup", "/cpu.max"
		if slices.Contains(strings.Split(controllers, ","), "cpu") {
			top, file = "sys/fs/cgroup/cpu", "/cpu.cfs_quota_us"
		} else if controllers != "" {
			continue
		}
		for dir := path.Join(top, group); strings.HasPrefix(dir, top); dir = path.Dir(dir) {
			text, _ := fs.ReadFile(root, dir+file) // a group may have no such file
			if quota, _, _ := strings.Cut(string(text), " "); numberAfter(quota, "") > 0 {
				return true
			}
		}
	}
	return false
}
