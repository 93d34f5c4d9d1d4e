// Package mountholder holds, in the supervisor, what must outlive a node's mount process: its FUSE
// connections, and its ranks with their tethers and watchers. It also has the ranks' side of that.
package mountholder

import (
	"encoding/gob"
	"errors"
	"log/slog"
	"net"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/internal/mount/guard"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/timed"
)

// An Holder takes what is sent by fuse.SendToNode, and passes it on to each mount process in turn.
type Holder struct {
	dir      job.Dir
	software guard.Software
	// alarm is the timer of the deadline.Alarm.
	alarm *os.File
	// enrolled is called before a rank starts, and may refuse it.
	enrolled func(guard.Rank) error
	socket   *net.UnixConn

	// telling is held while the mount process is told anything, and guards mountProcess.
	telling      sync.Mutex
	mountProcess *fuse.Link

	mu      sync.Mutex // guards the rest
	mooring mooring
	tethers tethers
	ranks   guard.Roll
	// watchers has a socket to each of Siblings, with those that have yet to start.
	watchers []*os.File
	// toSteps is the pipe to all watchers of RestOfStep, once one has come. It closes only with this process.
	toSteps []int
	closed  bool
}

// Open returns the mount holder of the node in dir.
func Open(dir job.Dir, software guard.Software, alarm *os.File, enrolled func(guard.Rank) error) (*Holder, error) {
	m, err := newMooring()
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	e := &Holder{dir: dir, software: software, alarm: alarm, enrolled: enrolled, mooring: m, tethers: tethers{anchor: m.Anchor}}
	if e.socket, err = fuse.ListenAsNode(dir.MountHolder()); err != nil {
		m.close()
		return nil, err
	}
	_ = os.Symlink(strconv.Itoa(os.Getpid()), supervisorLink(dir)) // or else a starved node can pass for a frozen one
	raw, _ := e.socket.SyscallConn()                               // it is open
	go func() { _ = raw.Read(e.receive) }()                        // until it is closed
	return e, nil
}

// receive is called whenever messages have come.
func (e *Holder) receive(socket uintptr) (done bool) {
	for {
		fds, err := fuse.ReceiveDescriptors(int(socket), unix.MSG_DONTWAIT)
		if errors.Is(err, unix.EAGAIN) {
			return false
		} else if err != nil {
			continue // a descriptor for which there is no room is closed, and so its sender finds out
		}
		// Neither a sender that is stopped nor a mount process that hangs may hold up the others.
		if sender, err := unix.GetsockoptUcred(fds[0], unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
			go e.answer(fds[0], int(sender.Pid))
		} else {
			go e.takeConnection(fds)
		}
	}
}

// takeConnection gives a new FUSE connection its state, and has it served. One that is refused closes.
func (e *Holder) takeConnection(connection []int) {
	e.telling.Lock()
	defer e.telling.Unlock()
	if e.mountProcess == nil {
		fuse.CloseAll(connection)
		return
	}
	connection, err := fuse.Adopt(connection)
	if err == nil {
		e.mu.Lock()
		err = e.mooring.add(connection)
		e.mu.Unlock()
	}
	if err != nil {
		fuse.CloseAll(connection)
		slog.Warn("a mount cannot be served", "because", err)
		connection = nil
	}
	e.mountProcess.Tell(fuse.Notice{Refused: err != nil}, connection...) // or else the next mount process is told
}

// A question is what a rank asks. The answer is why it may not start, or "".
type question struct {
	guard.Enrolment
	// Watching is set by Watch alone, and has another answer.
	Watching Watched
}

// answer takes the socket fd over.
func (e *Holder) answer(fd, sender int) {
	_ = unix.SetNonblock(fd, true) // never fails
	socket := os.NewFile(uintptr(fd), "enrolment")
	defer socket.Close()
	var q question
	if gob.NewDecoder(socket).Decode(&q) != nil {
		return
	}
	if q.Watching != 0 {
		e.serveWatcher(socket, sender, q.Watching)
		return
	}
	refusal := ""
	if err := e.enrol(guard.Rank{PID: sender, Since: timed.InstantOf(time.Now()), Enrolment: q.Enrolment}); err != nil {
		refusal = err.Error()
	}
	_ = gob.NewEncoder(socket).Encode(refusal) // it may have been killed
}

// Attach tells a new mount process of all connections and ranks so far, and from then on of later ones.
// No request has been read since unread. The last mount process must have ended.
func (e *Holder) Attach(mountProcess procfs.ID, link *fuse.Link, unread time.Time) {
	e.telling.Lock()
	e.mu.Lock()
	defer e.mu.Unlock()
	e.mooring.setMountProcess(mountProcess)
	e.mountProcess = link
	count, last := e.mooring.len(), fuse.Notice{Ranks: e.ranks.All(), Unread: timed.InstantOf(unread)}
	go func() {
		defer e.telling.Unlock()
		for i := range count {
			e.mu.Lock()
			connection, err := e.mooring.get(i)
			if e.mu.Unlock(); err != nil || !link.Tell(fuse.Notice{}, connection...) {
				return // so the mount process never gets ready
			}
		}
		link.Tell(last)
	}()
}

// HasLostMount reports whether the prefix has been unmounted, aborted or released.
func (e *Holder) HasLostMount() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.mooring.isLost()
}

// KillTethered kills the ranks that have software in the cache, and the groups that they lead.
func (e *Holder) KillTethered() {
	e.mu.Lock()
	defer e.mu.Unlock()
	for pid, t := range e.tethers.of {
		_ = unix.Shutdown(t[0], unix.SHUT_RDWR) // which acts at once, where a child that is being started could hold a close up
		e.tethers.release(pid)
	}
}

// Leave lets ranks outlive the supervisor. It is for the job's end, when they may still be writing their output.
func (e *Holder) Leave() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.tethers.releaseAll()
	if e.toSteps != nil {
		_, _ = unix.Write(e.toSteps[1], []byte{0}) // it has a reader, and room
	}
	for _, socket := range e.watchers {
		_, _ = socket.Write([]byte{0}) // it may just have ended
	}
}

// Close is Leave, and also turns later ranks away and releases the connections. It may be called again.
func (e *Holder) Close() {
	_ = e.socket.Close()
	e.mu.Lock()
	if !e.closed {
		e.closed = true
		e.mooring.close()
	}
	e.mu.Unlock()
	e.Leave()
}
