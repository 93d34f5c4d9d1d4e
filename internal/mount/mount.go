// Package mount shows a view to ranks as a read-only FUSE file system.
//
// Nothing in a view ever changes, so the kernel is told to keep every answer
// for good, misses included, and to skip opens and closes.
package mount

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/view"
)

const (
	device = "/dev/fuse"
	name   = "treecache"
	// maxRead is the most bytes in one read request.
	maxRead = 128 << 10
	// maxBackground is so high that no read waits in the kernel, where it would
	// have no deadline, behind reads that wait for storage.
	maxBackground = 1 << 14
)

// Options say where and how a view is shown.
type Options struct {
	// Dir is the mount point, as an absolute path.
	Dir string
	// InPlace are paths that ranks see through the cache without the prefix.
	// Symlinks that lead into them keep their targets.
	InPlace []string
	// Counters counts the mount's requests.
	Counters *Counters
}

// Serve mounts root and answers requests until the process ends or the mount is
// gone, when it closes the channel that it returns. Only the user can enter the
// mount. The process must not touch it: Go can deadlock on its own mount.
func Serve(root view.Node, o Options) (gone <-chan struct{}, err error) {
	options := &fuse.MountOptions{
		FsName:                   name,
		Name:                     name,
		Options:                  []string{"ro", "default_permissions"},
		MaxWrite:                 maxRead,
		MaxBackground:            maxBackground,
		DisableXAttrs:            true,
		DisableReadDirPlus:       true,
		DisableSplice:            true,
		EnableSymlinkCaching:     true,
		ExplicitDataCacheControl: true,
	}
	point, err := prepare(o.Dir)
	if err != nil {
		return nil, err
	}
	server, err := fuse.NewServer(newFileSystem(root, o), point, options)
	if err != nil {
		return nil, fmt.Errorf("mount %q through fusermount: %w", o.Dir, err)
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		server.Serve()
	}()
	return done, nil
}

// prepare returns what go-fuse is to take as the mount point.
//
// A restarted node finds its dead mount on dir, where ranks get errors. Root
// mounts on top of it, so that they never see an empty directory and take that
// for missing files. Neither go-fuse nor fusermount will do so, since both
// examine the mount point first.
func prepare(dir string) (string, error) {
	fd, err := unix.Open(device, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", fmt.Errorf("FUSE is not available: open %s: %w (ask for the fuse module, or start the container with that device)", device, err)
	}
	if os.Geteuid() != 0 {
		_ = unix.Close(fd) // fusermount opens its own
		return dir, Detach(dir)
	}
	data := fmt.Sprintf("fd=%d,rootmode=%o,user_id=0,group_id=%d,max_read=%d,default_permissions", fd, unix.S_IFDIR, os.Getegid(), maxRead)
	if err := unix.Mount(name, dir, "fuse."+name, unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, data); err != nil {
		_ = unix.Close(fd)
		return "", fmt.Errorf("mount %q: %w", dir, err)
	}
	return fmt.Sprintf("/dev/fd/%d", fd), nil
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

// mounted reports whether dir is a mount point, without asking its server.
func mounted(dir string) bool {
	var st unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_DONT_SYNC|unix.AT_SYMLINK_NOFOLLOW, 0, &st)
	return err == nil && st.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

func unmount(dir string) error {
	if os.Geteuid() == 0 {
		return unix.Unmount(dir, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW)
	}
	out, err := exec.Command("fusermount3", "-uz", "--", dir).CombinedOutput()
	if errors.Is(err, exec.ErrNotFound) {
		out, err = exec.Command("fusermount", "-uz", "--", dir).CombinedOutput()
	}
	if err != nil {
		return fmt.Errorf("%w: %s", err, strings.TrimSpace(string(out)))
	}
	return nil
}
