package supervisor

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/guard"
	"kestrel.example/treecache/internal/supervisor/mountns"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/timed"
)

// Looks at processes count as blocked once they have lasted for so many ticks, which is what an overdue
// call can spare. A process that is stopped or starved misses its ticks, so it does not take its own pause for that.
const (
	lookTick     = 20 * time.Millisecond
	blockedTicks = 50
)

// loseMountProcess is loseMount for a node that can have no more mount processes.
func (n *Node) loseMountProcess(why error, unblock func()) {
	n.unmounted.Store(true) // first, so that ranks which end now still count
	n.mountHolder.KillTethered()
	n.loseMount(why, unblock)
}

// loseMount deals with the end of what showed n's ranks the cache. See killRanks for unblock.
func (n *Node) loseMount(why error, unblock func()) {
	n.loseOnce.Do(func() {
		n.unmounted.Store(true)
		_ = n.home.announce(n.Node, false) // so that no more ranks start
		_, found := killRanks(guard.SoftwareOf(n.Spec), true, unblock, n.Dir)
		if runs := found[0].list(); len(runs) > 0 || len(n.exposedRanks()) > 0 {
			n.failForLostMount(why, runs...)
		}
		n.notify("%v; its ranks were stopped if they had software there, and its reads now fail. It goes on serving the other nodes", why)
	})
}

func (n *Node) failForLostMount(why error, found ...job.Runs) {
	n.failJob(fmt.Errorf("the mount on %q died under its ranks: %w", n.Prefix(), why), found...)
}

// HasLostMount reports whether one of the nodes has, even if that has yet to be dealt with.
func (h *Host) HasLostMount() bool {
	return slices.ContainsFunc(h.Nodes, (*Node).hasLostMount)
}

func (n *Node) hasLostMount() bool {
	return n.unmounted.Load() || n.mountProcess.Load() != 0 && (n.mountHolder.HasLostMount() || n.isUnmounted())
}

// rankVariables are set by treecache, or by a launcher whose ranks it has not wrapped.
var rankVariables = []string{job.NodeVariable, "SLURM_STEP_ID", "PMI_RANK", "PMIX_RANK", "PALS_RANKID", "FLUX_TASK_RANK"}

// errorsCount reports whether a process is of a rank whose errors fail the job.
func errorsCount(start procfs.Start) bool {
	has := func(variable string) bool { return job.Getenv(start.Environ, variable) != "" }
	return !guard.TakesPlainErrors(start) && slices.ContainsFunc(rankVariables, has)
}

// A runSet has the runs of some processes, with "" for any that is in none. It is safe for concurrent use.
type runSet struct {
	mu   sync.Mutex
	runs []job.Runs
}

func (s *runSet) add(runs job.Runs) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Contains(s.runs, runs) {
		s.runs = append(s.runs, runs)
	}
}

func (s *runSet) list() []job.Runs {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.runs)
}

// killRanks kills those of the nodes' ranks, and of their descendants, that have software in the cache.
// They would carry on with whatever lies under the mount, or comes next on their search paths. They
// are known by their environment, or by their mount namespace if the caller holds that. It returns
// how many it has killed, and for each node the runs of such ranks, and of those whose errors count.
//
// To read a process's environment takes a lock, which a call that waits on the mount may hold.
// If looks block like that, it calls unblock once all others are done. That must make such calls fail.
func killRanks(software guard.Software, holdsNamespace bool, unblock func(), nodes ...job.Dir) (killed int, found []runSet) {
	found, prefixes := make([]runSet, len(nodes)), make([]string, len(nodes))
	for i, dir := range nodes {
		prefixes[i] = dir.Prefix()
	}
	finder := sync.OnceValue(func() func(string) int { return mountns.Finder(nodes) }) // within a look, since the disk may have stalled
	killed = killAll(procfs.Others, func(pid int) bool {
		if holdsNamespace {
			if i := finder()(procfs.Dir(pid)); i >= 0 {
				found[i].add("") // a look at its environment could block
				return true
			}
		}
		i := job.FirstUsed(pid, prefixes...)
		if i < 0 {
			return false
		}
		start := procfs.StartOf(pid)
		doomed := job.Getenv(start.Environ, job.NodeVariable) != "" && software.NeededBy(guard.EnrolmentOf(start, prefixes[i]))
		if doomed || errorsCount(start) {
			found[i].add(job.RunsIn(start.Environ))
		}
		return doomed
	}, unblock)
	return killed, found
}

// killAll kills the listed processes that match, and any that they start meanwhile. It calls
// unblock only once a round has found no more, since any that is left would get an error and go on.
func killAll(list func() []int, match func(pid int) bool, unblock func()) int {
	h := hunt{match: match, looks: map[int]chan struct{}{}}
	for {
		before := h.count.Load()
		foundNone := func() bool { return h.count.Load() == before }
		h.round(list())
		if foundNone() && !h.endsWithin(blockedTicks) && foundNone() {
			unblock()
			h.endsWithin(5 * blockedTicks) // or else they are strangers, which wait for something else
		}
		if foundNone() {
			return int(before)
		}
	}
}

type hunt struct {
	match func(pid int) bool
	// looks has the latest look at each process, which is closed at its end.
	looks  map[int]chan struct{}
	killed sync.Map
	count  atomic.Int64
}

// round looks at each process, unless an earlier look still does. It leaves slow looks running.
func (h *hunt) round(pids []int) {
	pids, parents := parentsFirst(pids)
	for _, pid := range pids {
		if _, again := h.killed.Load(pid); again || isRunning(h.looks[pid]) {
			continue
		}
		done, parent := make(chan struct{}), h.looks[parents[pid]]
		h.looks[pid] = done
		go func() {
			defer close(done)
			if h.match(pid) {
				if parent != nil { // which would go on when its child died
					closesWithin(parent, blockedTicks/2)
				}
				_ = syscall.Kill(pid, syscall.SIGKILL) // it may just have ended
				if _, again := h.killed.LoadOrStore(pid, true); !again {
					h.count.Add(1)
				}
			}
		}()
		closesWithin(done, 1)
	}
}

// endsWithin waits so many ticks for each look, and reports false at the first that outlasts them.
func (h *hunt) endsWithin(ticks int) bool {
	for _, done := range h.looks {
		if !closesWithin(done, ticks) {
			return false
		}
	}
	return true
}

func isRunning(look <-chan struct{}) bool { return look != nil && !timed.IsClosed(look) }

// parentsFirst puts each process after its parent, which its ID does not do once IDs have wrapped.
func parentsFirst(pids []int) (ordered []int, parents map[int]int) {
	parents = map[int]int{}
	unplaced := map[int]bool{}
	for _, pid := range pids {
		parents[pid], unplaced[pid] = procfs.ID(pid).Parent(), true
	}
	var place func(pid int)
	place = func(pid int) {
		if unplaced[pid] {
			delete(unplaced, pid)
			place(parents[pid])
			ordered = append(ordered, pid)
		}
	}
	for _, pid := range pids {
		place(pid)
	}
	return ordered, parents
}

func closesWithin(done <-chan struct{}, ticks int) bool {
	_, closed := timed.ReceiveAwake(done, ticks, lookTick)
	return closed
}
