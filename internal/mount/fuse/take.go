package fuse

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/site/rpc"
)

// Take is Connect for the prefix of a centre's installation, which the job's holder mounts for owner.
func Take(owner string) (fds []int, err error) {
	mountProcess, err := rpc.Take(owner)
	if err != nil {
		return nil, err
	}
	defer rpc.Message{Files: mountProcess.Files()}.Close()
	for _, f := range []*os.File{mountProcess.FUSE, mountProcess.Pulse} {
		fd, err := unix.FcntlInt(f.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return nil, fmt.Errorf("take %q: %w", rpc.Prefix, err)
		}
		fds = append(fds, fd)
	}
	return fds, nil
}

// beat sends the holder a heartbeat whenever the server takes requests and none is overdue.
// The holder ends the job if calls wait for long without one.
func (s *server) beat(pulse int) {
	mountProcess := rpc.MountProcess{Pulse: os.NewFile(uintptr(pulse), "pulse")}
	for ; !s.isGone(); time.Sleep(rpc.BeatInterval) {
		if s.awaitProgress(); !s.fs.Alarm.Ringing() {
			mountProcess.Beat()
		}
	}
}
