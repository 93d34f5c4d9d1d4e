package mountholder

import (
	"errors"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/mount/fuse"
)

// A tether is a pair of sockets that the supervisor holds for a rank. Linux signals the owner of an
// O_ASYNC socket whose peer is closed, and the signal can be SIGKILL. So however the supervisor ends,
// the kernel kills the rank, which needs no living process to keep it from taking a dead mount's
// errors for missing code.
type tether []int

// tethers are those of a node. They are not safe for concurrent use.
type tethers struct {
	anchor Anchor
	// weight is a socket in whose queue the anchor rests, once of is set. Linux releases a dead process's descriptors from the highest
	// down, and tethers are kept above this one. So every rank has its signal before a call can fail, even if all watchers die at that moment.
	weight int
	of     map[int]tether
}

func (ts *tethers) add(pid int) error {
	if ts.of == nil {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		_ = fuse.SendDescriptors(pair[1], int(ts.anchor)) // ranks are still killed, if a moment later
		_ = unix.Close(pair[1])
		ts.weight, ts.of = pair[0], map[int]tether{}
	}
	t, err := newTether(pid, ts.weight)
	if err == nil {
		ts.of[pid].release()
		ts.of[pid] = t
		ts.anchor.setTethers(len(ts.of))
	}
	return err
}

func (ts *tethers) release(pid int) {
	ts.of[pid].release()
	delete(ts.of, pid)
	ts.anchor.setTethers(len(ts.of))
}

func (ts *tethers) releaseAll() {
	for _, t := range ts.of {
		t.release()
	}
	if ts.of != nil {
		_ = unix.Close(ts.weight)
	}
	ts.of = nil
}

// newTether has the kernel kill a process when this one ends. If it leads a group,
// as a rank of srun or mpirun does, that is killed too.
func newTether(pid, above int) (t tether, err error) {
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
		kept, err := unix.FcntlInt(uintptr(end), unix.F_DUPFD_CLOEXEC, above+1)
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
