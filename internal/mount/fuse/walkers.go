package fuse

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/procfs"
)

// A mkdir locks its directory, even on a read-only mount, and can wait long for a lookup there. Walks
// then queue behind it in the kernel, and make no request until it ends. Only /proc tells them from later
// calls, which must have a wait of their own, or errors would outlast an outage.

// A walk tells one of a thread's calls from the next, as far as /proc can.
type walk struct {
	systemCall
	path string
}

func (w walk) isHidden() bool { return w.number == unknownCall }

func (w walk) passes(name string) bool { return strings.Contains("/"+w.path+"/", "/"+name+"/") }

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

func (c caller) walkOf(call systemCall) walk {
	if slices.Contains(pathCalls, call.number) {
		return walk{call, c.pathIn(call)}
	}
	return walk{systemCall: call}
}

// A pathCall is a call that names a path, or else zero. Two that differ are not the same call.
type pathCall struct {
	number int
	// These are absolute, but not clean. Only link and rename have a newPath.
	path, newPath string
}

// pathCall is zero too if /proc hides it.
func (c caller) pathCall() pathCall { return c.pathsOf(c.call()) }

// awaitPathCall is pathCall for an answer that depends on it, so a path that is slow to read is not taken for a hidden one.
func (c caller) awaitPathCall(patience time.Duration) (pathCall, error) {
	call := c.call()
	return awaitPaths(patience, func() pathCall { return c.pathsBy(c.readPathIn, call) })
}

// awaitPaths returns what read does, or fails if that takes too long.
func awaitPaths(patience time.Duration, read func() pathCall) (pathCall, error) {
	result := make(chan pathCall, 1)
	go func() { result <- read() }()
	if found, ok := receiveAwake(result, max(patience, procPatience)); ok {
		return found, nil
	}
	return pathCall{}, errors.New("the process's memory stayed locked, so the path by which it came to this symlink is not known")
}

func (c caller) pathsOf(call systemCall) pathCall { return c.pathsBy(c.pathIn, call) }

func (c caller) pathsBy(pathIn func(systemCall) string, call systemCall) pathCall {
	found, at := pathCall{number: call.number}, slices.Contains(atCalls, call.number)
	switch {
	case call.makesSymlink(): // whose target is only text
		found.path = c.absolutePathIn(pathIn, call.args[1:], call.number == unix.SYS_SYMLINKAT)
	case slices.Contains(pathCalls, call.number):
		found.path = c.absolutePathIn(pathIn, call.args[:], at)
	}
	if found.path == "" {
		return pathCall{}
	}
	if slices.Contains(twoPathCalls, call.number) {
		rest := call.args[1:]
		if at {
			rest = rest[1:]
		}
		found.newPath = c.absolutePathIn(pathIn, rest, at)
	}
	return found
}

// absolutePathIn returns the path that args begin with, after a directory's descriptor if at is set, or "" if that is hidden.
func (c caller) absolutePathIn(pathIn func(systemCall) string, args []uint64, at bool) string {
	var call systemCall
	copy(call.args[:], args)
	name := pathIn(call)
	if name == "" || path.IsAbs(name) {
		return name
	}
	from := "cwd"
	if fd := int32(args[0]); at && fd != unix.AT_FDCWD {
		from = fmt.Sprint("fd/", fd)
	}
	dir, err := os.Readlink(c.path(from))
	if err != nil {
		return ""
	}
	return strings.TrimSuffix(dir, "/") + "/" + name
}

// walkers are the threads that may be queued for a directory, at one look.
type walkers map[caller]walker

type walker struct {
	walk
	// sleeps changes each time that the thread goes to sleep.
	sleeps string
}

func findWalkers() walkers {
	var looks sync.WaitGroup
	var mu sync.Mutex // guards found
	found := walkers{}
	for _, c := range sleepers() {
		looks.Go(func() {
			call := parseCall(c.file("syscall"))
			if _, isRead := c.startOf(call); !isRead && call.number != pageFault {
				sleeps := procfs.StatusOf(int(c)).Field("voluntary_ctxt_switches")
				w := walker{c.walkOf(call), sleeps}
				mu.Lock()
				defer mu.Unlock()
				found[c] = w
			}
		})
	}
	looks.Wait()
	return found
}

// A queue is what /proc shows of the walks that wait in the kernel.
type queue struct {
	// These are findWalkers and a caller's present walk, but in tests.
	find   func() walkers
	walkOf func(caller) walk
	latest look[walkers]
}

func newQueue() *queue {
	return &queue{find: findWalkers, walkOf: func(c caller) walk { return c.walkOf(c.call()) }}
}

// include reports whether c may have been asleep in the call w.
func (ws walkers) include(c caller, w walk) bool {
	then, slept := ws[c]
	return slept && (then.walk == w || then.isHidden())
}

// show reports whether c was seen asleep in the call w.
func (ws walkers) show(c caller, w walk) bool { return w.path != "" && ws[c].walk == w }

// through returns those of ws whose path has a name in it.
func (ws walkers) through(name string) walkers {
	found := maps.Clone(ws)
	maps.DeleteFunc(found, func(_ caller, w walker) bool { return !w.passes(name) })
	return found
}

// endAt reports whether none of ws names a path that goes on beyond a directory of that name.
func (ws walkers) endAt(name string) bool {
	for _, w := range ws {
		if w.passes(name) && !endsAt(w.path, name) {
			return false
		}
	}
	return true
}

// endsAt reports whether a path has a name at its end, and only there.
func endsAt(whole, name string) bool {
	names := strings.Split(strings.TrimRight(whole, "/"), "/")
	return slices.Index(names, name) == len(names)-1
}

// mayAwait reports whether any of ws can have come to wait for a lookup of the call w, going by a later look.
// One that has slept on since was queued elsewhere, unless w has locked the directory anew.
func (ws walkers) mayAwait(w walk, later func() walkers) bool {
	for c, then := range ws {
		if then.path == "" {
			continue
		}
		if now := later()[c]; now.walk == then.walk && (now.sleeps != then.sleeps || w.creates()) {
			return true
		}
	}
	return false
}
