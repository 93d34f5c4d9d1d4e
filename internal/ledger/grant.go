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
	ErrFull      = errors.New("the ledger has reached its limit of 4 GiB")
	ErrForgotten = errors.New("half or more of this job's nodes have been restarted, and have forgotten what it has fetched from storage: plan a new job")
)

// Leading reports whether this node is the root: a leader that knows all that earlier
// ones committed, or in a halted job, the node that refuses every call with ErrForgotten.
func (c *Core) Leading() bool { return c.serving() || c.halted() }

func (c *Core) serving() bool { return c.leader != nil && c.leader.committed > 0 }

// refusal returns why this node can change nothing, or nil.
func (c *Core) refusal() error {
	switch {
	case c.halted(), c.serving() && c.leader.unclaimed:
		return ErrForgotten
	case !c.serving():
		return ErrNotLeader
	}
	return nil
}

// Fetches returns how often id has been granted. Only the leader knows.
func (c *Core) Fetches(id item.ID) int {
	if !c.serving() {
		return 0
	}
	n := c.index.counts[counterOf(id)]
	return int(n.logged - n.unused)
}

// Age returns about how many grants have been logged since id's last, if it has had one. Only the leader knows.
func (c *Core) Age(id item.ID) (grants int, granted bool) {
	if c.Fetches(id) == 0 {
		return 0, false
	}
	return int(c.index.grants - c.index.counts[counterOf(id)].latest), true
}

// Grant permits one fetch of id, if Fetches still returns seen. It calls done
// once, now or from a later call of the Core, and done must not call the Core.
func (c *Core) Grant(now time.Duration, id item.ID, seen int, done func(error)) {
	c.setClock(now)
	if err := c.grant(id, seen); err == nil && c.leader.redeem(counterOf(id)) {
		done(nil)
	} else {
		c.await(err, done)
	}
	c.step()
}

func (c *Core) grant(id item.ID, seen int) error {
	switch err := c.refusal(); {
	case err != nil:
		return err
	case c.Fetches(id) != seen:
		return ErrConflict
	case seen >= c.cfg.MaxFetches:
		return ErrSpent
	}
	of := counterOf(id)
	n := c.index.counts[of]
	if n.unused == 0 {
		// Under a high limit, an entry covers as many grants again as have been made, up
		// to an eighth of those left. So a job that reads on for days does not fill its
		// memory with counts. The next leader takes them all as used.
		batch := max(1, min(seen, (c.cfg.MaxFetches-seen)/8))
		if err := c.append(countEntry(of, batch)); err != nil {
			return err
		}
		n = count{logged: n.logged + int32(batch), unused: int32(batch), latest: c.index.grants}
	}
	c.index.counts[of] = count{logged: n.logged, unused: n.unused - 1, latest: n.latest, refundable: true}
	return nil
}

// Refund undoes this leader's last grant of id, for a fetch that read nothing.
func (c *Core) Refund(now time.Duration, id item.ID) {
	c.setClock(now)
	if c.serving() && c.index.counts[counterOf(id)].refundable {
		_ = c.append(countEntry(counterOf(id), -1)) // or else the grant stays counted
	}
	c.step()
}

// Publish gives id a value unless it has one. It calls done as Grant does, once
// the value that counts is committed.
func (c *Core) Publish(now time.Duration, id item.ID, value []byte, done func(error)) {
	c.setClock(now)
	err := c.refusal()
	if err == nil && c.index.values[id].start == 0 {
		if err = c.put(id, value); err == nil {
			c.index.values[id] = place{c.index.values[id].start, c.log.end()}
		}
	}
	c.await(err, done)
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
	return c.append(valueEntries(id, value))
}

// Get returns id's value. Only the leader knows it.
func (c *Core) Get(id item.ID) (value []byte, ok bool) {
	if !c.serving() {
		return nil, false
	}
	if at, ok := c.index.values[id]; ok && at.shownAt <= c.leader.committed {
		return c.log.value(at.start), true
	}
	return nil, false
}

// await calls done with err, or if that is nil, once the log so far is committed.
func (c *Core) await(err error, done func(error)) {
	if err != nil {
		done(err)
		return
	}
	l, gap := c.leader, loneGap
	if len(l.waiters) > 0 {
		gap = sharedGap
	}
	l.batchUntil = c.nextRoundAt(gap)
	l.waiters = append(l.waiters, waiter{c.log.end(), done})
}

// A gap is the least time between the starts of two rounds. A round wakes most nodes, so the
// gap grows with the job, up to a limit. Calls that overlap share one round meanwhile.
type gap struct{ perNode, most time.Duration }

var (
	// A lone caller gains nothing by waiting.
	loneGap   = gap{50 * time.Microsecond, time.Millisecond}
	sharedGap = gap{50 * time.Microsecond, 5 * time.Millisecond}
	// No fetch waits for a reservation.
	reservationsGap = gap{250 * time.Microsecond, 20 * time.Millisecond}
)

func (c *Core) nextRoundAt(g gap) time.Duration {
	return c.progress.beganAt + min(time.Duration(c.tree.nodes)*g.perNode, g.most)
}
