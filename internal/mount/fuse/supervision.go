package fuse

import (
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/mount/deadline"
	"kestrel.example/treecache/internal/mount/guard"
	"kestrel.example/treecache/internal/sys/timed"
)

// A Notice is what the supervisor tells the mount process. The mount process answers each before it is sent the next.
type Notice struct {
	// Ranks are about to start, or are running.
	Ranks []guard.Rank
	// Unread ends what a new mount process is told first. It is since when requests may have been waiting to be read.
	Unread timed.Instant
	// Refused stands for a connection that the supervisor could not hold.
	Refused bool
	// Ruling, if set, answers Oversight.Ask.
	Ruling *guard.Ruling
}

// A Link is the supervisor's end of a socket to one mount process. It is safe for concurrent use.
type Link struct {
	socket   *net.UnixConn
	answered chan struct{}
	ended    chan struct{}

	mu      sync.Mutex // is held from a notice until its answer
	notices *gob.Encoder
}

// NewLink returns a link, and the end that a mount process must give to Attend.
func NewLink() (*Link, *os.File, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	socket, err := unixConn(os.NewFile(uintptr(pair[0]), "front"))
	if err != nil {
		return nil, nil, errors.Join(err, unix.Close(pair[1]))
	}
	l := &Link{socket: socket, notices: gob.NewEncoder(socket), answered: make(chan struct{}, 1), ended: make(chan struct{})}
	go func() {
		defer close(l.ended)
		defer socket.Close()
		for answer := make([]byte, 1); ; l.answered <- struct{}{} {
			if _, err := socket.Read(answer); err != nil {
				return
			}
		}
	}()
	return l, os.NewFile(uintptr(pair[1]), "supervisor"), nil
}

func unixConn(f *os.File) (*net.UnixConn, error) {
	defer f.Close()
	c, err := net.FileConn(f)
	socket, _ := c.(*net.UnixConn)
	return socket, err
}

// Ended is closed once the mount process's last thread has ended, so that it can take no more requests.
func (l *Link) Ended() <-chan struct{} { return l.ended }

// Close counts the mount process as ended.
func (l *Link) Close() { _ = l.socket.Close() }

// Tell reports whether the mount process has taken n, and any connection, which Tell closes. A connection is the descriptors
// of FUSE and of its state, and at a centre's installation that of its pulse.
func (l *Link) Tell(n Notice, connection ...int) (taken bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, _, _ = l.socket.WriteMsgUnix([]byte{0}, unix.UnixRights(connection...), nil) // or else the mount process ends
	CloseAll(connection)
	_ = l.notices.Encode(n)
	select {
	case <-l.answered:
		return true
	case <-l.ended:
		return false
	}
}

// Supervision joins a mount process to the process that replaces it. Serve needs none of it.
type Supervision struct {
	// Connect mounts a new connection on dir, and returns the descriptor of FUSE, and of any pulse.
	Connect func(dir string) ([]int, error)
	Ranks   *guard.Ranks
	Alarm   *deadline.Alarm
	// Inherited says that an earlier mount process has made the mount. Attend sets it, and the rest.
	Inherited bool

	unread      time.Time
	connections chan []int
	servers     *servers
}

// servers are those of a mount process that have a reader.
type servers struct {
	mu  sync.Mutex
	all []*server
}

// with adds more, and returns all whose mounts are still there.
func (ss *servers) with(more ...*server) []*server {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.all = slices.DeleteFunc(append(ss.all, more...), (*server).isGone)
	return slices.Clone(ss.all)
}

func (ss *servers) awaitProgress() {
	for _, each := range ss.with() {
		each.awaitProgress()
	}
}

// MostConnections is how many mounts a node can have at once. They must fit in a socket's queue.
const MostConnections = 256

// Attend takes what a new mount process is told first, and later notices in the background. Before that
// it gives beat a check, which returns once the mount process takes requests on all its connections.
func (s *Supervision) Attend(link *os.File, beat func(check func())) error {
	socket, err := unixConn(link)
	if err != nil {
		return err
	}
	s.connections, s.servers = make(chan []int, MostConnections), new(servers)
	beat(s.servers.awaitProgress)
	notices, mark, control := gob.NewDecoder(socket), make([]byte, 1), make([]byte, unix.CmsgSpace(4*mostDescriptors))
	take := func() (n Notice, err error) {
		_, length, flags, _, err := socket.ReadMsgUnix(mark, control)
		if err == nil && flags&unix.MSG_CTRUNC != 0 {
			err = unix.EMFILE
		} else if err == nil {
			err = notices.Decode(&n)
		}
		if err != nil {
			return n, fmt.Errorf("hear from the supervisor: %w", err)
		}
		if connection := descriptorsIn(control[:length]); connection != nil || n.Refused {
			s.connections <- connection
		}
		for _, rank := range n.Ranks {
			s.Ranks.Add(rank)
		}
		if n.Ruling != nil {
			s.Ranks.Oversight.Rule(*n.Ruling)
		}
		_, err = socket.Write(mark)
		return n, err
	}
	var n Notice
	for n.Unread == 0 {
		if n, err = take(); err != nil {
			return err
		}
	}
	s.unread, s.Inherited = n.Unread.Time(), len(s.connections) > 0
	go func() {
		defer close(s.connections)
		for {
			if _, err := take(); err != nil {
				return
			}
		}
	}()
	return nil
}
