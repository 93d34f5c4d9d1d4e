package storage

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// MountPoints returns where the shared storage that holds paths is mounted, or
// was before it was lost. It does not touch that storage.
func (r *Reader) MountPoints(paths []string) (points []string) {
	table, err := r.mounts.current()
	if err != nil {
		return nil
	}
	for _, p := range paths {
		if m := table.covering(table.followLocalLinks(p)); m.class == shared && !slices.Contains(points, m.point) {
			points = append(points, m.point)
		}
	}
	return points
}

// MountOf returns where the file system that holds a path with no symlinks is mounted. It does not touch storage.
func (r *Reader) MountOf(path string) string {
	table, err := r.mounts.current()
	if err != nil {
		return "/"
	}
	return table.covering(path).point
}

// CheckMount returns nil once shared storage at point has answered this machine.
// It costs one operation, fetches nothing, and hangs if the mount does.
func (r *Reader) CheckMount(point string) error {
	_, _ = r.mounts.current() // to learn of a cover; any error is reported below
	fd, err := r.mounts.openBeneath(unix.AT_FDCWD, point, point, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC)
	if err == nil {
		err = unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_CTIME, new(unix.Statx_t))
		_ = unix.Close(fd)
	}
	if err != nil {
		return &opError{"stat", point, err}
	}
	table, err := r.mounts.current()
	if m := table[point]; err == nil && (m == nil || m.class != shared || m.lost) {
		return fmt.Errorf("no shared storage is mounted on %q", point)
	}
	return err
}
