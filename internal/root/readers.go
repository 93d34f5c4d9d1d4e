package root

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/item"
)

// The caches keep about the latest keepable bytes that were fetched. A node that fell further
// behind would have the rest of the input fetched again, and a few such nodes would use up its
// fetches. So the root runs a sliding window: it stamps each item with the bytes fetched so far,
// asks the nodes now and then what they have just read, and stays within reach of the slowest.

const (
	// windowSteps is how many surveys there are to a window while nobody is waited for.
	windowSteps = 16
	// surveyPause is the least time between surveys while somebody is.
	surveyPause = 20 * time.Millisecond
	// stuckAfter is how long a node may read and get no further, as one does that loops over a file.
	// One that needs a fetch itself is given only blockedAfter, or it would wait for itself.
	stuckAfter, blockedAfter = 6 * time.Second, 250 * time.Millisecond
	// waitsPerCall is what a rank's wait is a part of its patience. One call may need nine chunks.
	waitsPerCall = 16
	// briefWeight is how many times a piece or a last fetch counts, since replicas turn those over in a third of their room.
	briefWeight = 3
	// firstStamp leaves room for what earlier roots have fetched.
	firstStamp = 1 << 56
)

// A slidingWindow follows the job's nodes through what has been fetched. It does not wait.
type slidingWindow struct {
	// longestStep has surveys come in time even if all disks fill.
	longestStep int64
	// firstStep, unless it is 0, has the first come in time even if the other caches are far smaller than this node's.
	firstStep int64
	// mostStamps, unless it is 0, bounds the memory for stamps where items are tiny. A node is then followed only so many items back.
	mostStamps int

	mu sync.Mutex // guards the fields below
	// size is how far a node may lead, and reach how far behind one can be and still be waited for.
	size, reach int64
	// fetches counts the items behind clock.
	fetches int64
	// clock counts the bytes fetched, and tail is the slowest node's place on it at the last survey.
	clock, tail int64
	// stamps and older have the clock at each item's fetch. They change places at turnAt.
	stamps, older map[item.ID]int64
	turnAt        int64
	nodes         map[int]*reader
	// surveyed is the clock at the last survey.
	surveyed  int64
	surveying bool
}

// A reader is one node's progress.
type reader struct {
	// floor rules out old places. A node that jumps back to one reads in no order.
	floor int64
	// furthest is its best place since it fell behind, which it reached at since.
	furthest int64
	since    time.Time
}

// newSlidingWindow is given what the caches keep, and what they would with no disks.
func newSlidingWindow(keepable, inMemory int64) *slidingWindow {
	w := &slidingWindow{longestStep: cmp.Or(inMemory, keepable) / 4, clock: firstStamp, tail: firstStamp, surveyed: firstStamp, nodes: map[int]*reader{}}
	w.resize(keepable)
	return w
}

// resize leaves a fifth of what the caches keep as slack, since each replica evicts by its own share.
func (w *slidingWindow) resize(keepable int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.size = keepable / 5 * 4
	w.reach = max(w.reach, w.size*3/2)
}

func (w *slidingWindow) step() int64 { return w.size / windowSteps }

func (w *slidingWindow) stampOf(id item.ID) (stamp int64, ok bool) {
	if stamp, ok = w.stamps[id]; !ok {
		stamp, ok = w.older[id]
	}
	return stamp, ok
}

// follows reports whether an item was fetched after a place, or about then.
func (w *slidingWindow) follows(id item.ID, place int64) bool {
	stamp, ok := w.stampOf(id)
	return ok && stamp >= place-w.step()
}

// isFresh reports whether an item was fetched within the last window.
func (w *slidingWindow) isFresh(id item.ID) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.follows(id, w.clock-w.size)
}

// fetched stamps an item, and reports whether the caller is to start surveys.
func (w *slidingWindow) fetched(id item.ID, bytes int) (survey bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.clock >= w.turnAt || w.mostStamps > 0 && len(w.stamps) >= w.mostStamps {
		w.stamps, w.older, w.turnAt = map[item.ID]int64{}, w.stamps, w.clock+w.reach
	}
	if !w.follows(id, w.tail) { // or else it was lost before the slowest node came, and keeps its place
		w.stamps[id] = w.clock
	}
	w.clock, w.fetches = w.clock+int64(bytes), w.fetches+1
	due := min(w.step(), w.longestStep)
	if w.surveyed == firstStamp {
		due = min(due, cmp.Or(w.firstStep, due))
	}
	survey = !w.surveying && w.clock-w.surveyed > due
	w.surveying = w.surveying || survey
	return survey
}

// unstamped returns the items that have no place, for as long as an earlier root's fetches are within reach.
func (w *slidingWindow) unstamped(latest map[int][]item.ID) map[item.ID]bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	found := map[item.ID]bool{}
	for _, ids := range latest {
		for _, id := range ids {
			if _, ok := w.stampOf(id); !ok && w.clock-firstStamp < w.reach {
				found[id] = true
			}
		}
	}
	return found
}

// inherit stamps an item that was fetched so many fetches ago, unless that was under this root. Those are taken to be as large as its own.
func (w *slidingWindow) inherit(id item.ID, age int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if before := int64(age) - w.fetches; before >= 0 {
		w.stamps[id] = firstStamp - before*((w.clock-firstStamp)/w.fetches)
	}
}

// limit returns how far ahead of the slowest node a fetch may be. Guesses stop first.
func (w *slidingWindow) limit(urgency item.Urgency) int64 {
	if urgency == item.Demand {
		return w.size
	}
	return w.size - 2*w.step()
}

// admits reports whether an item can be fetched without leaving a node behind.
func (w *slidingWindow) admits(id item.ID, urgency item.Urgency) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.surveying || w.clock-w.tail <= w.limit(urgency) || w.follows(id, w.tail)
}

// update takes in what each node has just read, and reports whether surveys must go on.
func (w *slidingWindow) update(latest map[int][]item.ID, now time.Time) (again bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.tail, w.surveyed = w.clock, w.clock
	for node, ids := range latest {
		if w.nodes[node] == nil {
			w.nodes[node] = &reader{furthest: -1}
		}
		n := w.nodes[node]
		place, ok := w.place(ids, max(n.floor, w.clock-w.reach))
		switch {
		case !ok:
			continue
		case w.clock-place < w.size/2:
			n.furthest = -1
		case place > n.furthest:
			n.furthest, n.since = place, now
		case now.Sub(n.since) > stuckAfter, now.Sub(n.since) > blockedAfter && !w.follows(ids[len(ids)-1], place):
			n.floor, n.since = n.furthest+1, now
			continue
		}
		n.floor, w.tail = max(n.floor, min(place-w.step(), w.clock-w.size/2)), min(w.tail, place)
	}
	w.surveying = w.clock-w.tail > w.limit(item.Ahead)-w.step()
	return w.surveying
}

// place returns where a node's slowest ranks are: the oldest stamp from floor on that has a good
// part of the others just after it. Shuffled reads are too spread out for that.
func (w *slidingWindow) place(ids []item.ID, floor int64) (_ int64, ok bool) {
	var stamps []int64
	for _, id := range ids {
		if stamp, ok := w.stampOf(id); ok && stamp >= floor {
			stamps = append(stamps, stamp)
		}
	}
	slices.Sort(stamps)
	for first, last := 0, len(ids)/6; last < len(stamps); first, last = first+1, last+1 {
		if stamps[last]-stamps[first] <= w.step() {
			return stamps[first], true
		}
	}
	return 0, false
}

// stamp notes a fetch of so many bytes of content, and surveys the nodes if that is due.
func (r *Root) stamp(key item.Key, size int) {
	if key.Kind == item.KindPiece || size > 0 && r.left(key) <= 0 {
		size *= briefWeight
	}
	if !r.readers.fetched(r.id(key), size) {
		return
	}
	r.Scheduler.After(0, func() {
		for {
			began := r.Scheduler.Now()
			latest := r.survey()
			r.stampInherited(latest)
			now := r.Scheduler.Now()
			if !r.readers.update(latest, now) || r.sleep(max(now.Sub(began), surveyPause)) != nil {
				return
			}
		}
	})
}

// stampInherited places what nodes are reading of an earlier root's fetches, by the order of the ledger's grants.
func (r *Root) stampInherited(latest map[int][]item.ID) {
	for id := range r.readers.unstamped(latest) {
		if age, granted := r.Ledger.Age(id); granted {
			r.readers.inherit(id, age)
		}
	}
}

// awaitReaders slows a fetch of content that would leave a node behind. A guess is refused.
// A rank's waits for a moment, so a very slow node can cause no error on others.
func (r *Root) awaitReaders(ctx context.Context, f *fetch) error {
	if f.urgency == item.Idle || !isRange(f.key) && (!f.inline || f.row != nil && f.row.Type != syscall.DT_REG) {
		return nil // the root's own walks stop at what the caches keep
	}
	until := r.Scheduler.Now().Add(r.Spec.Patience() / waitsPerCall)
	for !r.readers.admits(r.id(f.key), f.urgency) && r.Scheduler.Now().Before(until) {
		if f.urgency != item.Demand {
			return ErrUnwanted
		}
		if err := r.sleepWithin(ctx, surveyPause/2); err != nil {
			return err
		}
	}
	return nil
}
