package root

import (
	"context"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
)

// A resource is what a fetch mainly takes from storage. Fetches of one do not wait for
// those of the other, so that slow reads leave no operations unused.
type resource uint8

const (
	operations resource = iota // an entry or a listing
	bandwidth                  // a chunk or a piece
	resources
)

func resourceOf(key item.Key) resource {
	if isRange(key) {
		return bandwidth
	}
	return operations
}

// calmFetches is how many fetches without a demand earn those ahead one more at a time.
const calmFetches = 32

// filler is below every urgency. It gets only the time in which storage would be idle.
const filler = item.Urgencies

// A queue admits fetches to storage, the most urgent first (line.go). Each needs room at
// storage (pace.go, depth.go) and on the way to the keepers (backlog.go).
type queue struct {
	scheduler Scheduler
	// calls is the most fetches at once.
	calls int

	mu sync.Mutex // guards the fields below
	// These limit the fetches at storage that no rank waits for: entries and listings, and chunks.
	pace    pace
	reads   depth
	backlog backlog
	// stats counts those that were timed, and statTime sums the time of each
	// over the number of fetches that shared it.
	stats    int
	statTime time.Duration
	running  [resources]int
	// sinceDemand counts the fetches admitted since the last that a rank waited for,
	// and sinceWork those since the last that was no filler.
	sinceDemand, sinceWork int
	waiting                [filler + 1][resources]line
}

func newQueue(s Scheduler, calls int, maxUnkept int64) *queue {
	return &queue{
		scheduler: s, calls: calls,
		pace: newPace(calls - calls/8), reads: newDepth(min(calls*3/8, fewestReads), mostReads), backlog: backlog{most: maxUnkept},
	}
}

func (q *queue) hasRoom(u item.Urgency, res resource) bool {
	reading := 0
	if res == bandwidth { // however small the cache, a batch must run together
		reading = max(q.running[bandwidth]-batch, 0)
	}
	return q.storageHasRoom(u, res) && q.backlog.hasRoom(u, reading)
}

// storageHasRoom leaves an eighth of the calls to what ranks wait for.
func (q *queue) storageHasRoom(u item.Urgency, res resource) bool {
	running, margin := q.running[operations]+q.running[bandwidth], q.calls/8
	switch {
	case u == item.Demand:
		return running < q.calls
	case running >= q.calls-margin, u == filler && running >= q.pace.limit()+q.sinceWork/calmFetches:
		return false
	case res == bandwidth:
		return q.running[res] < q.reads.limit()
	case q.waiting[item.Idle][res].Len() > 0:
		// While ranks take most of a tree, or are held, it matters more that storage never idles.
		return q.running[res] < q.pace.limit()+margin+q.sinceDemand/calmFetches
	}
	// Once ranks have stopped waiting, a margin against jitter costs nothing.
	return q.running[res] < q.pace.limit()+min(q.sinceDemand/calmFetches, margin)
}

// timedStat notes how long storage took over a stat.
func (q *queue) timedStat(took time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.stats, q.statTime = q.stats+1, q.statTime+took/time.Duration(max(q.running[operations]+q.running[bandwidth], 1))
	q.pace.note(took, q.running[operations], q.running[bandwidth])
	q.admit()
}

// perOperation returns how much of storage's time a stat has taken, on average.
func (q *queue) perOperation() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.statTime / time.Duration(max(q.stats, 1))
}

// timedChunk notes how long storage took over a whole chunk.
func (q *queue) timedChunk(took time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.reads.note(took)
}

// unkeptItem counts an item that is on its way to a keeper, until kept is called.
func (q *queue) unkeptItem(size int) (kept func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.backlog.add(size)
	return func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.backlog.confirm(size, q.scheduler.Now())
		q.admit()
	}
}

// keeping returns the bytes that keepers have yet to confirm, and have confirmed so far.
func (q *queue) keeping() (unkept, kept int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.backlog.unkept, q.backlog.kept
}

// enter waits for a turn to fetch key, which lasts until leave is first called. If it has to
// wait, prepare is run as a task of its own, about early enough to end before the turn comes.
func (q *queue) enter(ctx context.Context, u item.Urgency, key item.Key, prepare func()) (leave func(), err error) {
	res, w := resourceOf(key), &waiter{prepare: prepare}
	if res == bandwidth {
		w.file = key.Path
	}
	err = q.scheduler.Wait(ctx, func(wake func()) {
		q.mu.Lock()
		defer q.mu.Unlock()
		w.wake = wake
		q.waiting[u][res].join(w)
		q.admit()
	})
	q.mu.Lock()
	defer q.mu.Unlock()
	if !w.admitted {
		w.quit()
		return nil, err
	}
	return sync.OnceFunc(func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.running[res]--
		q.admit()
	}), nil
}

func (q *queue) admit() {
	for u := range filler + 1 {
		for res := range resources {
			line := &q.waiting[u][res]
			for line.Len() > 0 && q.hasRoom(u, res) {
				w := line.Front().Value.(*waiter)
				w.quit()
				w.admitted = true
				line.admitted++
				w.wake()
				q.running[res]++
				q.sinceDemand, q.sinceWork = q.sinceDemand+1, q.sinceWork+1
				if u != filler {
					q.sinceWork = 0
				}
				if u == item.Demand {
					q.sinceDemand = 0
					q.bringAlong(w)
				}
			}
			q.prepareFront(line)
		}
	}
}

// appetite returns how many idle fetches keep the queue from running dry.
func (q *queue) appetite() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.calls + int(max(q.waiting[item.Idle][operations].lead, q.waiting[item.Idle][bandwidth].lead))
}

func (q *queue) length() (n int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for u := range q.waiting {
		for res := range resources {
			n += q.waiting[u][res].Len()
		}
	}
	return n
}
