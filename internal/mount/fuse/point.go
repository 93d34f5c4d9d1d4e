package fuse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

const (
	device = "/dev/fuse"
	name   = "treecache"
)

// Connect is Supervision.Connect with no privilege.
func Connect(dir string) ([]int, error) {
	fd, err := connect(dir)
	return []int{fd}, err
}

// connect mounts a FUSE file system on dir, and returns its connection.
func connect(dir string) (int, error) {
	fd, err := openDevice()
	if err != nil {
		return 0, err
	}
	if os.Geteuid() == 0 {
		// A restarted node finds its dead mount here, and covers it.
		data := fmt.Sprintf("fd=%d,rootmode=%o,user_id=0,group_id=%d,default_permissions", fd, unix.S_IFDIR, os.Getegid())
		if err = unix.Mount(name, dir, "fuse."+name, unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, data); err != nil {
			_ = unix.Close(fd)
		}
	} else {
		_ = unix.Close(fd) // fusermount opens its own
		fd, err = mountAsUser(dir)
	}
	if err != nil {
		return 0, fmt.Errorf("mount %q: %w", dir, err)
	}
	return fd, nil
}

type emptyDir struct{ view.Node }

func (emptyDir) Entry() item.Entry                                 { return item.Entry{Mode: unix.S_IFDIR | 0o555, Nlink: 2} }
func (emptyDir) Lookup(context.Context, string) (view.Node, error) { return nil, item.ErrMissing }
func (emptyDir) List(context.Context) (item.Listing, error)        { return nil, nil }

// Try mounts an empty view on dir as Serve does, and removes it again.
func Try(dir string) error {
	if _, err := Serve(emptyDir{}, Options{Dir: dir, Counters: new(Counters), IsWarmer: func(uint32) bool { return true }}); err != nil {
		return err
	}
	return Detach(dir)
}

func openDevice() (int, error) {
	fd, err := unix.Open(device, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("FUSE is not available: open %s: %w (ask for the fuse module, or start the container with that device)", device, err)
	}
	return fd, nil
}

// Detach lazily unmounts everything on dir, dead or alive. It does nothing if
// dir is no mount point.
func Detach(dir string) error {
	for mounted(dir) {
		if err := unmount(dir); err != nil && mounted(dir) {
			return fmt.Errorf("unmount %q: %w", dir, err)
		}
	}
	return nil
}

// mounted reports whether dir is a mount point, without asking its server. It
// compares devices, since statx names a mount's root only from Linux 5.8.
func mounted(dir string) bool {
	is, _ := isMountPoint(dir)
	return is
}

// IsBare reports whether dir is sure to be no mount point. It does not ask its server.
func IsBare(dir string) bool {
	is, err := isMountPoint(dir)
	return !is && (err == nil || errors.Is(err, unix.ENOENT))
}

func isMountPoint(dir string) (bool, error) {
	const flags = unix.AT_STATX_DONT_SYNC | unix.AT_SYMLINK_NOFOLLOW
	var own, above unix.Statx_t
	err := cmp.Or(unix.Statx(unix.AT_FDCWD, dir, flags, 0, &own), unix.Statx(unix.AT_FDCWD, filepath.Dir(dir)+"/", flags, 0, &above))
	return err == nil && (own.Dev_major != above.Dev_major || own.Dev_minor != above.Dev_minor), err
}

func unmount(dir string) error {
	if os.Geteuid() == 0 {
		return unix.Unmount(dir, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW)
	}
	return run(fusermount("-uz", "--", dir))
}
