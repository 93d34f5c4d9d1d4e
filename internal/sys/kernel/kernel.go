// Package kernel tells the running kernel's version. Vendors bring features back to old ones, so that proves only what a kernel has.
package kernel

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// IsAtLeast reports whether this is that version of Linux, or a later one.
func IsAtLeast(major, minor int) bool {
	var name unix.Utsname
	var ownMajor, ownMinor int
	_ = unix.Uname(&name) // cannot fail
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &ownMajor, &ownMinor)
	return ownMajor > major || ownMajor == major && ownMinor >= minor
}
