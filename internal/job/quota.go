package job

import (
	"io/fs"
	"strings"
)

// HasCPUQuota reports whether this process's control group, or one of its ancestors, limits
// its CPU time on the machine whose files are in root.
func HasCPUQuota(root fs.FS) bool {
	for dir, old := range controlGroups(root, "cpu") {
		file := "/cpu.max"
		if old {
			file = "/cpu.cfs_quota_us"
		}
		if quota, _, _ := strings.Cut(textOf(root, dir+file), " "); numberAfter(quota, "") > 0 {
			return true
		}
	}
	return false
}
