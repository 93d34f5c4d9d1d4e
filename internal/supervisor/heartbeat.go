package supervisor

import (
	"encoding/binary"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/supervisor/proc"
)

// A heartbeat is a counter in the kernel, which a child raises for as long as it works. The supervisor has no part in
// that, so its own wait for a core cannot pass for the child's silence. See journal/starved-supervisor.md.
type heartbeat struct{ *os.File }

func newHeartbeat() (heartbeat, error) {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC) // it blocks, or Go's poller would wake for each beat
	return heartbeat{os.NewFile(uintptr(fd), "heartbeat")}, os.NewSyscallError("eventfd", err)
}

// keepUp beats a little more often than the supervisor looks, but only once check has returned.
func (h heartbeat) keepUp(check func()) {
	for ; ; time.Sleep(proc.Beat * 5 / 6) {
		check()
		h.beat()
	}
}

func (h heartbeat) beat() { _ = binary.Write(h, binary.NativeEndian, uint64(1)) } // never fails

// hasBeaten reports whether there has been a beat since the last call.
func (h heartbeat) hasBeaten() bool {
	return !proc.Pending(h.File) && binary.Read(h, binary.NativeEndian, new(uint64)) == nil
}
