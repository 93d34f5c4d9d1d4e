package rpc

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/sys/timed"
)

const (
	// Patience is how long a call may wait with no live mount process. The rest of the deadline is for ending the job.
	Patience = 20 * time.Second
	// Tick is the time between a watch's looks.
	Tick = time.Second
	// lateBeat is a silence that a busy mount process may have, for which it is not worth looking at every thread.
	lateBeat = 2 * Tick
)

// A Watch ends the job if calls wait with nobody to answer them. The site helper and the listener each have
// one, so that either may die. It keeps every connection open, so that calls on a dead mount process wait and do not fail.
type Watch struct {
	Trap *Trap

	ending   sync.Once
	announce func(Ending)
	// sleepers are the job's threads that may be waiting for a silent connection. Only Look uses them.
	sleepers map[int]sleeper

	mu             sync.Mutex
	mountProcesses []*watched // the trap's is among them
}

type watched struct {
	*MountProcess
	pulse  string
	waited time.Duration
}

type sleeper struct {
	sleeps int // its count when it was first seen
	waited time.Duration
}

// NewWatch returns a watch over the trap on a connection. Announce is for Job.End.
func NewWatch(trap *MountProcess, announce func(Ending)) *Watch {
	return &Watch{Trap: NewTrap(trap), announce: announce, mountProcesses: []*watched{{MountProcess: trap}}}
}

// Add takes a mount process's files over, until it is gone.
func (w *Watch) Add(f *MountProcess) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.mountProcesses = append(w.mountProcesses, &watched{MountProcess: f})
}

// Each calls do for the trap and then for each mount process, while their files stay open.
func (w *Watch) Each(do func(*MountProcess)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, f := range w.mountProcesses {
		do(f.MountProcess)
	}
}

// End ends the job. A later call kills what has been started here since, while the scheduler was away.
func (w *Watch) End(j Job, reason string) {
	isLater := true
	if w.ending.Do(func() { isLater = false; j.End(reason, w.announce) }); isLater {
		j.kill()
	}
}

// Finish waits for any End that has begun, which the job's epilog can overtake.
func (w *Watch) Finish() { w.ending.Do(func() {}) }

// Look is called once a Tick. It counts those calls and reads no clock, so time in which it is frozen does not count.
// A watch that is on standby only counts.
func (w *Watch) Look(j Job, standby bool) {
	w.Trap.Fail(func(thread int) bool { return procfs.ProcessOf(thread).Killed() })
	silent, overdue := w.silent(sync.OnceValue(j.suspended))
	if len(silent) == 0 {
		w.sleepers = nil
		return
	}
	longest, killed := w.longestSleep(j)
	if killed && j.isOver() { // the scheduler runs no epilog until that thread has gone
		abort(silent...)
		return
	}
	// The calls may all be the cache's own, or the kernel's, and then no job suffers.
	if lateBeat+longest < Patience || len(overdue) == 0 || standby {
		return
	}
	why := "its cache has died or is frozen"
	if overdue[0] == w.Trap.MountProcess {
		if why = "no cache started there"; w.Trap.isCovered() {
			why = "its caller had opened " + Prefix + ", or entered a private mount namespace, before the cache started"
		}
	}
	w.End(j, fmt.Sprintf("the job is cancelled, since a call on %s waited %v on %s: %s", Prefix, Patience, j.Host, why))
	abort(overdue...)
}

// Retire ends the job's connections, once its mounts are detached. Last is that of the mount with that device, or nil.
//
// A call that waits there walks its path again, and finds storage. But a process with a file or directory of
// that mount could only get errors, and is killed. So is one whose call the mount process has taken with it.
func (w *Watch) Retire(j Job, last *MountProcess, device uint64) {
	if last != nil {
		j.killHolders(device)
		go (&Trap{MountProcess: last, isGate: true, isRetired: true}).Serve(nil)
	}
	isQuiet := func() (quiet bool) {
		quiet = true
		w.Each(func(f *MountProcess) { quiet = quiet && (f.Gone() || head(f.Waiting) == "0\n") })
		return quiet
	}
	// A caller may be between two requests of one walk.
	drains := func() bool { return timed.Poll(Tick/2, func() bool { time.Sleep(timed.Tick); return isQuiet() }) }
	if !drains() {
		if blocked := j.blockedThreads(); !drains() { // one that waits for other storage moves on meanwhile
			j.killStuck(blocked)
		}
	}
	j.killHolders(device) // which have opened their file meanwhile
	w.Each(func(f *MountProcess) { abort(f) })
}

func abort(mountProcesses ...*MountProcess) {
	for _, f := range mountProcesses {
		_, _ = f.Abort.WriteString("1") // it may be gone
	}
}

// longestSleep returns how long any of the job's threads has been in one call. It may wait behind another's request, and have none itself.
// The cache's own count only once they are killed, since no signal ends a call that a mount process has read. It also reports whether any is killed.
func (w *Watch) longestSleep(j Job) (longest time.Duration, killed bool) {
	const wakesInOneCall = 8 // a signal causes one
	before := w.sleepers
	w.sleepers = map[int]sleeper{}
	for _, t := range j.blockedThreads() {
		s, seen := before[t.ID]
		killed = killed || t.Killed()
		if !seen && !t.Killed() && j.IsCache(t.ID) {
			continue
		}
		if !seen || t.Sleeps > s.sleeps+wakesInOneCall {
			s = sleeper{sleeps: t.Sleeps}
		}
		s.waited += Tick
		w.sleepers[t.ID], longest = s, max(longest, s.waited)
	}
	return longest, killed
}

// silent returns the connections that have calls and no heartbeat, and those that have been so for Patience.
func (w *Watch) silent(suspended func() bool) (silent, overdue []*MountProcess) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.mountProcesses = slices.DeleteFunc(w.mountProcesses, func(f *watched) bool {
		if f.Gone() {
			Message{Files: f.Files()}.Close()
			return true
		}
		f.waited += Tick
		if pulse := head(f.Pulse); pulse != f.pulse || head(f.Waiting) == "0\n" || suspended() {
			f.pulse, f.waited = pulse, 0
		}
		if f.waited > lateBeat {
			silent = append(silent, f.MountProcess)
		}
		if f.waited >= Patience {
			overdue = append(overdue, f.MountProcess)
		}
		return false
	})
	return silent, overdue
}

// head opens f again, since a file of fusectl can be read only once.
func head(f *os.File) string {
	data, _ := os.ReadFile(procfs.ByDescriptor(f)) // which counts as a wait
	return string(data)
}
