package queue

import (
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/window"
)

const (
	// turnTimeout is how long a window may keep a rank waiting, or be full of calls that hang.
	turnTimeout = 250 * time.Millisecond
	// On slow storage a rank may be kept waiting up to longestTurnTimeout.
	longestTurnTimeout = time.Second
	// mostForced is how many calls at once may be let past a window on that account.
	mostForced = 64
	// leastDemands is how many calls may be made for ranks, however many guesses hang.
	leastDemands = mostForced / 2
	// chainGap is the longest pause in a chain of lookups.
	chainGap = 100 * time.Millisecond
	// fewReads may be under way whatever is unkept.
	fewReads = 16
)

// firstThatFits returns the first call of l that its directory does not bar, if there is room for it. l may be nil.
func (q *Queue) firstThatFits(m *mount, l *calls, now time.Time, ready *Ready) *Call {
	if l.first() == nil {
		return nil
	}
	var barred *Call
	for place := l.Front(); place != nil; place = place.Next() {
		c := place.Value.(*Call)
		switch {
		case barred != nil && c.Exclusive && c.dir == barred.dir: // a directory's names come in long rows
			continue
		case now.Sub(c.Joined) < mergeWait && c.expectsFellows():
			ready.wakeBy(c.Joined.Add(mergeWait))
			return nil
		case !q.hasRoom(c, now): // nor is there for any later one
			return nil
		case !m.bars(c):
			return c
		}
		barred = c
	}
	return nil
}

// bars reports whether c must wait for other calls in its directory.
func (m *mount) bars(c *Call) bool {
	if c.Exclusive && !c.IsUrgent() && m.held[c.dir] > 0 {
		return true
	}
	// Files that hang lie together, as on one tape. They leave the last calls to other directories.
	return m.calls.Free() <= m.calls.Max/16 && m.hung[c.dir] > 0
}

func (q *Queue) hasRoom(c *Call, now time.Time) bool {
	m := c.mount
	switch {
	case c.Urgency == Filler && now.Sub(m.chained) < chainGap && !m.spare.HasRoom(false, now):
		return false
	case c.kind == read && !m.fits(m.reads, c, now):
		return false
	case c.kind == check:
		return m.fits(m.calls, c, now) && q.checksHaveRoom(c)
	}
	return m.fits(m.calls, c, now) && q.replicasHaveRoom(c)
}

func (m *mount) fits(w *window.Window, c *Call, now time.Time) bool {
	switch {
	case w.HasRoom(c.IsUrgent(), now):
		return true
	case w.Free() <= 0, !m.isOverdue(c, now):
		return false
	}
	// A rank has waited too long, so its call may exceed the window.
	demands := &m.outOf[item.Demand]
	return w.Used() < mostForced || demands[lookup]+demands[read]+demands[check] < leastDemands
}

// isOverdue allows more where many jobs have made storage slow, or each that passed its window would make the others overdue.
func (m *mount) isOverdue(c *Call, now time.Time) bool {
	return c.IsUrgent() && now.Sub(c.Joined) >= min(max(turnTimeout, m.calls.UsualWait()), longestTurnTimeout)
}

// checksHaveRoom leaves some to content, without which checks are of no use. More checks than
// fill the way to storage would only queue there, and slow each directory's turns.
func (q *Queue) checksHaveRoom(c *Call) bool {
	// So many fill near storage from busy cores, and each further one is for so much distance.
	const near, distance = 24, 125 * time.Microsecond
	most := int(c.mount.calls.Size()*3+3) / 4
	if q.RoundTrip > 0 {
		most = min(most, near+int(q.RoundTrip/distance))
	}
	return c.mount.outOf[c.Urgency][check] < most
}

// replicasHaveRoom leaves an eighth of the room to what ranks wait for.
func (q *Queue) replicasHaveRoom(c *Call) bool {
	if c.IsUrgent() || c.PassesInput {
		return q.unkept.Used() < q.unkept.Size()
	}
	// However small the cache, some reads must run together to share a stat. Further reads must fit in memory, since their
	// buffers lie outside the arena. They are the fewer the fuller a window is, or they would overshoot it in bursts.
	var reads int64
	if c.kind == read {
		reads = max(c.mount.reads.Used()-fewReads, 0)
	}
	room := func(w *window.Window) int64 { return w.Size() - w.Size()*reads/c.mount.reads.Size() }
	memory := max(q.MaxUnkept, q.ArenaSize)
	return q.unkept.Used() < min(room(q.unkept)/8*7, memory/8*7-reads*item.ChunkSize) &&
		(c.Urgency < item.Idle || q.unhurried.Used() < room(q.unhurried))
}
