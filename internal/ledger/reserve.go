package ledger

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/treecache/internal/item"
)

// A commit takes several round trips, in which storage could serve many fetches. So the root
// reserves the grants that it is about to need. A reservation is an ordinary count in the log,
// of which only this leader knows that it is unused. Any later one takes it for a fetch.

// MaxReserved is the most reservations that are unused at one time, and so can be lost with a leader.
const MaxReserved = 256

// A reservation is for an item's first fetch. Its entry ends at end.
type reservation struct {
	of  counter
	end int
}

// Reserve logs the first grant of id, so that a later Grant need not wait for it. It permits
// nothing, and does not change Fetches. It calls done as Grant does.
func (c *Core) Reserve(now time.Duration, id item.ID, done func(error)) {
	c.setClock(now)
	if err := c.reserve(counterOf(id)); err != nil {
		done(err)
	} else {
		l := c.leader
		if l.batchUntil <= c.progress.beganAt { // no fetch waits for the next round
			l.batchUntil = c.nextRoundAt(reservationsGap)
		}
		l.waiters = append(l.waiters, waiter{c.log.end(), done})
	}
	c.step()
}

func (c *Core) reserve(of counter) error {
	if err := c.refusal(); err != nil {
		return err
	}
	l := c.leader
	if c.index.counts[of].logged != 0 {
		return ErrConflict
	}
	if len(l.reserved) == cmp.Or(c.cfg.maxReserved, MaxReserved) {
		// The oldest gives way, but only once it is committed: settle would refund it again.
		oldest := l.reserved[0]
		if oldest.end > l.committed {
			return ErrConflict
		}
		if err := c.append(countEntry(oldest.of, -1)); err != nil {
			return err
		}
		c.index.counts[oldest.of], l.reserved = count{}, l.reserved[1:]
	}
	if err := c.append(countEntry(of, 1)); err != nil {
		return err
	}
	c.index.counts[of], l.reserved = count{logged: 1, unused: 1, latest: c.index.grants}, append(l.reserved, reservation{of, c.log.end()})
	return nil
}

// redeem ends an item's reservation, and reports whether it had one that is committed.
func (l *leader) redeem(of counter) (committed bool) {
	at := slices.IndexFunc(l.reserved, func(r reservation) bool { return r.of == of })
	if at >= 0 {
		committed = l.reserved[at].end <= l.committed
		l.reserved = slices.Delete(l.reserved, at, at+1)
	}
	return committed
}
