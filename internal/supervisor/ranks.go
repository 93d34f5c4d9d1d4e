package supervisor

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/guard"
	"kestrel.example/treecache/internal/supervisor/proc"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A job that the cache gave an error must not exit 0. The mount process tells the supervisor of such an
// error before the rank has it, so the record outlasts any of the node's processes. A mount that dies
// under ranks is an error too, so the supervisor follows each rank.

// A verdict is what a machine's nodes have done to their ranks.
type verdict struct {
	// See Config.
	onFailure  func(error)
	onOccupied func(bool)
	overseer   Overseer

	mu    sync.Mutex // guards the rest
	first error
	// ranks holds a pidfd for each running rank, and for each that has ended after its mount.
	ranks map[*os.File]*Node
	// plain has those of them that take plain errors. They keep their node going, but what becomes of its mount under them fails nothing.
	plain []*os.File
	// refusing says that no more ranks may start.
	refusing bool
	// runsOf has those of them that are in any, and hosted counts them.
	runsOf map[*os.File]job.Runs
	hosted map[job.Runs]int
}

// Failure returns the first error that must fail the job. It is final once Close has returned.
func (h *Host) Failure() error {
	h.verdict.mu.Lock()
	defer h.verdict.mu.Unlock()
	return h.verdict.first
}

func jobFailure(node int, why error) error {
	return fmt.Errorf("the job has failed, and its results may be wrong: on node %d, %w", node, why)
}

func (n *Node) noteFailure(why error) {
	v := &n.host.verdict
	why = jobFailure(n.Node, why)
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.first == nil {
		v.first = why
	}
	if v.onFailure != nil {
		v.onFailure(why)
	}
}

// RefuseRanks has later ranks turned away, or no longer. A count of ranks is final only after it.
func (h *Host) RefuseRanks(refuse bool) {
	h.verdict.change(func() { h.verdict.refusing = refuse })
}

// enrolled is called before a rank starts.
func (n *Node) enrolled(rank guard.Rank) error {
	if !n.follow(rank) {
		return errors.New("the cache is ending; have the command that started it wait for this rank")
	}
	putFirstForOOMKiller(rank.PID, n.host.share)
	limitThreads(rank.PID, n.host.threadLimit)
	if !rank.TakesPlainErrors {
		n.hadRanks.Store(true)
	}
	if n.host.hadRanks.Store(true); n.storageFailed.Swap(false) {
		n.askStorage()
	}
	return nil
}

// follow counts a process among n's ranks until it ends, unless ranks are refused.
func (n *Node) follow(r guard.Rank) (admitted bool) {
	v := &n.host.verdict
	v.change(func() {
		if admitted = !v.refusing; admitted {
			v.add(n, r.PID, r.Runs, r.TakesPlainErrors)
		}
	})
	return admitted
}

// add is for change.
func (v *verdict) add(n *Node, pid int, runs job.Runs, isPlain bool) {
	fd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return // it has ended already, or Linux is older than 5.3 and shows ranks only by their environment
	}
	_ = unix.SetNonblock(fd, true) // never fails
	rank := os.NewFile(uintptr(fd), "rank")
	if v.ranks[rank] = n; isPlain {
		v.plain = append(v.plain, rank)
	} else {
		v.host(rank, runs)
	}
	go func() {
		if proc.AwaitReadable(rank) && (isPlain || !n.hasLostMount()) {
			v.forget(rank)
		}
	}()
}

func (v *verdict) forget(rank *os.File) {
	v.change(func() {
		delete(v.ranks, rank)
		v.plain = slices.DeleteFunc(v.plain, func(other *os.File) bool { return other == rank })
		v.host(rank, "")
	})
	_ = rank.Close()
}

func (v *verdict) change(f func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	was := len(v.ranks) > 0
	f()
	if is := len(v.ranks) > 0; is != was && v.onOccupied != nil {
		v.onOccupied(is)
	}
}

// ranks returns the pidfds of the ranks that n had when its mount was last there.
func (n *Node) ranks() []*os.File {
	v := &n.host.verdict
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(v.ranks)), func(rank *os.File) bool { return v.ranks[rank] != n })
}

// exposedRanks returns those of them whose errors count, by their runs.
func (n *Node) exposedRanks() map[job.Runs][]*os.File {
	v, ranks := &n.host.verdict, map[job.Runs][]*os.File{}
	v.mu.Lock()
	defer v.mu.Unlock()
	for rank, of := range v.ranks {
		if of == n && !slices.Contains(v.plain, rank) {
			ranks[v.runsOf[rank]] = append(ranks[v.runsOf[rank]], rank)
		}
	}
	return ranks
}

// hasRunningRanks is exact, where ranks may lag.
func (n *Node) hasRunningRanks() bool { return slices.ContainsFunc(n.ranks(), proc.Pending) }

// HasRanks reports whether a rank is running, whatever it has done to its environment.
func (h *Host) HasRanks() bool { return slices.ContainsFunc(h.Nodes, (*Node).hasRunningRanks) }

// putFirstForOOMKiller has Linux, when memory runs out, kill a rank before one of the node's own
// processes. Those each count the whole cache as theirs, yet to kill one frees none of it, and can end the
// cache on every node. A user may only raise a score, which is in thousandths of the job's memory.
func putFirstForOOMKiller(pid int, thousandths int64) {
	var own, its int64
	file := procfs.Path(pid, "oom_score_adj")
	scan("/proc/self/oom_score_adj", "%d", &own)
	scan(file, "%d", &its)
	_ = os.WriteFile(file, []byte(strconv.FormatInt(min(max(own+thousandths, its), 1000), 10)), 0) // a rank runs without
}
