// Package fuse shows a view to ranks as a read-only FUSE file system.
//
// Nothing in a view ever changes, so the kernel is told to keep every answer
// for good, misses included, and to skip opens and closes.
package fuse

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/mount/awake"
	"kestrel.example/treecache/internal/prefetch/cores"
	"kestrel.example/treecache/internal/view"
)

// Options say where and how a view is shown.
type Options struct {
	// Dir is the mount point, as an absolute path.
	Dir string
	// Size is the total that statfs gives, in bytes.
	Size int64
	// Numbering must be the same for every mount process of the job.
	Numbering view.Numbering
	// InPlace are paths that ranks see through the cache without the prefix.
	InPlace []string
	// Uncovered is the prefix under which they may still reach storage there.
	Uncovered string
	// LeavesStorage reports whether the way from a directory to a path ends among this machine's own files. It may be nil.
	LeavesStorage func(dir, to string) bool
	// Withholds reports whether a path that the cache denies can be read on this machine without it. It may be nil.
	Withholds func(file string) bool
	// Unlocked returns an error if a writer may have left the file at a path half written. It may be nil.
	Unlocked func(ctx context.Context, file string) error
	// Environments are the directories of the job's environments, and Named all that the job has or was told to cache.
	Environments, Named []string
	// IsFrozen reports whether a real path is as it was when the job was submitted. It is nil if nothing is.
	IsFrozen func(path string) bool
	// Loaders are the frozen binaries that load libraries from live storage.
	Loaders Loaders
	// Patience is how long a request may take, however many items it needs.
	Patience time.Duration
	// Clock leaves suspensions out of that. It may be nil.
	Clock *awake.Clock
	// Follower says how the first reader may keep up with a rank that searches.
	Follower cores.Follower
	// FewCores says that CPU time is scarcer than threads. See journal/fewer-wakeups.md.
	FewCores bool
	// Counters counts the mount's requests.
	Counters *Counters
	// IsWarmer reports whether a thread only reads ahead of ranks, so that the
	// errors which it gets are not theirs.
	IsWarmer func(thread uint32) bool
	// WarmersCores returns the cores on which the warmer is looking names up, or else the one on which it would begin.
	WarmersCores func() []int
	// LookUp has the warmer look paths up, and reports whether it has got through them.
	LookUp func(paths view.Paths) (done bool)
	Supervision
}

// A Mount is a view that is being shown.
type Mount struct{ server *server }

// LookUp has the kernel learn what is at paths below the mount point.
func (m *Mount) LookUp(paths view.Paths) (done bool) { return m.server.fs.LookUp(paths) }

// Open returns the mount of root on the node's prefix, which it makes unless it is inherited. Only the user can enter it.
//
// The process must not touch the mount. If it were killed while it waited for
// itself, it could never exit, and every rank would hang with it.
func Open(socketDir string, root view.Node, o Options) (*Mount, error) {
	if !o.Inherited {
		if err := SendToNode(socketDir, func() ([]int, error) { return o.Connect(o.Dir) }); err != nil {
			return nil, err
		}
	}
	s, err := takeOver(<-o.connections, root, o)
	return &Mount{s}, err
}

// Run answers requests on m, and on the mounts that steps make. It calls serving once it has
// taken up all that earlier mount processes have left. It returns why it cannot go on.
func (m *Mount) Run(serving func()) error {
	root, o := m.server.fs.inodes.get(fuse.FUSE_ROOT_ID).node, m.server.fs.Options
	o.WarmersCores = nil // it works only on the first mount
	m.server.start()
	o.servers.with(m.server)
	for serving = sync.OnceFunc(serving); ; {
		if len(o.connections) == 0 {
			o.Alarm.TakeOver()
			serving()
		}
		select {
		case <-m.server.gone:
			return fmt.Errorf("the mount on %q was unmounted or aborted", o.Dir)
		case connection, open := <-o.connections:
			// Each mount has its own page cache, and the pager can act only on the first's.
			switch s, err := takeOver(connection, root, o); {
			case err == nil:
				s.start()
				o.servers.with(s)
			case !open:
				return errors.New("the mount process has lost touch with its supervisor")
			case !errors.Is(err, errNotHeld) && !errors.Is(err, unix.ENODEV): // a step may have ended already
				return fmt.Errorf("serve a step's mount: %w", err)
			}
		}
	}
}

var errNotHeld = errors.New("the supervisor could not take the mount on")

// takeOver returns the server of a connection that the supervisor has sent.
func takeOver(connection []int, root view.Node, o Options) (*server, error) {
	if connection == nil {
		return nil, errNotHeld
	}
	st, err := openState(connection[1])
	if err != nil {
		return nil, err
	}
	s := newServer(connection[0], st, root, o)
	s.closeWhenUnused()
	if err := s.greet(); err != nil {
		return nil, err
	}
	if s.pulse = connection[2:]; st.mountProcesses > 1 {
		s.owed = s.inheritRequests(o.unread)
	}
	return s, nil
}

// Serve mounts root with no supervisor, and answers requests until the process ends or the mount is gone.
func Serve(root view.Node, o Options) (*Mount, error) {
	fd, err := connect(o.Dir)
	if err != nil {
		return nil, err
	}
	s := newServer(fd, privateState(), root, o)
	if err := s.greet(); err != nil {
		return nil, errors.Join(err, unix.Close(fd), Detach(o.Dir))
	}
	s.closeWhenUnused()
	s.start()
	return &Mount{s}, nil
}
