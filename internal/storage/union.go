package storage

import (
	"fmt"
	"strings"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// freshNames is fresh for the proof of a directory's names. mergerfs lists those of all its branches,
// but shows the times of only one. So the stat gets those of any branch that has changed since the instant.
func (c *call) freshNames(h *handle) (stat, error) {
	st, err := c.fresh(h)
	if err != nil || h.mount.fsType != "fuse.mergerfs" || c.pinning {
		return st, err
	}
	const longestValue = 64 << 10
	value := make([]byte, longestValue)
	n, err := unix.Getxattr(h.procPath(), "user.mergerfs.allpaths", value)
	if err != nil {
		return st, c.failed("ask mergerfs for the branches of", h, err)
	}
	branches := strings.FieldsFunc(string(value[:n]), func(r rune) bool { return r == 0 })
	for _, branch := range branches {
		var x unix.Statx_t
		if err := unix.Statx(unix.AT_FDCWD, branch, unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, &x); err != nil {
			if len(branches) == 1 { // so the pool has shown its times
				break
			}
			return st, fmt.Errorf("mergerfs hides changes in its branch %q, which is out of reach: %s", branch, err.Error())
		}
		if ctime := (item.Timestamp{Sec: x.Ctime.Sec, Nsec: x.Ctime.Nsec}); c.old(h.mount, st.Ctime) && !c.old(h.mount, ctime) {
			st.Ctime, st.Mtime = ctime, item.Timestamp{Sec: x.Mtime.Sec, Nsec: x.Mtime.Nsec}
		}
	}
	return st, nil
}
