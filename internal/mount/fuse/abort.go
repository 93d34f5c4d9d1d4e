package fuse

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// OpenAbort opens the file to which any write makes all calls on the mount at point fail, though its mount process still holds
// the connection. It returns nil if no call is waiting, or the machine does not mount fusectl, as systemd does.
func OpenAbort(point string) *os.File {
	var s unix.Statx_t
	if !mounted(point) || unix.Statx(unix.AT_FDCWD, point, unix.AT_STATX_DONT_SYNC, 0, &s) != nil {
		return nil
	}
	controls := fmt.Sprintf("/sys/fs/fuse/connections/%d/", s.Dev_minor)
	if waiting, err := os.ReadFile(controls + "waiting"); err != nil || string(waiting) == "0\n" {
		return nil
	}
	abort, _ := os.OpenFile(controls+"abort", os.O_WRONLY, 0) // the mount may just have gone
	return abort
}
