package supervisor

import (
	"slices"

	"golang.org/x/sys/unix"
)

// connections are copies of a front's FUSE connections. Calls on its mounts cannot fail while one is held.
type connections []unix.PollFd

func (held *connections) add(fd int) {
	*held = append(*held, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
}

// review learns the state of each connection, and closes those whose mounts have gone, as a step's does.
func (held *connections) review() {
	_, _ = unix.Poll(*held, 0) // never fails
	*held = slices.DeleteFunc(*held, func(c unix.PollFd) bool { return c.Revents&unix.POLLERR != 0 && unix.Close(int(c.Fd)) == nil })
}

// letGo closes them all.
func (held *connections) letGo() {
	for _, c := range *held {
		_ = unix.Close(int(c.Fd))
	}
	*held = nil
}
