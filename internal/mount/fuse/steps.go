package fuse

import (
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// Some centres give each Slurm step a mount namespace of its own, where the mount that
// the cache's step has made does not show. The step's first rank then mounts the same
// directory again, and passes the new FUSE connection to the node through a socket.
// So ranks enter no namespace, and the mount ends with the step.

// stepSocket names the socket in dir briefly enough for the kernel, however long dir's path is.
func stepSocket(dir *os.File) *net.UnixAddr {
	return &net.UnixAddr{Net: "unixgram", Name: fmt.Sprintf("/proc/self/fd/%d/steps.socket", dir.Fd())}
}

// ListenAsNode returns the socket that SendToNode reaches. Only the user may be able to enter socketDir.
func ListenAsNode(socketDir string) (*net.UnixConn, error) {
	dir, err := os.Open(socketDir)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return net.ListenUnixgram("unixgram", stepSocket(dir))
}

// Join returns nil once this process sees a live mount on point. If its mount namespace
// has none there, it makes one for the node that listens in socketDir.
func Join(socketDir, point string) error {
	if !mounted(point) {
		if err := mountForStep(socketDir, point); err != nil {
			return err
		}
	}
	// The kernel keeps no answer to statfs, so this waits for the mount process, and fails if it is gone.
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
	return SendToNode(socketDir, func() ([]int, error) {
		fds, err := Connect(point)
		if space, noSpaces := unix.Open(ownPIDSpace, unix.O_RDONLY|unix.O_CLOEXEC, 0); noSpaces == nil { // for Adopt
			fds = append(fds, space)
		}
		return fds, err
	})
}

// SendToNode reaches a node's supervisor, and hands it the descriptors that open then returns.
func SendToNode(socketDir string, open func() ([]int, error)) error {
	dir, err := os.Open(socketDir)
	if err != nil {
		return err
	}
	defer dir.Close()
	node, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(node)
	if err := unix.Connect(node, &unix.SockaddrUnix{Name: stepSocket(dir).Name}); err != nil {
		return fmt.Errorf("reach the process that serves it: %w", err)
	}
	fds, err := open()
	if err != nil {
		return err
	}
	defer CloseAll(fds)
	return SendDescriptors(node, fds...)
}
