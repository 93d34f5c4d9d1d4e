// Package supervisor runs one machine's nodes.
//
// A node has two main children, both of them this same program: the cache process,
// which serves peers, and the mount process, which serves the mount. The supervisor
// holds what must outlive them (the directory's lock, the cache file, the sockets
// and the FUSE connections), and replaces either if it dies or
// hangs. Some jobs add a namespace process (Node.open). How ranks reach the
// mount, and what stands by for the node's loss, is up to the node's attachment.
package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/guard"
)

// Config says what a machine runs.
type Config struct {
	Spec *job.Spec
	// State is the directory under which the i-th slot's node lives, in State/i.
	State string
	// Disk, if set, is the directory for the caches' files, in place of State. They
	// have no names there, so that their space is freed even after SIGKILL.
	Disk  string
	Slots []Slot
	// CacheSize is each node's, or 0 for a default that suits the machine.
	CacheSize int64
	// IgnoreTerm makes the nodes' processes ignore the signals with which a
	// scheduler warns a whole job, since ranks may then save their work.
	IgnoreTerm bool
	// JobFile ("-" for a pipe) is set if the same nodes may be started again from it.
	// Ranks may then still be running at Close. Those that seek code in the cache are
	// killed. The others' prefixes stay, and give errors.
	JobFile string
	// Notify tells the user of a fault.
	Notify func(format string, args ...any)
	// Failed, if set, is told at once of each step's first error that must fail the job. See Host.Failure.
	Failed func(error)
	// Occupied, if set, is told when the machine gets its first rank, and when its last has ended.
	Occupied func(bool)
	// Overseer is set unless the caller itself exits with Host.Failure, or every error ends the job.
	Overseer Overseer
}

// A Slot is one of the machine's nodes.
type Slot struct {
	Node int
	// Listener is from Listen. Without one, the node binds its own.
	Listener *os.File
}

// A Host is a machine's running nodes.
type Host struct {
	// Nodes are in the order of their slots.
	Nodes []*Node
	// CacheSize is each node's.
	CacheSize int64

	cacheMemory   int64  // how much of each node's cache is in RAM
	share         int64  // about the most of the job's memory that one of a node's processes counts as its own, in thousandths
	threadLimit   uint64 // of ranks
	verdict       verdict
	hadRanks      atomic.Bool // of any kind
	users         guard.Users // set if there is an overseer; it stays open, for WasUsed
	spec          *os.File    // encoded once for all children
	environ       []string    // the children's environment
	timerSlack    time.Duration
	ignoreTerm    bool
	holdsThreads  bool
	refusedBefore int64  // job.GroupsRefusals at the start
	restartable   bool   // see Config.JobFile
	state, disk   string // see Config
	notify        func(format string, args ...any)
	// throttle is a semaphore that bounds how many children start, or nodes are released, at one time.
	throttle chan struct{}

	stop    context.CancelFunc
	running sync.WaitGroup
}

// Start claims the nodes' directories and starts the nodes, without waiting for
// them. They run until Close.
func Start(c Config) (*Host, error) {
	load := Load{Nodes: len(c.Slots), Ranks: c.Spec.Ranks * len(c.Slots) / len(c.Spec.Nodes), StorageCalls: c.Spec.StorageCalls, InPlace: len(c.Spec.InPlace) > 0}
	if err := load.Check(); err != nil {
		return nil, err
	}
	state, err := makeState(c.State)
	if err != nil {
		return nil, err
	}
	if len(c.Spec.InPlace) > 0 {
		if err := attachmentOf(c.Spec).checkBinds(); err != nil {
			return nil, fmt.Errorf("%q cannot be served in place: %w; see `treecache doctor`", c.Spec.InPlace, err)
		}
	}
	ctx, stop := context.WithCancel(context.Background())
	h := &Host{
		CacheSize:     c.CacheSize,
		environ:       childEnviron(len(c.Slots)),
		timerSlack:    timerSlack(len(c.Slots)),
		threadLimit:   load.ranksThreadLimit(),
		ignoreTerm:    c.IgnoreTerm,
		holdsThreads:  load.holdsThreads(),
		refusedBefore: job.GroupsRefusals(os.DirFS("/")),
		restartable:   c.JobFile != "",
		state:         state,
		disk:          c.Disk,
		notify:        c.Notify,
		throttle:      make(chan struct{}, runtime.GOMAXPROCS(0)),
		stop:          stop,
		verdict: verdict{
			onFailure: c.Failed, onOccupied: c.Occupied, overseer: c.Overseer,
			ranks: map[*os.File]*Node{}, runsOf: map[*os.File]job.Runs{}, hosted: map[job.Runs]int{},
		},
	}
	// The supervisor needs at most one core for each node. With more, Go's idle threads
	// wake each other and disturb the ranks.
	runtime.GOMAXPROCS(min(cap(h.throttle), len(c.Slots)))
	if h.holdsThreads {
		job.HoldThreads(spareThreads)
	}
	if err := h.claim(state, c); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	if h.spec, err = encodeForChildren(c.Spec); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	if c.Overseer != nil {
		if h.users, err = guard.NewUsers(); err != nil {
			return nil, errors.Join(err, h.Close())
		}
	}
	for _, n := range h.Nodes {
		h.running.Go(func() { n.run(ctx) })
	}
	return h, nil
}

// claim takes a directory for each slot, and gives its node a cache size and a ledger.
func (h *Host) claim(state string, c Config) (err error) {
	for _, p := range c.Spec.InPlace {
		for _, dir := range []string{state, c.Disk} {
			if resolved, _ := filepath.EvalSymlinks(dir); job.Within(resolved, p) {
				return fmt.Errorf("serving %q in place would hide the cache's own directory %q; keep the cache outside it, with --dir or --tmp-dir", p, dir)
			}
		}
	}
	incarnation := rand.Uint64() | 1
	take := claim
	if h.restartable { // its ranks find it by a directory that the user has chosen
		take = tenantOf(c.Spec).claim
	}
	for i, slot := range c.Slots {
		home, err := take(SlotDir(state, i))
		if err != nil {
			return err
		}
		h.Nodes = append(h.Nodes, &Node{
			Local: job.Local{Spec: c.Spec, Node: slot.Node, Dir: home.Dir, Incarnation: incarnation},
			host:  h, home: home, listener: slot.Listener, settled: make(chan struct{}), detached: make(chan struct{}), overdue: make(chan struct{}),
		})
	}
	room, err := RoomIn(cmp.Or(c.Disk, state))
	if err := cmp.Or(CheckCacheSize(c.CacheSize, int64(c.Spec.CacheMemory)), err); err != nil {
		return err
	}
	room.Shared = room.Shared || c.Spec.Guest
	h.CacheSize, h.cacheMemory = room.Sizes(len(c.Slots), c.CacheSize, int64(c.Spec.CacheMemory))
	const heap = 512 << 20
	h.share = 1 + 1000*(h.cacheMemory+heap)/max(room.Memory, 1)
	for _, n := range h.Nodes {
		n.CacheSize, n.DiskReserve = h.CacheSize, room.reserve(h.CacheSize*int64(len(h.Nodes)))
		if err := n.openLedger(c); err != nil {
			return err
		}
	}
	return nil
}

// Close ends the nodes, and removes their mounts and files.
func (h *Host) Close() error {
	missed := make(chan bool, 1)
	go func() { missed <- h.isMissed() }()
	h.RefuseRanks(true)
	h.failRunningRanks()
	if root := os.DirFS("/"); h.holdsThreads && job.GroupsRefusals(root) > h.refusedBefore {
		most, _ := job.GroupThreads(root)
		h.notify("a thread or process was refused at the control group's pids.max of %d, of which treecache holds a part; raise it if ranks have failed", most)
	}
	h.stop()
	h.running.Wait()
	_ = h.spec.Close() // it may be nil
	inUse := h.restartable && job.InUse(h.state)
	if inUse {
		h.notify("ranks are still running, so their prefixes stay in %q and give errors", h.state)
	}
	problems := make([]error, len(h.Nodes))
	var releases sync.WaitGroup
	for i, n := range h.Nodes {
		// Each unmount sleeps for a grace period of the kernel's, so they go together.
		releases.Go(func() { problems[i] = h.throttled(func() error { return n.release(inUse) }) })
	}
	releases.Wait()
	keep := inUse || <-missed
	for _, n := range h.Nodes {
		n.closeLedger(keep)
	}
	return errors.Join(problems...)
}

// failRunningRanks fails the job for each node that still has ranks. See Config.JobFile for those that it kills.
func (h *Host) failRunningRanks() {
	dirs, running := make([]job.Dir, len(h.Nodes)), make([]bool, len(h.Nodes))
	for i, n := range h.Nodes {
		dirs[i], running[i] = n.Dir, n.hasRunningRanks()
	}
	found := make([]runSet, len(dirs))
	if h.restartable && len(dirs) > 0 && job.InUse(h.state) { // one search serves all nodes, since it looks at every process
		_, found = killRanks(guard.SoftwareOf(h.Nodes[0].Spec), true, func() {}, dirs...) // the mount processes still answer
	}
	for i, n := range h.Nodes {
		if running[i] || len(found[i].list()) > 0 {
			n.failJob(fmt.Errorf("the cache on %q was ended under its ranks", n.Prefix()))
		}
	}
}

// throttled runs f once the throttle has room.
func (h *Host) throttled(f func() error) error {
	h.throttle <- struct{}{}
	defer func() { <-h.throttle }()
	return f()
}
