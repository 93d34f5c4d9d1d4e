package mount

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/door"
	"kestrel.example/treecache/internal/view"
)

// Take is Serve for the prefix of a centre's installation, which the job's holder mounts for owner.
func Take(owner string, root view.Node, o Options) (*Mount, error) {
	front, err := door.Take(owner)
	if err != nil {
		return nil, err
	}
	fd, err := unix.FcntlInt(front.FUSE.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("take %q: %w", o.Dir, err)
	}
	m, err := serve(fd, root, o)
	if err == nil {
		go m.server.beat(front)
	}
	return m, err
}

// beat sends the holder a heartbeat whenever the server takes requests and none is overdue.
// The holder ends the job if calls wait for long without one.
func (s *server) beat(front *door.Front) {
	for taken := s.fs.Counters.requests.Load(); ; {
		select {
		case <-s.gone:
			return
		case <-time.After(door.BeatInterval):
		}
		before := taken
		if taken = s.fs.Counters.requests.Load(); (taken != before || !queued(s.fd)) && !s.fs.Alarm.ringing() {
			front.Beat()
		}
	}
}
