package ledger

import (
	"errors"
	"time"

	"kestrel.example/treecache/internal/item"
)

// MaxValue is the most bytes in a value.
const MaxValue = 1536 << 10

// The ways in which the ledger refuses a call.
var (
	ErrSpent     = errors.New("already fetched from storage as often as the job may")
	ErrConflict  = errors.New("the fetch count has changed")
	ErrNotLeader = errors.New("this node is not the root")
	ErrTooLarge  = errors.New("the value is too large for the ledger")
	ErrForgotten = errors.New("all nodes of this job have been restarted, and none knows what it has fetched from storage: plan a new job")
)

// Fetches returns how often id is known to have been granted. Only the leader knows.
func (c *Core) Fetches(id item.ID) int {
	if !c.Leading() {
		return 0
	}
	return int(c.index.counts[counterOf(id)].granted)
}

// Left returns how many more grants id can get. Only the leader knows.
func (c *Core) Left(id item.ID) int {
	if !c.Leading() {
		return c.cfg.MaxFetches
	}
	return max(0, c.cfg.MaxFetches-c.index.spent(counterOf(id)))
}

// Grant permits one fetch of id, if Fetches still returns seen. It calls done
// once, now or from a later call of the Core, and done must not call the Core.
//
// If no root asks for id before it has published a value, after names that value.
// A floor that is older than the value does not apply.
func (c *Core) Grant(now time.Duration, id, after item.ID, seen int, done func(error)) {
	c.setClock(now)
	defer c.step()
	if !c.Leading() {
		done(ErrNotLeader)
		return
	}
	kind, left := entryCount, c.Left(id)
	last := c.log.config()
	if seen == 0 && last.floor > 0 && c.index.values[after] > last.floorAt {
		kind, left = entryExactCount, c.cfg.MaxFetches
	}
	switch {
	case c.Fetches(id) != seen:
		done(ErrConflict)
	case c.log.configs[0].floor > 0: // the log began with all nodes recovering
		done(ErrForgotten)
	case left == 0:
		done(ErrSpent)
	default:
		c.grant(kind, counterOf(id), seen, left, done)
	}
}

// mayGoFast reports whether first grants may risk a floor, which must leave each item a fetch and a spare.
func (c *Core) mayGoFast() bool { return c.log.config().floor == 0 && c.cfg.MaxFetches >= 3 }

func (c *Core) grant(kind entryKind, id counter, seen, left int, done func(error)) {
	l, last := c.leader, c.log.config()
	first := seen == 0 && c.mayGoFast()
	if first && !last.fast {
		if last.fast = true; !c.append(last.entry()) {
			done(ErrNotLeader)
			return
		}
	}
	if int(c.index.counts[id].logged) == seen {
		// Under a high limit, each entry covers as many grants again as have been made,
		// so that a job that reads on for days does not fill its memory with counts.
		// The next leader takes them all as used.
		const cautious = 8
		if !c.append(countEntry(kind, id, seen+max(1, min(seen, left/cautious)))) {
			done(ErrNotLeader)
			return
		}
		l.recent = append(l.recent, grant{id: id, end: c.log.end()})
	}
	n := c.index.counts[id]
	n.granted, n.refundable = int32(seen+1), true
	c.index.counts[id] = n
	end := c.log.end()
	c.await(first, func(err error) {
		if err == nil {
			l.markUsed(id, end)
		}
		done(err)
	})
}

// Refund undoes this leader's last grant of id, for a fetch that read nothing.
func (c *Core) Refund(now time.Duration, id item.ID) {
	c.setClock(now)
	if c.Leading() && c.index.counts[counterOf(id)].refundable {
		c.append(countEntry(entryCount, counterOf(id), c.Fetches(id)-1))
	}
	c.step()
}

// Publish gives id a value unless it has one. It calls done as Grant does, once
// the value that counts would outlive the loss of any minority of the nodes.
func (c *Core) Publish(now time.Duration, id item.ID, value []byte, done func(error)) {
	c.setClock(now)
	defer c.step()
	if c.Leading() && c.index.values[id] > 0 {
		c.await(false, done)
	} else if err := c.put(id, value); err != nil {
		done(err)
	} else {
		c.leader.unpublished[id] = true
		l := c.leader
		c.await(false, func(err error) {
			delete(l.unpublished, id)
			done(err)
		})
	}
}

// Commit calls done as Publish does, for all that this leader has logged so far.
func (c *Core) Commit(now time.Duration, done func(error)) {
	c.setClock(now)
	if c.Leading() {
		c.await(false, done)
	} else {
		done(ErrNotLeader)
	}
	c.step()
}

// Put replaces id's value. A leader that is lost just afterwards takes that with it.
func (c *Core) Put(now time.Duration, id item.ID, value []byte) error {
	c.setClock(now)
	defer c.step()
	return c.put(id, value)
}

func (c *Core) put(id item.ID, value []byte) error {
	if len(value) > MaxValue {
		return ErrTooLarge
	}
	if !c.Leading() || !c.append(valueEntries(id, value)) {
		return ErrNotLeader
	}
	return nil
}

// Get returns id's value. Only the leader knows it.
func (c *Core) Get(id item.ID) (value []byte, ok bool) {
	if !c.Leading() || c.leader.unpublished[id] {
		return nil, false
	}
	if at, ok := c.index.values[id]; ok {
		return c.log.value(at), true
	}
	return nil, false
}

// await calls done once the log so far is on a quorum, or with first, on the members.
func (c *Core) await(first bool, done func(error)) {
	l, w := c.leader, waiter{c.log.end(), c.now, done}
	if first {
		l.firsts = append(l.firsts, w)
	} else {
		l.others = append(l.others, w)
	}
}
