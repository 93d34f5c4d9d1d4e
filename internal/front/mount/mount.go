// Package mount shows a view to ranks as a read-only FUSE file system.
//
// Nothing in a view ever changes, so the kernel is told to keep every answer
// for good, misses included, and to skip opens and closes.
package mount

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/front/awake"
	"kestrel.example/treecache/internal/fs/escort"
	"kestrel.example/treecache/internal/view"
)

const (
	device = "/dev/fuse"
	name   = "treecache"
)

// Options say where and how a view is shown.
type Options struct {
	// Dir is the mount point, as an absolute path.
	Dir string
	// Size is the total that statfs gives, in bytes.
	Size int64
	// InPlace are paths that ranks see through the cache without the prefix.
	InPlace []string
	// LeavesStorage reports whether the way from a directory to a path ends among this machine's own files. It may be nil.
	LeavesStorage func(dir, to string) bool
	// Withholds reports whether a path that the cache denies can be read on this machine without it. It may be nil.
	Withholds func(file string) bool
	// Environments are the directories of the job's environments, and Named all that the job has or was told to cache.
	Environments, Named []string
	// Patience is how long a request may take, however many items it needs.
	Patience time.Duration
	// Clock leaves suspensions out of that. It may be nil.
	Clock *awake.Clock
	// Escort says how the reader may keep up with a rank that searches.
	Escort escort.Escort
	// Counters counts the mount's requests.
	Counters *Counters
	// IsWarmer reports whether a thread only reads ahead of ranks, so that the
	// errors which it gets are not theirs.
	IsWarmer func(thread uint32) bool
	// LookUp has the warmer look paths up, and reports whether it has got through them.
	LookUp func(paths view.Paths) (done bool)
	Supervision
}

// A Mount is a view that is being shown.
type Mount struct{ server *server }

// Gone is closed when the mount has been unmounted or aborted.
func (m *Mount) Gone() <-chan struct{} { return m.server.gone }

// LookUp has the kernel learn what is at paths below the mount point.
func (m *Mount) LookUp(paths view.Paths) (done bool) { return m.server.fs.LookUp(paths) }

// Serve mounts root and answers requests until the process ends or the mount is
// gone. Only the user can enter the mount.
//
// The process must not touch the mount. If it were killed while it waited for
// itself, it could never exit, and every rank would hang with it.
func Serve(root view.Node, o Options) (*Mount, error) {
	fd, err := connect(o.Dir)
	if err != nil {
		return nil, err
	}
	m, err := serve(fd, root, o)
	if err != nil {
		return nil, errors.Join(err, Detach(o.Dir))
	}
	return m, nil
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

// serve answers the requests on a connection, which it takes over.
func serve(fd int, root view.Node, o Options) (*Mount, error) {
	s := newServer(fd, root, o)
	if err := s.greet(); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	if o.Lifeline != nil {
		_ = unix.Sendmsg(int(o.Lifeline.Fd()), []byte{0}, unix.UnixRights(fd), nil, unix.MSG_NOSIGNAL|unix.MSG_DONTWAIT) // the mount works without
		moor(fd)
	}
	// The descriptor's number must not be reused while a late reply may still be written to it.
	runtime.AddCleanup(s, func(fd int) { _ = unix.Close(fd) }, fd)
	s.delegate(s.read)
	return &Mount{s}, nil
}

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
	const flags = unix.AT_STATX_DONT_SYNC | unix.AT_SYMLINK_NOFOLLOW
	var own, above unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, dir, flags, 0, &own) == nil && unix.Statx(unix.AT_FDCWD, filepath.Dir(dir)+"/", flags, 0, &above) == nil &&
		(own.Dev_major != above.Dev_major || own.Dev_minor != above.Dev_minor)
}

func unmount(dir string) error {
	if os.Geteuid() == 0 {
		return unix.Unmount(dir, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW)
	}
	return run(fusermount("-uz", "--", dir))
}
