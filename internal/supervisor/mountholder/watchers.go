package mountholder

import (
	"encoding/gob"
	"errors"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/internal/mount/guard"
)

// Watched says which ranks share a watcher.
type Watched int

const (
	// Siblings have the same parent. They are turned away while the node has manyWatchers.
	Siblings Watched = iota + 1
	// RestOfStep are those of one step that have been turned away. All steps' watchers share one pipe, so none is.
	RestOfStep
)

// manyWatchers bounds what a node spends on ranks that each have a parent of their own.
const manyWatchers = 16

// admit reports whether there is room for a watcher of siblings, and if so counts its socket.
func (e *Holder) admit(socket *os.File) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.watchers) >= manyWatchers || e.closed {
		return false
	}
	e.watchers = append(e.watchers, socket)
	return true
}

// dismiss undoes admit.
func (e *Holder) dismiss(socket *os.File) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.watchers = slices.DeleteFunc(e.watchers, func(w *os.File) bool { return w == socket })
}

// stepsEnd returns the watchers' end of e.toSteps, or -1, which cannot be sent.
func (e *Holder) stepsEnd() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.toSteps == nil {
		pipe := make([]int, 2)
		if unix.Pipe2(pipe, unix.O_CLOEXEC) != nil {
			return -1
		}
		e.toSteps = pipe
	}
	return e.toSteps[0]
}

// A Brief is what a watcher must know of its node.
type Brief struct {
	// These are process IDs, as the supervisor sees them.
	Supervisor, Asker int
	// Dir is the node's own name for its directory.
	Dir      job.Dir
	Software guard.Software
}

// Watch returns a socket or pipe from the supervisor of the node in dir, and then the node's anchor and alarm. The first
// holds a byte, which must be left there, if the watcher is no longer needed. It closes without one if the supervisor dies.
func Watch(dir job.Dir, whom Watched) (files []*os.File, b Brief, err error) {
	socket, err := call(dir)
	if err != nil {
		return nil, b, err
	}
	var fds []int
	if err = gob.NewEncoder(socket).Encode(question{Watching: whom}); err == nil {
		fds, err = fuse.ReceiveDescriptors(int(socket.Fd()), 0)
	}
	if err == nil {
		err = gob.NewDecoder(socket).Decode(&b)
	}
	if err == nil && b.Asker != os.Getpid() {
		err = errors.New("the node is in another PID namespace")
	}
	if err != nil {
		fuse.CloseAll(fds)
		return nil, b, errors.Join(err, socket.Close())
	}
	if whom == RestOfStep {
		_ = socket.Close() // the supervisor has closed its end
		socket = os.NewFile(uintptr(fds[2]), "supervisor")
	}
	return []*os.File{socket, os.NewFile(uintptr(fds[0]), "anchor"), os.NewFile(uintptr(fds[1]), "alarm")}, b, nil
}

// serveWatcher is the supervisor's side of Watch.
func (e *Holder) serveWatcher(socket *os.File, asker int, whom Watched) {
	anchor, err := e.Anchor()
	if err != nil {
		return
	}
	fds := []int{int(anchor.Fd()), int(e.alarm.Fd())}
	if whom == RestOfStep {
		fds = append(fds, e.stepsEnd())
	}
	if errors.Join(fuse.SendDescriptors(int(socket.Fd()), fds...), anchor.Close()) != nil {
		return
	}
	brief := Brief{os.Getpid(), asker, e.dir, e.software}
	switch {
	case whom == RestOfStep:
		_ = gob.NewEncoder(socket).Encode(brief) // or else the rank has ended
	case e.admit(socket):
		defer e.dismiss(socket)
		if gob.NewEncoder(socket).Encode(brief) == nil {
			_, _ = io.Copy(io.Discard, socket) // until the watcher ends
		}
	}
}

// Anchor returns a copy of the node's anchor.
func (e *Holder) Anchor() (*os.File, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	fd, err := unix.FcntlInt(uintptr(e.mooring.Anchor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), "anchor"), nil
}
