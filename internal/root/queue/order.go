package queue

import (
	"cmp"
	"container/list"
	"os"
	"slices"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/ledger"
	"kestrel.example/treecache/internal/storage"
)

const (
	// batchSize is how many reads of one file may be admitted in a row.
	batchSize = storage.BusyGroup
	// mergeWait is how long a piece, or a chunk that no rank waits for, may wait for the rest of its request.
	mergeWait = 2 * time.Millisecond
	// mostLead leaves some of the ledger's reservations to other lines.
	mostLead = ledger.MaxReserved * 3 / 4
)

// A kind is what a call mainly takes from storage. Each has its own lines, so that slow reads leave no operations unused.
type kind uint8

const (
	lookup kind = iota // an entry or a listing
	read               // a chunk or a piece
	check              // a stat of the launch memory's
	kinds
)

// calls is a list of *Call.
type calls struct{ list.List }

// first returns the call at the front of l, or nil. l may be nil.
func (l *calls) first() *Call {
	if l == nil || l.Len() == 0 {
		return nil
	}
	return l.Front().Value.(*Call)
}

// A line is the calls of one urgency and kind that wait, in order of arrival.
type line struct {
	calls
	// ranges holds the reads again, by file.
	ranges map[string]*calls
	// passed counts those that have left it. lead is how many at the front prepare for that.
	passed int
	lead   float64
}

// A request is a range of a file, that storage can give at once: several chunks, or the pieces of one.
type request struct {
	file   string
	number uint32
	pieces bool
}

func (c *Call) request() request {
	if c.Key.Kind == item.KindPiece {
		return request{c.Key.Path, c.Key.Chunk().Index, true}
	}
	return request{c.Key.Path, c.Key.Index / c.PerRequest, false}
}

// mayMerge reports whether c can share a request. An unaligned read takes up to 16 pieces of a chunk.
func (c *Call) mayMerge() bool { return c.PerRequest > 1 || c.Key.Kind == item.KindPiece }

func (c *Call) line() *line { return &c.mount.waiting[c.Urgency][c.kind] }

func (c *Call) join() {
	l, file := c.line(), c.Key.Path
	c.stage, c.place = waiting, l.PushBack(c)
	if c.kind == read {
		if l.ranges == nil {
			l.ranges = map[string]*calls{}
		}
		if l.ranges[file] == nil {
			l.ranges[file] = new(calls)
		}
		c.placeInFile = l.ranges[file].PushBack(c)
	}
	if c.mayMerge() {
		c.mount.mergeable[c.request()] = append(c.fellows(), c)
	}
	if c.Key.Kind == item.KindPiece && !c.mount.pagesWait {
		c.mount.pagesWait = c.hasMissedFellow()
	}
}

// hasMissedFellow reports whether another piece of c's chunk is at storage.
func (c *Call) hasMissedFellow() bool {
	for place := c.mount.out.Back(); place != nil; place = place.Prev() {
		if other := place.Value.(*Call); other.Key.Kind == item.KindPiece && other.request() == c.request() {
			return true
		}
	}
	return false
}

// expectsFellows reports whether c waits a moment for the rest of its request. A page fault comes alone,
// but the first piece of a short read is a page too.
func (c *Call) expectsFellows() bool {
	if _, length := c.Key.Range(); c.Key.Kind == item.KindPiece {
		return length > int64(os.Getpagesize()) || c.mount.pagesWait
	}
	return c.PerRequest > 1 && !c.IsUrgent() && len(c.fellows()) < int(c.PerRequest)
}

// fellows returns the calls that wait for c's request.
func (c *Call) fellows() []*Call { return c.mount.mergeable[c.request()] }

func (c *Call) quit() {
	l, file := c.line(), c.Key.Path
	l.Remove(c.place)
	l.passed++
	if c.kind == read {
		l.ranges[file].Remove(c.placeInFile)
		if l.ranges[file].Len() == 0 {
			delete(l.ranges, file)
		}
	}
	if c.mayMerge() {
		c.mount.mergeable[c.request()] = slices.DeleteFunc(c.fellows(), func(other *Call) bool { return other == c })
		if len(c.fellows()) == 0 {
			delete(c.mount.mergeable, c.request())
		}
	}
}

// admitAll admits the calls of one urgency for which there is room, and sees to those that must wait on.
func (q *Queue) admitAll(m *mount, u item.Urgency, now time.Time, ready *Ready) {
	for c := q.next(m, u, now, ready); c != nil; c = q.next(m, u, now, ready) {
		ready.Start = append(ready.Start, m.admit(c, now))
	}
	for k := range kinds {
		l := &m.waiting[u][k]
		if l.Len() == 0 {
			continue
		}
		if k != check {
			q.prepareFront(m, l, ready)
		}
		m.watchAt = cmp.Or(m.watchAt, now.Add(turnTimeout/2))
		ready.wakeBy(m.watchAt)
	}
}

// next returns the call of one urgency whose turn it is, or nil if there is room for none.
func (q *Queue) next(m *mount, u item.Urgency, now time.Time, ready *Ready) *Call {
	lines := &m.waiting[u]
	fit := func(l *calls) *Call { return q.firstThatFits(m, l, now, ready) }
	lookup, oldest := fit(&lines[lookup].calls), lines[read].first()
	if lookup != nil && (oldest == nil || m.goesBefore(lookup, oldest, now)) {
		return lookup
	}
	if c := fit(m.batched(&lines[read])); c != nil {
		return c
	}
	if c := fit(&lines[read].calls); c != nil && !q.defersToBatch(c, now) {
		return c
	}
	if lookup != nil {
		return lookup
	}
	return fit(&lines[check].calls)
}

// goesBefore is order of arrival, but a rank's lookups go before its reads, since one system
// call may need many in a row. They take turns with reads that are overdue.
func (m *mount) goesBefore(lookup, oldest *Call, now time.Time) bool {
	if lookup.IsUrgent() {
		return m.served == read || !m.isOverdue(oldest, now)
	}
	return !oldest.Joined.Before(lookup.Joined)
}

// admit takes c to storage, and returns it among those that wait for the same request.
func (m *mount) admit(c *Call, now time.Time) []*Call {
	together := []*Call{c}
	if c.mayMerge() {
		together = slices.Clone(c.fellows())
	}
	if c.Key.Kind == item.KindPiece && len(together) == 1 && !c.hasMissedFellow() {
		m.pagesWait = false
	}
	m.calls.Begin(1, now)
	m.spare.Begin(1, now)
	c.counts = true
	if c.IsUrgent() {
		m.served = c.kind
	}
	if c.IsUrgent() || c.Urgency == item.Ahead && c.kind != read {
		m.chained = now
	}
	for _, c := range together {
		c.begin(now)
	}
	return together
}

// A batch is a file whose waiting reads pass those of other files, so that one stat validates them all.
type batch struct {
	file string
	// left is how many more may.
	left int
}

// batched returns the calls of l that belong to the current batch, or nil.
func (m *mount) batched(l *line) *calls {
	if m.batch.left == 0 {
		return nil
	}
	return l.ranges[m.batch.file]
}

// noteRead is told of each read that is admitted. One that has company begins a new batch.
func (m *mount) noteRead(c *Call) {
	switch file := c.Key.Path; {
	case m.batch.file == file && m.batch.left > 0:
		m.batch.left--
	case m.waiting[item.Ahead][read].ranges[file] != nil, c.line().ranges[file] != nil:
		m.batch = batch{file, batchSize - 1}
	}
}

// defersToBatch reports whether a rank's read of file B is to wait, for a moment, for the reads ahead that are left of file A.
// Reads of one file in a row share a stat. Ranks that stream from busy storage all wait all the time, so A and B
// would alternate, and each read would need its own. It is worth it only if reads ahead wait in B too, and will follow.
func (q *Queue) defersToBatch(c *Call, now time.Time) bool {
	ahead := &c.mount.waiting[item.Ahead][read]
	next := c.mount.batched(ahead).first()
	return c.IsUrgent() && ahead.ranges[c.Key.Path] != nil && now.Sub(c.Joined) < turnTimeout/2 &&
		next != nil && next.Key.Path != c.Key.Path && q.replicasHaveRoom(next)
}

// prepareFront has the calls of l that are next prepare. By Little's law, as many must be doing
// so as get their turn meanwhile. The lead is twice the most that has lately been seen.
func (q *Queue) prepareFront(m *mount, l *line, ready *Ready) {
	// While replicas are behind, storage has time to spare, and more grants would only be lost with the root.
	full := min(float64(q.unkept.Used())/float64(q.unkept.Size()), 1)
	lead := int(l.lead * (1 - full*full))
	for place := cmp.Or(m.batched(l), &l.calls).Front(); place != nil && lead >= 0; place = place.Next() {
		c := place.Value.(*Call)
		if c.Exclusive { // it is a stat, which needs no grant
			continue
		}
		if c.preparedIn == nil {
			c.preparedIn, c.passed, ready.Prepare = l, l.passed, append(ready.Prepare, c)
		}
		lead--
	}
}

// Prepared says that c has done what Ready.Prepare asked.
func (c *Call) Prepared() {
	const decay = 0.99
	l := c.preparedIn
	l.lead = min(max(2*float64(l.passed-c.passed), l.lead*decay), mostLead)
}
