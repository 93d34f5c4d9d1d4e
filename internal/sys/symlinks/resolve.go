// Package symlinks follows the symlinks in a path one step at a time, so that the caller decides which steps are looked at.
package symlinks

import (
	"path"
	"strings"
)

// Resolve returns where name leads. It calls readLink for each step on the way,
// which returns "" for anything but a symlink.
func Resolve(name string, readLink func(step string) string) string {
	const mostLinks = 40
	resolved, rest := "/", name
	for links := 0; rest != "" && links < mostLinks; {
		var first string
		first, rest, _ = strings.Cut(rest, "/")
		resolved = path.Join(resolved, first)
		if target := readLink(resolved); target != "" {
			links++
			resolved, rest = path.Dir(resolved), target+"/"+rest
			if path.IsAbs(target) {
				resolved = "/"
			}
		}
	}
	return path.Join(resolved, rest)
}
