package fuse

import (
	"errors"
	"os"
	"sync/atomic"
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

// longestShort is the most that replyShort sends. So much always fits in one page.
const longestShort = 256

func offsetIn(b []byte, unit int) int { return int(uintptr(unsafe.Pointer(&b[0])) % uintptr(unit)) }

// replyShort sends message from one page, which the kernel holds before it looks for the request.
func (s *server) replyShort(message []byte) {
	var room [2 * longestShort]byte
	aligned := room[longestShort-offsetIn(room[:], longestShort):]
	s.write(aligned[:copy(aligned, message)])
}

// reply sends message so that, if the mount process is killed meanwhile, its request has all of it or is left to the next
// mount process. One page is safe, and so is what a pipe holds. With no pipe to be had, the request's marks say that it is in danger.
func (s *server) reply(message []byte, marks *atomic.Uint32) {
	switch page := os.Getpagesize(); {
	case len(message) <= longestShort:
		s.replyShort(message)
	case offsetIn(message, page)+len(message) <= page:
		s.write(message)
	case !s.replyByPipe(message):
		marks.Or(beingCopied)
		s.write(message)
		marks.And(^beingCopied)
	}
}

func (s *server) write(message []byte) {
	_, _ = unix.Write(s.fd, message) // fails only if nobody waits for it any more
}

// A pipe is empty between replies. The zero pipe has yet to be made.
type pipe struct {
	ends []int
	size int
}

// pipes are those not in use. They are few, since Linux shrinks the new pipes of a user whose others are large.
var pipes = func() chan *pipe {
	all := make(chan *pipe, 4)
	for range cap(all) {
		all <- new(pipe)
	}
	return all
}()

// replyByPipe reports false if it could not have a pipe that holds message.
func (s *server) replyByPipe(message []byte) bool {
	p := <-pipes
	defer func() { pipes <- p }()
	if p.fill(message) {
		if _, err := unix.Splice(p.ends[0], nil, s.fd, nil, len(message), 0); err == nil {
			return true
		}
	}
	CloseAll(p.ends)
	*p = pipe{}
	return false
}

// fill reports whether p holds all of message. It may hold its very pages, which then cannot be moved or reclaimed.
func (p *pipe) fill(message []byte) bool {
	if p.ends == nil {
		ends := make([]int, 2)
		if unix.Pipe2(ends, unix.O_CLOEXEC|unix.O_NONBLOCK) != nil {
			return false
		}
		p.ends = ends
		p.size, _ = unix.FcntlInt(uintptr(ends[1]), unix.F_GETPIPE_SZ, 0) // never fails
	}
	if need := offsetIn(message, os.Getpagesize()) + len(message); p.size < need {
		p.size, _ = unix.FcntlInt(uintptr(p.ends[1]), unix.F_SETPIPE_SZ, need) // or else message does not fit
	}
	pages := unix.Iovec{Base: &message[0]}
	pages.SetLen(len(message))
	n, err := unix.Vmsplice(p.ends[1], []unix.Iovec{pages}, unix.SPLICE_F_NONBLOCK)
	if err != nil { // a container may forbid it
		n, _ = unix.Write(p.ends[1], message)
	}
	return n == len(message)
}
