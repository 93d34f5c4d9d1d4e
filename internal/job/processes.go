package job

import (
	"errors"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/procfs"
)

// InUse reports whether another of the user's processes began with its prefix at or
// below dir. The mount must then stay: if it vanished, that process would take its files for missing.
func InUse(dir string) bool { return len(Users(dir)) > 0 }

// UsedByRanks is InUse for ranks and their descendants, and not for a shell that has merely kept the variables of `treecache start`.
func UsedByRanks(dir string) bool {
	return slices.ContainsFunc(Users(dir), func(pid int) bool { return Getenv(procfs.EnvironOf(pid), NodeVariable) != "" })
}

// Users returns those processes, in rising order of ID.
func Users(dir string) []int {
	return slices.DeleteFunc(procfs.Others(), func(pid int) bool { return !Uses(pid, dir) })
}

// Uses reports whether a process began with its prefix at or below dir.
func Uses(pid int, dir string) bool { return FirstUsed(pid, dir) == 0 }

// FirstUsed returns the index of the first of dirs that a process Uses, or -1.
func FirstUsed(pid int, dirs ...string) int {
	environ := procfs.EnvironOf(pid)
	prefix := Getenv(environ, PrefixVariable)
	if prefix == "" || Inherited(environ) {
		return -1
	}
	return slices.IndexFunc(dirs, func(dir string) bool { return Within(prefix, dir) && Shares(pid, prefix) })
}

// Shares reports whether prefix may mean the same to a process as to this one. It does not if each is
// in a job with a private /tmp. A step can have a mount of its own there, and a container only the mount.
func Shares(pid int, prefix string) bool {
	dirs := []string{filepath.Dir(prefix), prefix}
	if prefix == SitePrefix { // which every job has in the same directory
		dirs = dirs[1:]
	}
	return slices.ContainsFunc(dirs, func(dir string) bool {
		const flags = unix.AT_STATX_DONT_SYNC // so that no mount is asked
		var ours, theirs unix.Statx_t
		_ = unix.Statx(unix.AT_FDCWD, dir, flags, unix.STATX_INO, &ours) // it may be missing for both
		if err := unix.Statx(unix.AT_FDCWD, procfs.Path(pid, "root"+dir), flags, unix.STATX_INO, &theirs); err != nil {
			return !errors.Is(err, unix.ENOENT) || ours.Ino == 0
		}
		return ours.Ino == theirs.Ino && ours.Dev_major == theirs.Dev_major && ours.Dev_minor == theirs.Dev_minor
	})
}
