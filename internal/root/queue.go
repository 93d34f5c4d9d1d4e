package root

import (
	"cmp"
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/window"
)

const (
	// turnTimeout is how long a window may keep a rank waiting, or be full of calls that hang.
	turnTimeout = 250 * time.Millisecond
	// On slow storage a rank may be kept waiting up to longestTurnTimeout.
	longestTurnTimeout = time.Second
	// chainGap is the longest pause in a chain of lookups.
	chainGap = 100 * time.Millisecond
	// mostForced is how many calls at once may be let past a window on that account.
	mostForced = 64
	// leastDemands is how many calls may be made for ranks, however many guesses hang.
	leastDemands = mostForced / 2
	// A call is taken to hang once another has ended that began hangTime later.
	hangTime = 2 * time.Second
	// leastWeight is what a tiny item counts for while unkept, which bounds how many there are.
	leastWeight = 16 << 10
	// fewReads may be under way whatever is unkept.
	fewReads = 16
)

// filler is below every urgency. It gets only the time in which storage would be idle.
const filler = item.Urgencies

// A queue admits fetches to storage, the most urgent first. Each needs room in the windows of its
// file system, and in those on the way to the replicas. See journal/one-window.md.
type queue struct {
	scheduler Scheduler
	// calls and reads set up the windows of each fileSystem.
	calls, reads window.Config
	// memory is the most that may be unkept, or in the buffers of reads, which lie outside the arena.
	memory int64

	mu     sync.Mutex // guards the fields below, and all that they lead to
	mounts []*fileSystem
	// unkept has the weight of what the root has fetched and no replica has confirmed. That would be lost
	// with the root, and takes its memory, so storage is read no faster than replicas take it.
	unkept *window.Window
	// unhurried has the bytes of the same items. It holds back only what nobody waits for, and
	// so keeps the queues of slow links short.
	unhurried *window.Window
	// kept is the bytes that replicas have confirmed.
	kept int64
	// unchecked is the weight of the answers that wait for rounds, which may be up to mostUnchecked.
	unchecked, mostUnchecked int64
	// stats counts those that were timed, and statTime sums the time of each
	// over the number of fetches that shared it.
	stats    int
	statTime time.Duration
}

// A fileSystem is the part of the queue for one mount. Each has its own distance and load, and may hang by itself.
type fileSystem struct {
	point string
	// calls has the fetches that are at storage, and goes by the times of stats. It is what yields to other users.
	calls *window.Window
	// spare has the same, and holds back only fillers. It allows next to no queue, which each of a rank's lookups would join.
	spare *window.Window
	// chained is when it last admitted what may be a link in a rank's chain of lookups. Spare holds only for chainGap
	// from then, since busy cores shrink it too, and would leave the root's link idle. See journal/stack-and-input.md.
	chained time.Time
	// reads has the chunks and pieces until they are cached, and goes by their times. More than fill the
	// path would end late and out of order, while ranks wait for the oldest.
	reads   *window.Window
	waiting [filler + 1][resources]line
	batch   batch
	// mergeable has the turns that wait for each request.
	mergeable map[request][]*turn
	// reading counts the ranges of each file that have been admitted, and have yet to be read.
	reading map[string]int
	// out has the turns that are at storage and not known to hang, oldest first. demands counts those that are for ranks.
	out     list.List // of *turn
	demands int
	// served is the resource of the latest demand to be admitted.
	served resource
	// watched says that a timer is set.
	watched   bool
	gathering gathering
}

func newQueue(c Config) *queue {
	const largeJob = 100
	calls, held := int64(c.Spec.StorageCalls), max(c.MaxUnkept, c.ArenaSize/2)
	tolerance := 1.0 / 32
	if len(c.Spec.Nodes) >= largeJob { // it stands for many readers, and few such jobs start at once
		tolerance = 1.0 / 6
	}
	return &queue{
		scheduler:     c.Scheduler,
		memory:        max(c.MaxUnkept, c.ArenaSize),
		mostUnchecked: c.MaxUnkept / 2,
		calls:         window.Config{Min: 1, Max: calls, Horizon: time.Second, Target: time.Millisecond, Interval: 200 * time.Millisecond, Tolerance: tolerance},
		reads:         window.Config{Min: 12, Max: 3 * calls, Horizon: 100 * time.Millisecond},
		unkept:        window.New(window.Config{Min: c.MaxUnkept, Max: held, Horizon: 200 * time.Millisecond}),
		unhurried:     window.New(window.Config{Min: 8 << 20, Max: held, Horizon: time.Second}),
	}
}

func (q *queue) mount(point string) *fileSystem {
	if i := slices.IndexFunc(q.mounts, func(fs *fileSystem) bool { return fs.point == point }); i >= 0 {
		return q.mounts[i]
	}
	spare := q.calls
	spare.Target, spare.Interval = spare.Target/4, 0
	fs := &fileSystem{
		point: point, calls: window.New(q.calls), spare: window.New(spare), reads: window.New(q.reads),
		mergeable: map[request][]*turn{}, reading: map[string]int{}, gathering: gathering{byWay: map[storage.Way]*party{}},
	}
	q.mounts = append(q.mounts, fs)
	return fs
}

// change calls do under the lock, and then admits all for which there is room.
func (q *queue) change(do func(now time.Time)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := q.scheduler.Now()
	do(now)
	for u := range filler + 1 {
		for _, fs := range q.mounts {
			for t := q.next(fs, u, now); t != nil; t = q.next(fs, u, now) {
				q.admit(t, now)
			}
			for res := range resources {
				if line := &fs.waiting[u][res]; line.Len() > 0 {
					q.prepareFront(line, cmp.Or(fs.batched(line), &line.List))
					q.watch(fs)
				}
			}
		}
	}
}

// next returns the oldest turn of one urgency for which there is room, or nil. But a rank's
// lookups go before reads, since one system call may need many in a row, and take turns with those
// that are overdue. The batch goes in place of the oldest read.
func (q *queue) next(fs *fileSystem, u item.Urgency, now time.Time) *turn {
	fits := func(t *turn) bool { return t != nil && fs.hasRoom(t, now) && q.replicasHaveRoom(t) }
	reads := &fs.waiting[u][bandwidth]
	lookup, oldest, batched := first(&fs.waiting[u][operations].List), first(&reads.List), first(fs.batched(reads))
	switch {
	case fits(lookup) && (oldest == nil || fs.goesBefore(lookup, oldest, now)):
		return lookup
	case fits(batched):
		return batched
	case fits(oldest) && !q.yields(oldest, now):
		return oldest
	case fits(lookup):
		return lookup
	}
	return nil
}

func (fs *fileSystem) goesBefore(lookup, read *turn, now time.Time) bool {
	if lookup.IsUrgent() {
		return fs.served == bandwidth || !fs.isOverdue(read, now)
	}
	return !read.joined.Before(lookup.joined)
}

// isOverdue allows more where many jobs have made storage slow, or each that passed its window would make the others overdue.
func (fs *fileSystem) isOverdue(t *turn, now time.Time) bool {
	return t.IsUrgent() && now.Sub(t.joined) >= min(max(turnTimeout, fs.calls.UsualWait()), longestTurnTimeout)
}

func (fs *fileSystem) hasRoom(t *turn, now time.Time) bool {
	if t.awaitsRestOfRequest() || t.urgency == filler && now.Sub(fs.chained) < chainGap && !fs.spare.HasRoom(false, now) {
		return false
	}
	fits := func(w *window.Window) bool {
		return w.HasRoom(t.IsUrgent(), now) || fs.isOverdue(t, now) && !w.IsAtMax() && (w.Used() < mostForced || fs.demands < leastDemands)
	}
	return fits(fs.calls) && (!isRange(t.key) || fits(fs.reads))
}

// replicasHaveRoom leaves an eighth of the room to what ranks wait for.
func (q *queue) replicasHaveRoom(t *turn) bool {
	if t.needsNoReplica {
		return true
	}
	if t.urgency == item.Demand {
		return q.unkept.Used() < q.unkept.Size()
	}
	// However small the cache, some reads must run together to share a stat. Further reads must fit in memory, and are the
	// fewer the fuller a window is, or they would overshoot it in bursts.
	var reads int64
	if isRange(t.key) {
		reads = max(t.fs.reads.Used()-fewReads, 0)
	}
	room := func(w *window.Window) int64 { return w.Size() - w.Size()*reads/t.fs.reads.Size() }
	return q.unkept.Used() < min(room(q.unkept)/8*7, q.memory/8*7-reads*item.ChunkSize) &&
		(t.urgency < item.Idle || q.unhurried.Used() < room(q.unhurried))
}

// admit gives t its turn, and with it those that wait for the same request.
func (q *queue) admit(t *turn, now time.Time) {
	fs, together := t.fs, []*turn{t}
	if others := fs.mergeable[t.request]; len(others) > 1 {
		together = slices.Clone(others)
		for i, part := range storage.Merge(len(together)) {
			together[i].part = part
		}
	}
	fs.calls.Begin(1, now)
	fs.spare.Begin(1, now)
	t.hasCall = true
	if t.IsUrgent() {
		fs.served = resourceOf(t.key)
	}
	if t.urgency == item.Demand || t.urgency == item.Ahead && !isRange(t.key) {
		fs.chained = now
	}
	for _, t := range together {
		t.quit()
		t.admitted, t.place = now, fs.out.PushBack(t)
		if t.IsUrgent() {
			fs.demands++
		}
		if isRange(t.key) {
			fs.reads.Begin(1, now)
			fs.reading[t.key.Path]++
			fs.noteRead(t)
		}
		t.stage = atStorage
		t.wake()
	}
}

// watch has the queue looked at again soon, since a timeout may pass with nothing else happening.
func (q *queue) watch(fs *fileSystem) {
	if fs.watched {
		return
	}
	fs.watched = true
	q.scheduler.After(turnTimeout/2, func() {
		q.change(func(now time.Time) {
			fs.watched = false
			fs.calls.Unblock(turnTimeout, mostForced/2, now)
		})
	})
}

// enter waits until t, which is for the mount at point, has been admitted. Unless that fails, it must leave.
func (q *queue) enter(ctx context.Context, point string, t *turn) error {
	err := q.scheduler.Wait(ctx, func(wake func()) {
		q.change(func(now time.Time) {
			t.queue, t.fs, t.wake, t.joined = q, q.mount(point), wake, now
			t.join()
		})
	})
	q.mu.Lock()
	defer q.mu.Unlock()
	if t.stage == waiting {
		t.quit()
		return err
	}
	return nil
}

// timedStat notes how long the mount at point took over a stat, of which this node's own uplink may have taken so much.
func (q *queue) timedStat(point string, took, uplink time.Duration) {
	q.change(func(now time.Time) {
		fs := q.mount(point)
		q.stats, q.statTime = q.stats+1, q.statTime+took/time.Duration(max(fs.calls.Used(), 1))
		if took >= storage.QuickestServer {
			fs.calls.Target = q.calls.Target + uplink // fewer calls would not shorten that queue, nor spare anyone
			fs.calls.Observe(took, now)
			fs.spare.Observe(took, now)
		}
	})
}

// perOperation returns how much of storage's time a stat has taken, on average.
func (q *queue) perOperation() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.statTime / time.Duration(max(q.stats, 1))
}

// unkeptItem counts an item that is on its way to a replica, until kept is called.
func (q *queue) unkeptItem(size int) (kept func()) {
	bytes, weight := int64(size), int64(max(size, leastWeight))
	q.change(func(now time.Time) {
		q.unkept.Begin(weight, now)
		q.unhurried.Begin(bytes, now)
	})
	return func() {
		q.change(func(now time.Time) {
			q.unkept.End(weight, now)
			q.unhurried.End(bytes, now)
			q.kept += bytes
		})
	}
}

// keeping returns the bytes that replicas have yet to confirm, and have confirmed so far.
func (q *queue) keeping() (unkept, kept int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.unhurried.Used(), q.kept
}

// appetite returns how many idle fetches keep the queue from running dry.
func (q *queue) appetite() int {
	const spare = 64
	q.mu.Lock()
	defer q.mu.Unlock()
	fetches := spare
	for _, fs := range q.mounts {
		idle := &fs.waiting[item.Idle]
		fetches += int(max(fs.calls.Size(), fs.reads.Size())) + int(max(idle[operations].lead, idle[bandwidth].lead))
	}
	return fetches
}

// widestCalls returns the size of the largest window of calls.
func (q *queue) widestCalls() int64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	size := q.calls.Min
	for _, fs := range q.mounts {
		size = max(size, fs.calls.Size())
	}
	return size
}

func (q *queue) length() (n int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, fs := range q.mounts {
		for u := range fs.waiting {
			n += fs.waiting[u][operations].Len() + fs.waiting[u][bandwidth].Len()
		}
	}
	return n
}
