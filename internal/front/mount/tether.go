package mount

import (
	"errors"
	"sync"

	"golang.org/x/sys/unix"
)

// A tether is a pair of sockets that the front holds for a rank. Linux signals the owner of an
// O_ASYNC socket whose peer is closed, and the signal can be SIGKILL. So however the front ends,
// the kernel kills the rank, which needs no living process to keep it from taking a dead mount's
// errors for missing code.
type tether []int

// anchor is a pair of sockets. Each FUSE connection is sent on the first, and stays queued in the second.
// Linux releases a dead process's descriptors from the highest down, and tethers are kept above the anchor.
// So every rank has its signal before a call can fail, even if the lifeline is killed at the same moment.
var anchor = sync.OnceValue(func() [2]int {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return [2]int{-1, -1} // ranks are still killed, if a moment later
	}
	return pair
})

// mooring guards the anchor's queue.
var mooring sync.Mutex

// moor adds a connection to the anchor, and sends it to the watchers.
func moor(connection int) {
	mooring.Lock()
	defer mooring.Unlock()
	eachMoored(func(int) {})
	_ = sendDescriptor(anchor()[0], connection) // ranks are still killed, if a moment later
	for _, socket := range watchers {
		offer(socket, connection)
	}
}

// eachMoored calls f with each connection, and drops those whose mounts have gone, since the
// queue has room for only a few hundred. The caller holds mooring.
func eachMoored(f func(connection int)) {
	queued, _ := unix.IoctlGetInt(anchor()[1], unix.SIOCINQ) // each has one byte
	for range queued {
		if fd, err := ReceiveDescriptor(anchor()[1]); err == nil {
			state := []unix.PollFd{{Fd: int32(fd)}}
			if _, _ = unix.Poll(state, 0); state[0].Revents&unix.POLLERR == 0 {
				_ = sendDescriptor(anchor()[0], fd)
				f(fd)
			}
			_ = unix.Close(fd)
		}
	}
}

// newTether has the kernel kill a process when this one ends. If it leads a group,
// as a rank of srun or mpirun does, that is killed too.
func newTether(pid int) (t tether, err error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(pair[0])
	defer unix.Close(pair[1])
	owner := pid
	if group, _ := unix.Getpgid(pid); group == pid {
		owner = -pid
	}
	for _, end := range pair {
		kept, err := unix.FcntlInt(uintptr(end), unix.F_DUPFD_CLOEXEC, anchor()[1]+1)
		if err == nil {
			t = append(t, kept)
			err = errors.Join(fcntl(kept, unix.F_SETOWN, owner), fcntl(kept, unix.F_SETSIG, int(unix.SIGKILL)), fcntl(kept, unix.F_SETFL, unix.O_ASYNC))
		}
		if err != nil {
			t.release()
			return nil, err
		}
	}
	return t, nil
}

// release closes t, and kills nobody.
func (t tether) release() {
	for _, end := range t {
		_ = fcntl(end, unix.F_SETFL, 0) // never fails
	}
	for _, end := range t {
		_ = unix.Close(end)
	}
}

func fcntl(fd, command, value int) error {
	_, err := unix.FcntlInt(uintptr(fd), command, value)
	return err
}
