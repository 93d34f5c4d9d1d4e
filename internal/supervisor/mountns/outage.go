package mountns

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/timed"
)

// While storage gives errors above a bind, a rank's walk fails before it reaches the cache, and
// its search goes on to the next match. Only that rank sees it, and it may never have walked there.
// So ranks are left running, and the job fails at its end if storage is seen to fail.

// turnOf returns how often a job asks storage, which is the shortest outage that it is sure to see. Its nodes
// take turns, so that a large job costs no more. No node asks more than once a second, since an array has many
// small jobs, and beyond one a second a job takes at most 1% of --storage-ops.
func turnOf(spec *job.Spec) time.Duration {
	const longest, share, mostOften = time.Second, 100, 10
	shortest := longest / time.Duration(min(len(spec.Nodes), mostOften))
	if spec.StorageOps == 0 {
		return shortest
	}
	return min(max(share*time.Second/time.Duration(spec.StorageOps), shortest), longest)
}

// An outageWatch looks for failures of the storage above a node's binds.
type outageWatch struct {
	// above has a directory for each file system. To walk to it again could itself detach a bind.
	above  map[uint64]*os.File
	misled func(why error)
}

// watchForOutages starts a watch, which tells misled of each failure. It also asks out of turn whenever prompts can be read.
func watchForOutages(local job.Local, prompts io.Reader, misled func(why error)) *outageWatch {
	w := &outageWatch{above: map[uint64]*os.File{}, misled: misled}
	mounts, _ := storage.ReadMounts() // the guard has just read them too
	for _, point := range local.Spec.InPlace {
		parent := filepath.Dir(point)
		if _, shared := mounts.Shared(parent); shared {
			if dir, err := os.OpenFile(parent, unix.O_PATH, 0); err == nil {
				w.above[procfs.Device(int(dir.Fd()), "")] = dir
			}
		}
	}
	go func() {
		turn := turnOf(local.Spec)
		round, phase := turn*time.Duration(len(local.Spec.Nodes)), turn*time.Duration(local.Node)
		for len(w.above) > 0 {
			time.Sleep(round - (time.Duration(time.Now().UnixNano())-phase)%round)
			w.ask()
		}
	}()
	go func() {
		for some := make([]byte, 64); ; w.ask() {
			if _, err := prompts.Read(some); err != nil {
				return
			}
		}
	}()
	return w
}

func (w *outageWatch) ask() {
	for _, dir := range w.above {
		err := unix.Statx(int(dir.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_MODE, new(unix.Statx_t))
		if err == nil || errors.Is(err, unix.EINTR) || errors.Is(err, unix.ESTALE) || errors.Is(err, unix.ENOENT) {
			continue // a directory that is gone takes its bind with it, once a rank walks there
		}
		w.misled(fmt.Errorf("storage failed at %q (%w, at %s), above a tree in place. Ranks that searched there may have loaded other code",
			dir.Name(), err, time.Now().Format(time.DateTime)))
	}
}

// askLast asks once more, since a job may end within a turn of a failure.
func (w *outageWatch) askLast() {
	asked := make(chan struct{})
	go func() { w.ask(); close(asked) }()
	timed.Wait(asked, time.Second) // a stall misleads no search
}
