package mount

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
)

// Watched says which ranks share a watcher.
type Watched int

const (
	// Siblings have the same parent. They are turned away while the node has manyWatchers.
	Siblings Watched = iota + 1
	// RestOfStep are those of one step that have been turned away. They are too, once the node has mostWatchers.
	RestOfStep
)

// manyWatchers bounds what a node spends on ranks that each have a parent of their own.
const manyWatchers = 16

// mostWatchers is how many of its open files the front sets aside for watchers, which take one each.
func mostWatchers() int { return min(max(fileLimit()/32, 32), 256) }

// admitted counts the watchers, with those that have yet to start. mooring guards it.
var admitted int

// admit reports whether there is room for a watcher of whom, and if so counts it.
func admit(whom Watched) bool {
	mooring.Lock()
	defer mooring.Unlock()
	if whom == Siblings && admitted >= manyWatchers || admitted >= mostWatchers() {
		return false
	}
	admitted++
	return true
}

// dismiss undoes admit for the watcher on socket.
func dismiss(socket *os.File) {
	mooring.Lock()
	defer mooring.Unlock()
	admitted--
	watchers = slices.DeleteFunc(watchers, func(w *os.File) bool { return w == socket })
}

// watchers are the sockets on which each new connection is sent. mooring guards them.
var watchers []*os.File

// A Brief is what a watcher must know of its front.
type Brief struct {
	// Front is the front's process ID, and Asker that of whoever asked, as the front sees them.
	Front, Asker int
	// Dir is the node's own name for its directory, by which its processes know their watchers.
	Dir      job.Dir
	Software Software
}

// Watch returns a socket to the front of the node in dir, which closes when that ends. After a first
// byte, the front sends its alarm there, and then every FUSE connection. It reads any further bytes.
func Watch(dir job.Dir, whom Watched) (socket *os.File, b Brief, err error) {
	if socket, err = callFront(dir); err != nil {
		return nil, b, err
	}
	if err = gob.NewEncoder(socket).Encode(enrolment{Watching: whom}); err == nil {
		err = gob.NewDecoder(socket).Decode(&b)
	}
	if err == nil && b.Asker != os.Getpid() {
		err = errors.New("the mount process is in another PID namespace")
	}
	if err != nil {
		return nil, b, errors.Join(err, socket.Close())
	}
	return socket, b, nil
}

// serveWatcher is the front's side of Watch.
func (o Options) serveWatcher(socket *os.File, asker int, whom Watched) {
	if !admit(whom) {
		return
	}
	defer dismiss(socket)
	o.Watched()
	if gob.NewEncoder(socket).Encode(Brief{os.Getpid(), asker, job.Dir(filepath.Dir(o.Dir)), o.Ranks.Software}) != nil {
		return
	}
	if _, err := socket.Read(make([]byte, 1)); err != nil {
		return
	}
	mooring.Lock()
	offer(socket, int(o.Alarm.timer.Fd()))
	eachMoored(func(connection int) { offer(socket, connection) })
	watchers = append(watchers, socket)
	mooring.Unlock()

	_, _ = io.Copy(io.Discard, socket) // until the watcher ends
}

// offer sends fd to a watcher if that can be done at once. The mount works without.
func offer(socket *os.File, fd int) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(to uintptr) {
			_ = unix.Sendmsg(int(to), []byte{0}, unix.UnixRights(fd), nil, unix.MSG_NOSIGNAL|unix.MSG_DONTWAIT)
		})
	}
}

// GobEncode lets s be sent to a watcher.
func (s Software) GobEncode() ([]byte, error) {
	var encoded bytes.Buffer
	err := gob.NewEncoder(&encoded).Encode([2][]string{s.trees, s.input})
	return encoded.Bytes(), err
}

// GobDecode undoes GobEncode.
func (s *Software) GobDecode(encoded []byte) error {
	var lists [2][]string
	err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&lists)
	s.trees, s.input = lists[0], lists[1]
	return err
}
