// Package queue decides which of the root's calls goes to storage next, and when the answers that
// have come are checked. It has no clock, goroutine, lock or I/O: [Queue.Advance] returns what must be done.
//
// A call waits in a line (order.go) until the windows have room for it (room.go), and is at storage until it
// is answered (call.go). Where storage goes by paths, its answer then waits for a round of looks (rounds.go).
//
// No wait of a rank's call depends on how many guesses there are, or on a call that hangs while storage
// answers others. It waits for the demands before it in its line, for as many of the other kind, and
// for the calls that are at storage. See journal/one-queue.md.
package queue

import (
	"slices"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/window"
)

const (
	// Filler is below every urgency. It gets only the time in which storage would be idle.
	Filler = item.Urgencies
	// leastWeight is what a tiny item counts for while unkept or unchecked, which bounds how many there are.
	leastWeight = 16 << 10
)

// Config sets a Queue up.
type Config struct {
	// Calls is the most that may be at one mount, and Nodes is the size of the job.
	Calls, Nodes int
	// RoundTrip is storage's, or 0 if that is unknown.
	RoundTrip time.Duration
	// MaxUnkept and ArenaSize are as in package root.
	MaxUnkept, ArenaSize int64
}

// A Queue has the calls of all mounts. Each needs room in the windows of its
// mount, and in those on the way to the replicas. See journal/one-window.md.
type Queue struct {
	Config
	// calls and reads set up the windows of each mount.
	calls, reads window.Config
	mounts       []*mount
	// unkept has the weight of what the root has fetched and no replica has confirmed. That would be lost
	// with the root, and takes its memory, so storage is read no faster than replicas take it.
	unkept *window.Window
	// unhurried has the bytes of the same items. It holds back only what nobody waits for, and
	// so keeps the queues of slow links short.
	unhurried *window.Window
	// kept is the bytes that replicas have confirmed.
	kept int64
	// unchecked is the weight of the answers that wait for rounds.
	unchecked int64
	// stats counts those that were timed, and statTime sums the time of each
	// over the number of calls that shared it.
	stats    int
	statTime time.Duration
}

// A mount is one file system. Each has its own distance and load, and may hang by itself.
type mount struct {
	point string
	// calls has those that are at storage, and goes by the times of stats. It is what yields to other users.
	calls *window.Window
	// spare has the same, and holds back only fillers. It allows next to no queue, which each of a rank's lookups would join.
	spare *window.Window
	// chained is when it last admitted what may be a link in a rank's chain of lookups. Spare holds only for chainGap
	// from then, since busy cores shrink it too, and would leave the root's link idle. See journal/stack-and-input.md.
	chained time.Time
	// reads has the chunks and pieces until they are cached, and goes by their times. More than fill the
	// path would end late and out of order, while ranks wait for the oldest.
	reads   *window.Window
	waiting [Filler + 1][kinds]line
	batch   batch
	// mergeable has the calls that wait for each request.
	mergeable map[request][]*Call
	// pagesWait holds from when a piece has come too late to share a request, until one has had nothing to share it with.
	pagesWait bool
	// served is the kind of the latest demand to be admitted.
	served kind

	// out has the calls that are at storage and not known to hang, oldest first. outOf counts them.
	out   calls
	outOf [Filler + 1][kinds]int
	// reading counts the ranges of each file that have been admitted, and have yet to be read.
	reading tally
	// held counts the exclusive calls that are out in each directory, and hung the demands that are known to hang.
	held, hung tally
	// answered is when storage last answered a call, or a probe ended. probing says that one is under way.
	answered time.Time
	probing  bool
	// watchAt is when it is next looked at for calls that hang. It is set while others wait.
	watchAt time.Time

	gatherings [Filler + 1]gathering
}

// A tally counts by path.
type tally map[string]int

func (t tally) add(path string, n int) {
	t[path] += n
	if t[path] == 0 {
		delete(t, path)
	}
}

// New returns an empty queue.
func New(c Config) *Queue {
	const largeJob = 100
	calls, held := int64(c.Calls), max(c.MaxUnkept, c.ArenaSize/2)
	tolerance := 1.0 / 32
	if c.Nodes >= largeJob { // it stands for many readers, and few such jobs start at once
		tolerance = 1.0 / 6
	}
	return &Queue{
		Config:    c,
		calls:     window.Config{Min: 1, Max: calls, Horizon: time.Second, Target: time.Millisecond, Interval: 200 * time.Millisecond, Tolerance: tolerance},
		reads:     window.Config{Min: 12, Max: 3 * calls, Horizon: 100 * time.Millisecond},
		unkept:    window.New(window.Config{Min: c.MaxUnkept, Max: held, Horizon: 200 * time.Millisecond}),
		unhurried: window.New(window.Config{Min: 8 << 20, Max: held, Horizon: time.Second}),
	}
}

func (q *Queue) mount(point string) *mount {
	if i := slices.IndexFunc(q.mounts, func(m *mount) bool { return m.point == point }); i >= 0 {
		return q.mounts[i]
	}
	spare := q.calls
	spare.Target, spare.Interval = spare.Target/4, 0
	m := &mount{
		point: point, calls: window.New(q.calls), spare: window.New(spare), reads: window.New(q.reads),
		mergeable: map[request][]*Call{}, reading: tally{}, held: tally{}, hung: tally{},
	}
	q.mounts = append(q.mounts, m)
	return m
}

// Ready is what the queue's user must do.
type Ready struct {
	// Start has the calls that may go to storage. Those of one slice are one merged read.
	Start [][]*Call
	// Prepare has waiting calls whose grants are to be reserved. Prepared is told of each.
	Prepare []*Call
	// Rounds are to begin. Each of their calls must then leave.
	Rounds []Round
	// Probe has the points of mounts that have answered nothing for long. Probed is told of each.
	Probe []string
	// WakeAt, unless zero, is when Advance must be called even if nothing else happens.
	WakeAt time.Time
}

func (r *Ready) wakeBy(t time.Time) {
	if r.WakeAt.IsZero() || t.Before(r.WakeAt) {
		r.WakeAt = t
	}
}

// Advance returns what is due. It must be called after each change.
func (q *Queue) Advance(now time.Time) (ready Ready) {
	for _, m := range q.mounts {
		m.watch(now, &ready)
	}
	for u := range Filler + 1 {
		for _, m := range q.mounts {
			q.admitAll(m, u, now, &ready)
		}
	}
	for _, m := range q.mounts {
		q.beginRounds(m, now, &ready)
	}
	return ready
}

// TimedStat notes how long the mount at point took over a stat, of which this node's own uplink may have taken so much.
func (q *Queue) TimedStat(point string, took, uplink time.Duration, now time.Time) {
	m := q.mount(point)
	q.stats++
	q.statTime += took / time.Duration(max(m.calls.Used(), 1))
	if took >= storage.QuickestServer {
		m.calls.Target = q.calls.Target + uplink // fewer calls would not shorten that queue, nor spare anyone
		m.calls.Observe(took, now)
		m.spare.Observe(took, now)
	}
}

// Sent counts an item of so many bytes that is on its way to a replica, until Kept is called.
func (q *Queue) Sent(bytes int64, now time.Time) {
	q.unkept.Begin(max(bytes, leastWeight), now)
	q.unhurried.Begin(bytes, now)
}

// Kept ends what Sent began.
func (q *Queue) Kept(bytes int64, now time.Time) {
	q.unkept.End(max(bytes, leastWeight), now)
	q.unhurried.End(bytes, now)
	q.kept += bytes
}

// Figures describe a queue.
type Figures struct {
	// Waiting counts the calls that have yet to be admitted, and Appetite is how many idle ones keep the queue from running dry.
	Waiting, Appetite int
	// Unkept is the bytes that replicas have yet to confirm, and Kept those that they have confirmed so far.
	Unkept, Kept int64
	// PerOperation is how much of storage's time a stat has taken, on average.
	PerOperation time.Duration
}

// Figures returns those of this moment.
func (q *Queue) Figures() Figures {
	const spareAppetite = 64
	f := Figures{Appetite: spareAppetite, Unkept: q.unhurried.Used(), Kept: q.kept, PerOperation: q.statTime / time.Duration(max(q.stats, 1))}
	for _, m := range q.mounts {
		idle := &m.waiting[item.Idle]
		f.Appetite += int(max(m.calls.Size(), m.reads.Size())) + int(max(idle[lookup].lead, idle[read].lead))
		for u := range m.waiting {
			for k := range kinds {
				f.Waiting += m.waiting[u][k].Len()
			}
		}
	}
	return f
}
