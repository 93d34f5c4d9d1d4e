package fuse

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/deadline"
	"kestrel.example/treecache/internal/sys/timed"
	"kestrel.example/treecache/internal/view"
)

func isPipe(e item.Entry) bool { return e.Mode&syscall.S_IFMT == syscall.S_IFIFO }

// pipeFor is for each lookup of a named pipe. Linux opens one without asking the mount, and would make a pipe that no process
// outside it has: a read would hang, and a write would be lost. So an open is led to the real pipe by a symlink, or refused.
func (fs *fileSystem) pipeFor(w *deadline.Wait, pipe view.Node) (view.Node, error) {
	if w.ByWarmer || !w.Caller.Opens() {
		return pipe, nil
	}
	if job.WithinAny(w.File(), fs.InPlace) && w.Caller.OpensThroughLinks() {
		byPrefix, err := fs.cameByPrefix(w.Caller, w.Name, w.OwnLeft())
		if err != nil {
			return nil, err
		}
		if uncovered := fs.Uncovered + w.File(); !byPrefix {
			there, inTime := timed.CallAwake(w.OwnLeft(), func() bool {
				info, err := os.Lstat(w.Caller.Path("root" + uncovered))
				return err == nil && info.Mode().Type() == os.ModeNamedPipe
			})
			if !inTime {
				return nil, errors.New("storage does not answer for this named pipe")
			} else if there {
				return retargeted{pipe, uncovered, false}, nil
			}
		}
	}
	return nil, &item.Refusal{Errno: syscall.EIO, Reason: fmt.Sprintf("%q is a named pipe, which cannot be cached; use its ordinary path, outside any directory in place", w.File())}
}
