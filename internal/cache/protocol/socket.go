package protocol

import (
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"kestrel.example/treecache/internal/job"
)

// socketName is the control socket in a node's directory, which only the job's
// user can enter.
const socketName = "control"

// Listen opens a node's control socket, in place of any left by an earlier process.
func Listen(dir job.Dir) (net.Listener, error) {
	if err := os.Remove(filepath.Join(string(dir), socketName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	l, err := job.ListenIn(string(dir), socketName)
	if err != nil {
		return nil, err
	}
	// Connecting updates a socket's access time, unless that is in the future. On a stalled
	// disk the update would hang the supervisor's probe, and get a working process killed.
	_ = os.Chtimes(filepath.Join(string(dir), socketName), time.Now().AddDate(10, 0, 0), time.Time{})
	return l, nil
}

// Dial connects to a node's control socket.
func Dial(dir job.Dir) (net.Conn, error) { return job.DialIn(string(dir), socketName) }
