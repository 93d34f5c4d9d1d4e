package fuse

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Linux takes a request off its queue, and only then copies it or its reply, a page at a time. It takes no page
// fault for a process that is being killed. So if a page has been swapped out, unmapped by NUMA balancing or taken
// by the OOM reaper, the request ends with EIO, which no guard sees. See journal/new-fronts.md.

// pin reports whether memory, which begins a page, will stay mapped from now on.
func pin(memory []byte) bool {
	const localPolicy = 4 // MPOL_LOCAL: NUMA balancing leaves memory alone that has a policy of its own
	_, _, err := unix.Syscall6(unix.SYS_MBIND, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), localPolicy, 0, 0, 0)
	return unix.Mlock(memory) == nil && (err == 0 || errors.Is(err, unix.ENOSYS))
}

// receive reads the next request into a reader's inbox.
func (s *server) receive(rd *reader) (int, error) {
	if !s.state.pinned[rd.number]() { // so it waits first, and has just touched the page when it reads
		if _, err := unix.Poll([]unix.PollFd{{Fd: int32(s.fd), Events: unix.POLLIN}}, -1); err != nil {
			return 0, err
		}
		rd.emptyInbox()
	}
	return unix.Read(s.fd, rd.inbox)
}

// reply sends message so that, if the mount process is killed meanwhile, its request has all of it or is left to the next mount process.
// The kernel holds the header's page before it looks for the request, so one page is safe. So is what a pipe holds.
func (s *server) reply(message []byte) {
	const short = 256
	offset := func(b []byte, unit int) int { return int(uintptr(unsafe.Pointer(&b[0])) % uintptr(unit)) }
	if page := os.Getpagesize(); len(message) <= short {
		var room [2 * short]byte
		aligned := room[short-offset(room[:], short):]
		s.write(aligned[:copy(aligned, message)])
	} else if offset(message, page)+len(message) <= page || !s.replyByPipe(message) {
		s.write(message)
	}
}

func (s *server) write(message []byte) {
	_, _ = unix.Write(s.fd, message) // fails only if nobody waits for it any more
}

// sparePipes are empty.
var sparePipes = make(chan [2]int, 4)

// replyByPipe reports false if message is too long for a pipe, or there is no descriptor for one.
func (s *server) replyByPipe(message []byte) bool {
	if len(message) > 16*os.Getpagesize() {
		return false
	}
	var pipe [2]int
	select {
	case pipe = <-sparePipes:
	default:
		if unix.Pipe2(pipe[:], unix.O_CLOEXEC|unix.O_NONBLOCK) != nil {
			return false
		}
	}
	if n, _ := unix.Write(pipe[1], message); n == len(message) {
		if _, err := unix.Splice(pipe[0], nil, s.fd, nil, n, 0); err == nil {
			select {
			case sparePipes <- pipe:
			default:
				CloseAll(pipe[:])
			}
			return true
		}
	}
	CloseAll(pipe[:])
	return false
}
