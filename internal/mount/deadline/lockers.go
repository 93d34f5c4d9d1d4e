package deadline

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A call that would make a name locks its directory before it is refused. While it waits for that lock behind
// a slow request, it makes none of its own, and keeps all later lookups there waiting too.

// lockers finds such calls. A look at all threads would cost too much for each slow request,
// so it looks only at the processes that have lately used the mount. The zero value is ready.
type lockers struct {
	// users are threads. Each takes the place of an earlier one with the same remainder.
	users  [1024]atomic.Uint32
	latest look[[]string]
}

func (ls *lockers) noteUser(c procfs.Thread) { ls.users[int(c)%len(ls.users)].Store(uint32(c)) }

// want reports whether a call has the lock of dir or waits for it, by the prefix or in place.
// It goes by a look that is younger than fresh.
func (ls *lockers) want(dir ask.Inode, fresh time.Duration) bool {
	return slices.ContainsFunc(ls.latest.within(fresh, ls.findDirs), func(locked string) bool { return strings.HasSuffix(locked, dir.Path()) })
}

func (ls *lockers) findDirs() (dirs []string) {
	seen := map[procfs.Thread]bool{}
	for i := range ls.users {
		user := procfs.Thread(ls.users[i].Load())
		if user == 0 {
			continue
		}
		if process := user.Process(); process != 0 && !seen[process] {
			seen[process] = true
			for _, c := range procfs.SleepersOf(process) {
				if dir := dirLockedBy(c, c.CallNow()); dir != "" {
					dirs = append(dirs, dir)
				}
			}
		}
	}
	return dirs
}

// dirLockedBy returns the directory in which c's call would make a name, or "". Other writes are refused before they take a lock.
func dirLockedBy(c procfs.Thread, call procfs.SystemCall) string {
	if !call.Creates() && !call.MakesSymlink() && !call.MakesLink() {
		return ""
	}
	paths := c.PathsOf(call)
	if made := cmp.Or(paths.NewPath, paths.Path); made != "" {
		return path.Dir(path.Clean(made))
	}
	return ""
}
