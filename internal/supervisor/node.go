package supervisor

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/job/restart"
	"kestrel.example/treecache/internal/mount/guard"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/supervisor/mountholder"
	"kestrel.example/treecache/internal/sys/timed"
)

// A Node is one supervised node.
type Node struct {
	job.Local

	host     *Host
	home     *home
	listener *os.File
	// ledgerPath is the name of its Ledger, if that has one.
	ledgerPath string
	// These are set by run, and closed after it has returned.
	cache, control, namespace *os.File
	// alarm is the timer of the mount process's deadline.Alarm. See watchAlarm for overdue.
	alarm   *os.File
	overdue chan struct{}
	// mountHolder is set by run, before mount process is.
	mountHolder *mountholder.Holder
	// lifeline is the pipe to that process, if there is one. It is set before the node is ready.
	lifeline *os.File

	mountProcess        atomic.Int64 // the latest one's process ID
	hadRanks, unmounted atomic.Bool

	// keeper is the namespace process. storageFailed says that it has seen an outage since the last rank came.
	keeper        atomic.Pointer[child]
	storageFailed atomic.Bool

	finishOnce, loseOnce, outageOnce sync.Once

	// detached is closed once the mount process has ended.
	detached chan struct{}

	settle  sync.Once
	settled chan struct{} // closed once the node is ready or has failed to start
	err     error         // why it failed; set before settled is closed
}

// Ready waits until the node's ranks may start.
func (n *Node) Ready(ctx context.Context) error {
	select {
	case <-n.settled:
		return n.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// isReady reports whether the node has started well.
func (n *Node) isReady() bool { return timed.IsClosed(n.settled) && n.err == nil }

// announce ends the node's start: it is ready if err is nil, and has failed otherwise.
// Only the first call counts, and announce reports whether this was it.
func (n *Node) announce(err error) (wasStarting bool) {
	n.settle.Do(func() {
		wasStarting = true
		if err == nil {
			_, _ = n.lifeline.Write([]byte{0}) // see RunLifeline
		}
		if err = errors.Join(err, n.home.announce(n.Node, err == nil)); err != nil {
			n.err = fmt.Errorf("node %d cannot start: %w", n.Node, err)
		}
		close(n.settled)
	})
	return wasStarting
}

func (n *Node) notify(format string, args ...any) {
	// A blocked terminal must not hold up the repair that is being reported.
	go n.host.notify("node %d: %s", n.Node, fmt.Sprintf(format, args...))
}

// run keeps the node going until ctx ends.
func (n *Node) run(ctx context.Context) {
	var cache sync.WaitGroup
	defer cache.Wait()
	defer close(n.detached)
	err := n.host.throttled(func() (err error) {
		Obstruct(n.Dir.Mount())
		n.Disk = n.newCacheFile()
		if n.control, err = listenForControl(n.Dir); err != nil {
			return err
		}
		if n.RestartState, err = restart.NewFile(); err != nil {
			return err
		}
		timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
		if err != nil {
			return err
		}
		n.alarm = os.NewFile(uintptr(timer), "alarm")
		n.cache, err = store.NewArena(n.CacheSize, n.host.cacheMemory)
		if err == nil {
			n.mountHolder, err = mountholder.Open(n.Dir, guard.SoftwareOf(n.Spec), n.alarm, n.enrolled)
		}
		return err
	})
	if err != nil {
		n.announce(err)
		return
	}
	defer n.mountHolder.Close()
	if n.listener == nil {
		n.listen()
	}
	cache.Go(func() { n.keepCache(ctx) })
	attachmentOf(n.Spec).runMountProcess(ctx, n)
}

// keepCache runs the cache process, and replaces it whenever it ends.
func (n *Node) keepCache(ctx context.Context) {
	var pace backoff
	for {
		started := time.Now()
		c, err := n.spawn(ctx, CacheCommand, n.cache, n.control, n.Disk, n.RestartState, n.Ledger, n.listener)
		if err == nil {
			err = c.watch(ctx)
		}
		if ctx.Err() != nil {
			return
		}
		delay := pace.next(time.Since(started))
		_, killed := errors.AsType[killedError](err)
		if hopeless := !killed || delay == longestDelay; hopeless {
			// A process that gave up by itself, or keeps being killed, fails a node
			// that is still starting. Once ranks depend on the node, it is always replaced.
			if wasStarting := n.announce(err); wasStarting {
				return
			}
		}
		n.notify("%v; starting another", err)
		if timed.Sleep(ctx, delay) != nil {
			return
		}
	}
}

// open lets ranks in: by the prefix and, if anything is served in place, by binds that it keeps until ctx ends.
func (n *Node) open(ctx context.Context) {
	var err error
	if n.Spec.WritersStamp {
		err = storage.AwaitOwnStamps(ctx, n.Spec.Instant)
	}
	if err != nil || len(n.Spec.InPlace) == 0 {
		n.announce(err)
		return
	}
	c, err := n.spawnNamespace(ctx)
	if err != nil {
		n.announce(err)
		return
	}
	n.keeper.Store(c)
	defer c.whenReady(func() { n.announce(attachmentOf(n.Spec).publishBinds(n, c)) }).Wait()
	err = c.watch(ctx)
	switch wasStarting := n.announce(err); {
	case wasStarting || errors.Is(err, context.Canceled):
	default:
		// A bind is found to be lost only afterwards, when the rank that it misled may have ended.
		if _, killed := errors.AsType[killedError](err); !killed && n.hadRanks.Load() {
			n.failJob(err)
		}
		n.loseMount(err, func() {}) // the mount process still answers
	}
}

// RunNamespace is the namespace process. If it loses a bind, it kills the ranks without waiting for the supervisor.
func RunNamespace(in Inheritance) error {
	return attachmentOf(in.Local.Spec).keepBinds(in, func(why error) {
		in.explain(why) // first, since the job may end with its ranks
		killRanks(guard.SoftwareOf(in.Local.Spec), true, func() {}, in.Local.Dir)
	})
}

// newCacheFile returns nil if the disk gives none. See Config.Disk.
func (n *Node) newCacheFile() *os.File {
	if n.host.disk == "" {
		return store.NewFile(n.Dir.Cache())
	}
	name := filepath.Join(n.host.disk, ".treecache-"+rand.Text())
	defer os.Remove(name)
	return store.NewFile(name)
}

func (n *Node) spawnNamespace(ctx context.Context) (*child, error) {
	outside, err := os.Open("/")
	if err != nil {
		return nil, err
	}
	defer outside.Close()
	return n.spawn(ctx, NamespaceCommand, nil, outside)
}

func (n *Node) release(inUse bool) error {
	// The kernel takes about as long to free the cache's pages as the mount's.
	var freeing sync.WaitGroup
	defer freeing.Wait()
	_ = os.Remove(n.Dir.Cache()) // the home's release reports what is left
	freeing.Go(func() { _ = n.cache.Close() })
	freeing.Go(func() { _ = n.Disk.Close() }) // it may be nil
	_ = n.namespace.Close()                   // likewise
	_ = n.control.Close()
	_ = n.alarm.Close()
	_ = n.RestartState.Close()
	_ = n.listener.Close() // it may be nil
	inUse = inUse || n.hasRunningRanks()
	for _, rank := range n.ranks() {
		n.host.verdict.forget(rank)
	}
	return n.home.release(inUse)
}

// longestDelay is the most time between restarts.
const longestDelay = 3 * time.Second

// A backoff paces the restarts of a process that keeps dying.
type backoff struct{ quickDeaths int }

// next returns how long to wait after the death of a process that lived so long.
func (b *backoff) next(lived time.Duration) time.Duration {
	const (
		longLife = time.Second
		atOnce   = 3
		first    = 50 * time.Millisecond
	)
	b.quickDeaths++
	if lived >= longLife {
		b.quickDeaths = 0
	}
	if b.quickDeaths <= atOnce {
		return 0
	}
	return min(longestDelay, first<<min(b.quickDeaths-atOnce-1, 10))
}
