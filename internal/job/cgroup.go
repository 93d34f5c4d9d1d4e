package job

import (
	"io/fs"
	"iter"
	"path"
	"slices"
	"strings"
)

// controlGroups yields the directory of this process's group for a controller, and those of its ancestors, on the
// machine whose files are in root. With each comes whether it is of version 1, whose files may have other names.
func controlGroups(root fs.FS, controller string) iter.Seq2[string, bool] {
	return func(yield func(dir string, old bool) bool) {
		for line := range strings.Lines(textOf(root, "proc/self/cgroup")) {
			_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
			controllers, group, _ := strings.Cut(line, ":")
			top, old := "sys/fs/cgroup", slices.Contains(strings.Split(controllers, ","), controller)
			if old {
				top += "/" + controller
			} else if controllers != "" {
				continue
			}
			for dir := path.Join(top, group); strings.HasPrefix(dir, top); dir = path.Dir(dir) {
				if !yield(dir, old) {
					return
				}
			}
		}
	}
}

// textOf returns "" for a file that this kernel or group lacks.
func textOf(root fs.FS, name string) string {
	text, _ := fs.ReadFile(root, name)
	return string(text)
}
