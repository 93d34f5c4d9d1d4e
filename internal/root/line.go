package root

import (
	"container/list"
	"slices"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/root/ledger"
)

// This file is the order in which fetches of one urgency get their turns: the oldest first, but reads of one file together.

const (
	// batch is how many reads of one file are admitted in a row, so that one stat proves them all.
	batch = 16
	// mostLead leaves some of the ledger's reservations to other lines.
	mostLead = ledger.MaxReserved * 3 / 4
)

// A line is the fetches of one urgency and resource that wait.
type line struct {
	list.List // of *waiter
	// last holds the latest waiter for a part of each file.
	last map[string]*list.Element
	// admitted counts those that have had their turn. lead is how many at the front prepare for it.
	admitted int
	lead     float64
}

type waiter struct {
	file     string // "" unless it reads a part of one
	nth      int    // within its batch, from 0
	admitted bool
	wake     func()
	prepare  func() // nil once it has been started
	line     *line
	place    *list.Element
}

// join puts w behind the batch of its file, if one has room, or else at the end.
func (l *line) join(w *waiter) {
	w.line = l
	if w.file == "" {
		w.place = l.PushBack(w)
		return
	}
	if ahead := l.last[w.file]; ahead != nil && ahead.Value.(*waiter).nth+1 < batch {
		w.nth = ahead.Value.(*waiter).nth + 1
		w.place = l.InsertAfter(w, ahead)
	} else {
		w.place = l.PushBack(w)
	}
	if l.last == nil {
		l.last = map[string]*list.Element{}
	}
	l.last[w.file] = w.place
}

func (w *waiter) quit() {
	w.line.Remove(w.place)
	if w.line.last[w.file] == w.place {
		delete(w.line.last, w.file)
	}
}

// bringAlong lets the reads that wait ahead in w's file go next, to share its stat. Ranks that each stream
// a file on busy storage all wait all the time, so their demands would otherwise be proved one by one.
// Other demands are put off for that only while they are few and storage is quick.
func (q *queue) bringAlong(w *waiter) {
	ahead, demands := &q.waiting[item.Ahead][bandwidth], &q.waiting[item.Demand][bandwidth]
	if ahead.last[w.file] == nil || w.nth > 0 || demands.Len() >= q.calls || q.reads.limit() < q.calls/2 {
		return
	}
	var along []*waiter
	for place := ahead.Front(); place != nil && len(along) < batch-1; place = place.Next() {
		if other := place.Value.(*waiter); other.file == w.file {
			along = append(along, other)
		}
	}
	for i, other := range slices.Backward(along) {
		other.quit()
		other.line, other.place, other.nth = demands, demands.PushFront(other), i+1
	}
}

// prepareFront starts the preparations at the front of l. By Little's law, as many must be under
// way as get their turn while one runs. The lead is twice the most that has lately been seen.
func (q *queue) prepareFront(l *line) {
	const decay = 0.99
	for place, n := l.Front(), 0; place != nil && n <= int(l.lead); place, n = place.Next(), n+1 {
		w := place.Value.(*waiter)
		prepare, before := w.prepare, l.admitted
		if prepare == nil {
			continue
		}
		w.prepare = nil
		q.scheduler.After(0, func() {
			prepare()
			q.mu.Lock()
			defer q.mu.Unlock()
			l.lead = min(max(2*float64(l.admitted-before), l.lead*decay), mostLead)
		})
	}
}
