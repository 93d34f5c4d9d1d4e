package root

import (
	"container/list"
	"context"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
)

// A load is what a fetch mainly takes from storage. Neither kind waits for the
// other, so that slow reads leave no operations unused.
type load uint8

const (
	operations load = iota // an entry or a listing
	bandwidth              // a chunk or a piece
	loads
)

func loadOf(key item.Key) load {
	if _, length := key.Range(); length > 0 {
		return bandwidth
	}
	return operations
}

const (
	// calmFetches is how many fetches without a demand earn those ahead one more at a time.
	calmFetches = 32
	// batch is how many reads of one file are admitted in a row, so that one stat proves them all.
	batch = 16
)

// A line is the fetches of one urgency and load that wait.
type line struct {
	list.List // of *waiter
	// last holds the latest waiter for a part of each file.
	last map[string]*list.Element
}

type waiter struct {
	file     string // "" unless it reads a part of one
	rank     int    // within its batch
	admitted chan struct{}
}

// join puts w behind the batch of its file, if one has room, or else at the end.
func (l *line) join(w *waiter) (place *list.Element) {
	if w.file == "" {
		return l.PushBack(w)
	}
	if ahead := l.last[w.file]; ahead != nil && ahead.Value.(*waiter).rank+1 < batch {
		w.rank = ahead.Value.(*waiter).rank + 1
		place = l.InsertAfter(w, ahead)
	} else {
		place = l.PushBack(w)
	}
	if l.last == nil {
		l.last = map[string]*list.Element{}
	}
	l.last[w.file] = place
	return place
}

func (l *line) quit(place *list.Element) *waiter {
	w := l.Remove(place).(*waiter)
	if l.last[w.file] == place {
		delete(l.last, w.file)
	}
	return w
}

// A queue admits fetches to storage: the most urgent first, and of those the oldest.
type queue struct {
	// calls is the most fetches at once, and early the most that no rank waits for.
	calls, early int

	mu   sync.Mutex // guards the fields below
	pace pace
	// stats counts those that were timed, and statTime sums the time of each
	// over the number of fetches that shared it.
	stats    int
	statTime time.Duration
	inflow   inflow
	running  [loads]int
	// sinceDemand counts the fetches admitted since the last that a rank waited for.
	sinceDemand int
	waiting     [item.Urgencies][loads]line
}

// newQueue returns a queue that runs at most calls fetches.
func newQueue(calls int) *queue {
	early := calls - calls/8
	return &queue{calls: calls, early: early, pace: newPace(early), inflow: newInflow(calls)}
}

// hasRoom reports whether another fetch may start. What is not needed at once
// gets only the room that costs ranks nothing.
func (q *queue) hasRoom(u item.Urgency, l load) bool {
	running := q.running[operations] + q.running[bandwidth]
	if u == item.Demand {
		return running < q.calls
	}
	return running < q.early && q.running[l] < q.limit(l)
}

func (q *queue) limit(l load) int {
	margin := q.calls - q.early
	switch {
	case l == bandwidth:
		return q.inflow.limit()
	case q.waiting[item.Idle][l].Len() > 0:
		// While ranks take most of a tree, or are held, it matters more that storage never idles.
		return q.pace.limit() + margin
	}
	// Once ranks have stopped waiting, a margin against jitter costs nothing.
	return q.pace.limit() + min(q.sinceDemand/calmFetches, margin)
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
	q.inflow.note(took)
}

// enter waits for a turn to fetch key, which lasts until leave is called.
func (q *queue) enter(ctx context.Context, u item.Urgency, key item.Key) (leave func(), err error) {
	l, admitted := loadOf(key), make(chan struct{})
	line, w := &q.waiting[u][l], &waiter{admitted: admitted}
	if l == bandwidth {
		w.file = key.Path
	}
	q.mu.Lock()
	place := line.join(w)
	q.admit()
	q.mu.Unlock()

	select {
	case <-admitted:
	case <-ctx.Done():
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	select {
	case <-admitted:
		return func() { q.leave(l) }, nil
	default:
		line.quit(place)
		return nil, context.Cause(ctx)
	}
}

func (q *queue) leave(l load) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.running[l]--
	q.admit()
}

func (q *queue) admit() {
	for u := range item.Urgencies {
		for l := range loads {
			for line := &q.waiting[u][l]; line.Len() > 0 && q.hasRoom(u, l); q.running[l]++ {
				close(line.quit(line.Front()).admitted)
				if q.sinceDemand++; u == item.Demand {
					q.sinceDemand = 0
				}
			}
		}
	}
}

func (q *queue) length() (n int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for u := range q.waiting {
		for l := range loads {
			n += q.waiting[u][l].Len()
		}
	}
	return n
}
