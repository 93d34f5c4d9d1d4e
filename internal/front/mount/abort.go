package mount

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// OpenAbort opens the file to which any write makes all calls on the mount at point fail, though its
// front still holds the connection. Only a machine that mounts fusectl, as systemd does, has one.
func OpenAbort(point string) (*os.File, error) {
	var s unix.Statx_t
	if !mounted(point) || unix.Statx(unix.AT_FDCWD, point, unix.AT_STATX_DONT_SYNC, 0, &s) != nil {
		return nil, os.ErrNotExist
	}
	return os.OpenFile(fmt.Sprintf("/sys/fs/fuse/connections/%d/abort", s.Dev_minor), os.O_WRONLY, 0)
}
