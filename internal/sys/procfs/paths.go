package procfs

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/kernel"
	"kestrel.example/treecache/internal/sys/timed"
)

// AskedPath returns the whole path that c's call names, or "" if that is hidden. A
// request holds only the one name that the kernel has come to.
func (c Thread) AskedPath() string { return c.PathIn(c.Call()) }

// PathIn is AskedPath for a call that c is in.
func (c Thread) PathIn(call SystemCall) string {
	switch first, second := call.Args[0], call.Args[1]; {
	case slices.Contains(atCalls, call.Number), int32(first) == unix.AT_FDCWD: // which is an address too
		return c.textAt(second)
	case call.NamesPath():
		return c.textAt(first)
	default:
		return Promptly(func() string { return cmp.Or(c.awaitTextAt(first), c.awaitTextAt(second)) })
	}
}

// textAt returns the C string at an address of c's, or "" if that is hidden or slow to read.
func (c Thread) textAt(address uint64) string {
	return Promptly(func() string { return c.awaitTextAt(address) })
}

// awaitTextAt is textAt with no bound. It waits while another of c's threads maps memory.
func (c Thread) awaitTextAt(address uint64) string {
	memory, err := os.Open(c.Path("mem"))
	if err != nil {
		return ""
	}
	defer memory.Close()
	return stringAt(memory, int64(address))
}

// stringAt reads a C string. It touches no page beyond its end, which could be a page of this mount.
func stringAt(memory *os.File, address int64) string {
	var text []byte
	for size := int64(os.Getpagesize()); address > 0 && len(text) < unix.PathMax; address += size - address%size {
		page := make([]byte, size-address%size)
		if _, err := memory.ReadAt(page, address); err != nil {
			break
		}
		part, _, ends := bytes.Cut(page, []byte{0})
		text = append(text, part...)
		if ends {
			return string(text)
		}
	}
	return ""
}

// pathCalls are the usual calls that name a path. Another's argument may be a page that waits for this mount.
var pathCalls = slices.Concat(atCalls, makingCalls, twoPathCalls, oldPathCalls, []int{
	unix.SYS_EXECVE, unix.SYS_CHDIR, unix.SYS_STATFS, unix.SYS_GETXATTR, unix.SYS_LGETXATTR, unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR,
	unix.SYS_TRUNCATE, unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR,
})

// oldPathCalls are those that newer architectures do not have.
var oldPathCalls = map[string][]int{"amd64": {
	2, 4, 6, 21, 89, // open, stat, lstat, access, readlink
	84, 85, 87, 133, // rmdir, creat, unlink, mknod
	90, 92, 94, 132, 235, // chmod, chown, lchown, utime, utimes
}}[runtime.GOARCH]

// atCalls have a directory's descriptor before their path. The numbers are those of renameat and futimesat.
var atCalls = append(map[string][]int{"amd64": {264, 261}, "arm64": {38}}[runtime.GOARCH],
	unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_READLINKAT, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2,
	unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_LINKAT, unix.SYS_RENAMEAT2, unix.SYS_EXECVEAT,
	unix.SYS_UNLINKAT, unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2, unix.SYS_FCHOWNAT, unix.SYS_UTIMENSAT)

// NamesPath reports whether a call is one of pathCalls.
func (s SystemCall) NamesPath() bool { return slices.Contains(pathCalls, s.Number) }

// A PathCall is a call that names a path, or else zero. Two that differ are not the same call.
type PathCall struct {
	Number int
	// These are absolute, but not clean. Only link and rename have a newPath.
	Path, NewPath string
}

// PathCall returns the paths of c's present call. It is zero too if /proc hides it.
func (c Thread) PathCall() PathCall { return c.PathsOf(c.Call()) }

// AwaitPathCall is pathCall for an answer that depends on it, so neither a thread that waits for a core
// nor a path that is slow to read is taken for a hidden one.
func (c Thread) AwaitPathCall(patience time.Duration) (PathCall, error) {
	look := c.read
	if !kernel.IsAtLeast(5, 7) { // where an execve holds a lock that the look needs
		look = c.file
	}
	return AwaitPaths(patience, func() PathCall {
		return c.pathsBy(c.awaitTextAt, callOnceAsleep(look, max(patience, Patience)))
	})
}

// AwaitPaths returns what read does, or fails if that takes too long.
func AwaitPaths(patience time.Duration, read func() PathCall) (PathCall, error) {
	if found, ok := timed.CallAwake(max(patience, Patience), read); ok {
		return found, nil
	}
	return PathCall{}, errors.New("the process could not be inspected in time, so the path by which it came to this symlink is not known")
}

// PathsOf returns the paths of a call that c is in.
func (c Thread) PathsOf(call SystemCall) PathCall { return c.pathsBy(c.textAt, call) }

func (c Thread) pathsBy(textAt func(address uint64) string, call SystemCall) PathCall {
	found, at := PathCall{Number: call.Number}, slices.Contains(atCalls, call.Number)
	switch {
	case call.MakesSymlink(): // whose target is only text
		found.Path = c.absolutePathIn(textAt, call.Args[1:], call.Number == unix.SYS_SYMLINKAT)
	case call.NamesPath():
		found.Path = c.absolutePathIn(textAt, call.Args[:], at)
	}
	if found.Path == "" {
		return PathCall{}
	}
	if slices.Contains(twoPathCalls, call.Number) {
		rest := call.Args[1:]
		if at {
			rest = rest[1:]
		}
		found.NewPath = c.absolutePathIn(textAt, rest, at)
	}
	return found
}

// absolutePathIn returns the path that args begin with, after a directory's descriptor if at is set, or "" if that is hidden.
func (c Thread) absolutePathIn(textAt func(address uint64) string, args []uint64, at bool) string {
	address := args[0]
	if at {
		address = args[1]
	}
	name := textAt(address)
	if name == "" || path.IsAbs(name) {
		return name
	}
	from := "cwd"
	if fd := int32(args[0]); at && fd != unix.AT_FDCWD {
		from = fmt.Sprint("fd/", fd)
	}
	dir, err := os.Readlink(c.Path(from))
	if err != nil {
		return ""
	}
	return strings.TrimSuffix(dir, "/") + "/" + name
}
