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
	if w.ByWarmer {
		return pipe, nil
	}
	came, hasReal := underPrefix, false
	if job.WithinAny(w.File(), fs.InPlace) {
		var err error
		if came, err = fs.wayOf(w.Caller, w.Name, w.OwnLeft()); err != nil {
			return nil, err
		}
	}
	call, uncovered := w.Caller.Call(), fs.Uncovered+w.File()
	// An unknown call may be an open. Its pipe would not be the one that others are led to.
	isUnknown := !call.NamesPath() && !call.MakesSymlink()
	if came == inPlace && w.Caller.FollowsLastLink(call) || came == unknownWay && isUnknown {
		var inTime bool
		hasReal, inTime = timed.CallAwake(w.OwnLeft(), func() bool {
			info, err := os.Lstat(w.Caller.Path("root" + uncovered))
			if errors.Is(err, os.ErrPermission) { // the caller is hidden, but that directory is made only for such pipes
				_, err = os.Lstat(fs.Uncovered)
				return err == nil
			}
			return err == nil && info.Mode().Type() == os.ModeNamedPipe
		})
		if !inTime {
			return nil, errors.New("storage does not answer for this named pipe")
		}
	}
	switch {
	case hasReal && came == inPlace:
		return retargeted{pipe, uncovered, false}, nil
	case !hasReal && !w.Caller.Opens():
		return pipe, nil
	}
	return nil, &item.Refusal{Errno: syscall.EIO, Reason: fmt.Sprintf("%q is a named pipe, which cannot be cached; use its ordinary path, outside any directory in place", w.File())}
}
