// Package deadline decides how long a request to the mount may wait.
//
// The deadline is promised for a system call, but the mount sees only requests. One call
// makes several: a lookup for each name in a path, a read for each 128 KiB, and a retry of
// a read that failed. It can also wait in the kernel, unseen, for another thread's request.
// So the mount keeps a history of slow requests, and a request that has to wait counts its
// time from the start of the unbroken run of them that its call may have sat through. A read can
// be many requests that each wait briefly, so those of a call that is seen count however short they were.
package deadline

import (
	"time"

	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/mount/awake"
	"kestrel.example/treecache/internal/sys/procfs"
)

// A Config is what a Tracker needs of its mount.
type Config struct {
	// Dir is the mount point, and InPlace are the paths that ranks see through it without that prefix.
	Dir     string
	InPlace []string
	// Clock leaves suspensions out of a wait.
	Clock *awake.Clock
	// Alarm may be nil.
	Alarm *Alarm
	// BeforeWait is called when a request is about to wait.
	BeforeWait func()
	// Note tells later mount processes when the call of a request began, until forget is called.
	Note func(request uint64, began time.Time) (forget func())
}

// Callers shows where threads wait in the kernel. Tests give their own.
type Callers struct {
	// CallOf and WalkOf return a thread's present call.
	CallOf func(procfs.Thread) procfs.PathCall
	WalkOf func(procfs.Thread) Walk
	// Walkers and Waiters look at all of the user's threads.
	Walkers func() Walkers
	Waiters func() []Waiter
}

// A Tracker gives the requests of one FUSE connection their deadlines.
type Tracker struct {
	Config
	history
	latestWaiters look[[]Waiter]
}

// NewTracker returns a Tracker that lets one request wait for as long as patience, and looks at callers in /proc.
func NewTracker(patience time.Duration, c Config) *Tracker {
	callers := Callers{
		CallOf: procfs.Thread.PathCall, WalkOf: func(c procfs.Thread) Walk { return walkOf(c, c.Call()) },
		Walkers: findWalkers, Waiters: findWaiters,
	}
	return &Tracker{Config: c, history: history{patience: patience, Callers: callers}}
}

// Begin returns the context of the request with an ID. It is inherited if an earlier mount process has left it.
func (t *Tracker) Begin(id uint64, q ask.Question, inherited bool) *Wait {
	return &Wait{Question: q, tracker: t, id: id, inherited: inherited}
}

// NoteUser is told of each thread that asks about a file.
func (t *Tracker) NoteUser(c procfs.Thread) { t.lockers.noteUser(c) }
