package mount

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/view"
)

// Some centres give each Slurm step a mount namespace of its own, where the mount that
// the cache's step has made does not show. The step's first rank then mounts the same
// directory again, and passes the new FUSE connection to the front through a socket.
// So ranks enter no namespace, and the mount ends with the step.

// stepSocket names the socket in dir briefly enough for the kernel, however long dir's path is.
func stepSocket(dir *os.File) *net.UnixAddr {
	return &net.UnixAddr{Net: "unixgram", Name: fmt.Sprintf("/proc/self/fd/%d/steps.socket", dir.Fd())}
}

// ServeSteps serves root, in the background, on each mount that Join makes, and answers
// each Enrol. Only the user may be able to enter socketDir.
func ServeSteps(socketDir string, root view.Node, o Options) error {
	dir, err := os.Open(socketDir)
	if err != nil {
		return err
	}
	defer dir.Close()
	socket, err := net.ListenUnixgram("unixgram", stepSocket(dir))
	if err != nil {
		return err
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	// Each mount has its own page cache, and the pager can act only on the first's.
	go func() {
		_ = raw.Read(func(socket uintptr) (done bool) { // it is called whenever messages have come
			for {
				fd, err := ReceiveDescriptor(int(socket))
				if errors.Is(err, unix.EAGAIN) {
					return false
				}
				// A descriptor for which there is no room is closed, and so its sender finds out.
				if err != nil || o.Ranks.take(fd, o.serveWatcher) {
					continue
				}
				if _, err := serve(fd, root, o); err != nil {
					slog.Warn("a step's mount cannot be served", "because", err)
				}
			}
		})
	}()
	return nil
}

// Join returns nil once this process sees a live mount on point. If its mount namespace
// has none there, it makes one for the front that called ServeSteps with socketDir.
func Join(socketDir, point string) error {
	if !mounted(point) {
		if err := mountForStep(socketDir, point); err != nil {
			return err
		}
	}
	// The kernel keeps no answer to statfs, so this waits for the front, and fails if it is gone.
	return unix.Statfs(point, new(unix.Statfs_t))
}

func mountForStep(socketDir, point string) error {
	dir, err := os.Open(socketDir)
	if err != nil {
		return err
	}
	defer dir.Close()
	// A step's ranks come together, and the first mounts for all.
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX); err != nil || mounted(point) {
		return err
	}
	return sendToFront(socketDir, func() (int, error) { return connect(point) })
}

// sendToFront reaches the front, and hands it the descriptor that open then returns.
func sendToFront(socketDir string, open func() (int, error)) error {
	dir, err := os.Open(socketDir)
	if err != nil {
		return err
	}
	defer dir.Close()
	front, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(front)
	if err := unix.Connect(front, &unix.SockaddrUnix{Name: stepSocket(dir).Name}); err != nil {
		return fmt.Errorf("reach the process that serves it: %w", err)
	}
	fd, err := open()
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return sendDescriptor(front, fd)
}
