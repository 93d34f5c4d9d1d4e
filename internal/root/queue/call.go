package queue

import (
	"container/list"
	"path"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/storage"
)

// hangTime is the least time after which a call is taken to hang, if storage has answered one that began so much later.
const hangTime = 2 * time.Second

// A Call is one fetch's turn at storage.
type Call struct {
	// Mount is the point of the mount that has Key.
	Mount   string
	Key     item.Key
	Urgency item.Urgency
	// Check says that it is one of the launch memory's. It needs no replica, and is of no use before the rest of its run.
	Check bool
	// Exclusive says that it will hold its directory's lock. Such calls would only wait for
	// each other at storage, so they go one at a time, unless a rank waits.
	Exclusive bool
	// PassesInput says that it and its like bring little beside the input. It need not wait for that to leave room on the way to replicas.
	PassesInput bool
	// PerRequest is how many chunks storage prefers to give at once, if the call may be merged with others.
	PerRequest uint32
	// Owner is for the queue's user.
	Owner Owner

	// The queue sets the rest. Joined is when it was added, and Admitted when it went to storage.
	Joined, Admitted time.Time
	// Way is what its answer has waited to have checked since gathered, and weight what that counts for meanwhile.
	Way      storage.Way
	gathered time.Time
	weight   int64

	mount              *mount
	dir                string
	kind               kind
	stage              stage
	place, placeInFile *list.Element
	// preparedIn is its line as it came into Ready.Prepare, which had then passed so many calls.
	preparedIn *line
	passed     int
	// counts says that it counts in its mount's calls. Of a merged read, only one part does.
	counts bool
	// hung says that it has been taken out of its windows.
	hung bool
}

// An Owner carries out what is Ready for a call. The queue itself never calls it.
type Owner interface {
	Start(*storage.Part)
	Prepare()
	Checked(verdict error)
}

// A stage is how far a call has come.
type stage uint8

const (
	outside   stage = iota // it has yet to be added, or has left
	waiting                // it is in a line
	atStorage              // it counts in the windows, unless it is hung
	answered               // it counts only towards the most calls, since a stat may have to follow
	gathered               // its answer waits for a round to begin, and it holds no place
	inRound
)

// Add puts c at the end of its line. It may be added again once it has left.
func (q *Queue) Add(c *Call, now time.Time) {
	c.mount, c.dir, c.Joined = q.mount(c.Mount), path.Dir(c.Key.Path), now
	switch _, length := c.Key.Range(); {
	case length > 0:
		c.kind = read
	case c.Check:
		c.kind = check
	}
	c.join()
}

// IsUrgent reports whether a rank waits for c.
func (c *Call) IsUrgent() bool { return c.Urgency == item.Demand }

// IsBusy reports whether c's mount is making calls wait.
func (c *Call) IsBusy() bool { return c.mount.calls.IsQueueing() }

// OthersFollow reports whether reads of c's file have been admitted, and have yet to end.
func (c *Call) OthersFollow() bool { return c.mount.reading[c.Key.Path] > 0 }

// Hurry says that a rank has come to wait for c.
func (c *Call) Hurry(now time.Time) {
	switch {
	case c.stage == waiting && !c.IsUrgent():
		c.quit()
		c.Urgency, c.Joined = item.Demand, now
		c.join()
	case c.stage == gathered && !c.Check: // ranks that outran their checks would have each run make a round of its own
		c.mount.gatherings[c.Urgency].remove(c)
		c.Urgency = item.Demand
		c.gather(now)
	}
}

// begin takes c from its line to storage.
func (c *Call) begin(now time.Time) {
	m := c.mount
	c.quit()
	c.stage, c.Admitted, c.place = atStorage, now, m.out.PushBack(c)
	c.countOut(1)
	if c.kind == read {
		m.reads.Begin(1, now)
		m.reading.add(c.Key.Path, 1)
		m.noteRead(c)
	}
}

func (c *Call) countOut(n int) {
	c.mount.outOf[c.Urgency][c.kind] += n
	if c.Exclusive {
		c.mount.held.add(c.dir, n)
	}
}

// Answered says that storage has answered c, which may still have a stat to share.
func (c *Call) Answered(now time.Time) {
	if c.stage != atStorage {
		return
	}
	m := c.mount
	c.stage, m.answered = answered, now
	if !c.hung {
		m.out.Remove(c.place)
		c.countOut(-1)
	} else if c.IsUrgent() {
		m.hung.add(c.dir, -1)
	}
	if c.counts && !c.hung {
		m.calls.End(1, now)
		m.calls.AddAside(1)
		m.spare.End(1, now)
	}
	m.setAsideBefore(c.Admitted)
	if c.kind == read {
		m.reads.Observe(now.Sub(c.Admitted), now)
		m.reading.add(c.Key.Path, -1)
	}
}

// Leave takes c out, whatever its stage.
func (q *Queue) Leave(c *Call, now time.Time) {
	c.Answered(now)
	switch m := c.mount; c.stage {
	case waiting:
		c.quit()
	case answered:
		if c.counts {
			m.calls.AddAside(-1)
		}
		if c.kind == read && c.hung {
			m.reads.AddAside(-1)
		} else if c.kind == read {
			m.reads.End(1, now)
		}
	case gathered:
		m.gatherings[c.Urgency].remove(c)
	}
	q.unchecked -= c.weight
	c.stage, c.weight, c.counts, c.hung = outside, 0, false, false
}

// patience is how long a call may be out before it can be taken to hang.
func (m *mount) patience() time.Duration { return max(hangTime, m.calls.UsualWait()) }

// setAsideBefore is told when something began that storage has answered. Calls that
// were long out by then hang. They are no load, and must not keep others out.
func (m *mount) setAsideBefore(began time.Time) {
	for c := m.out.first(); c != nil && began.Sub(c.Admitted) >= m.patience(); c = m.out.first() {
		m.out.Remove(c.place)
		c.countOut(-1)
		c.hung = true
		if c.IsUrgent() {
			m.hung.add(c.dir, 1)
		}
		if c.counts {
			m.calls.Abandon(1)
			m.calls.AddAside(1)
			m.spare.Abandon(1)
		}
		if c.kind == read {
			m.reads.Abandon(1)
			m.reads.AddAside(1)
		}
	}
}

// watch makes way past calls that may hang. If none ends, only a probe can show that storage is not down.
func (m *mount) watch(now time.Time, ready *Ready) {
	if m.watchAt.IsZero() || now.Before(m.watchAt) {
		return
	}
	m.watchAt = time.Time{}
	m.calls.Unblock(turnTimeout, mostForced/2, now)
	oldest := m.out.first()
	if !m.probing && oldest != nil && min(now.Sub(oldest.Admitted), now.Sub(m.answered)) >= m.patience() {
		m.probing, ready.Probe = true, append(ready.Probe, m.point)
	}
}

// Probed says whether the mount at point has answered a probe that began then.
func (q *Queue) Probed(point string, isUp bool, began, now time.Time) {
	m := q.mount(point)
	m.probing, m.answered = false, now
	if isUp {
		m.setAsideBefore(began)
	}
}
