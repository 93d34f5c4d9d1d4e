package storage

import (
	"cmp"
	"errors"
	"maps"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/sys/timed"
)

// plannerFetches is how many fetches of an item a Planner may take. It leaves the last to the root, unless
// that is the only one. Only its review may take one more, to keep a pin.
func (c Config) plannerFetches() int {
	if c.MaxFetches == 1 || c.MaxFetches == 2 {
		return 1
	}
	return 2
}

var errLeftToRoot = errors.New("the launch has no fetch of it left")

// A tally counts a Planner's fetches, which no ledger has granted. A call counts from
// its start, since the Planner does not wait for one that hangs.
type tally struct {
	mu      sync.Mutex
	fetches map[item.Key]int // nil once it is closed
}

func newTally() *tally { return &tally{fetches: map[item.Key]int{}} }

// take counts a fetch of key, unless there have been so many.
func (t *tally) take(key item.Key, most int) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.fetches == nil || t.fetches[key] >= most {
		return errLeftToRoot
	}
	t.fetches[key]++
	return nil
}

func (t *tally) refund(key item.Key) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.fetches != nil {
		t.fetches[key]--
	}
}

// close returns the fetches of what pins do not answer, and allows no more.
func (t *tally) close(pins map[string]pin) (spent map[item.Key]int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	spent, t.fetches = t.fetches, nil
	maps.DeleteFunc(spent, func(key item.Key, fetches int) bool {
		p, ok := pins[key.Path]
		return fetches == 0 || ok && p.answers(key.Kind)
	})
	return spent
}

// tallied is retry for a Planner's call.
func (c *call) tallied(attempt func() error) error {
	if err := c.tally.take(c.what, c.mostFetches); err != nil {
		return err
	}
	err := c.retry(attempt)
	if !c.delivered && !c.unanswered {
		c.tally.refund(c.what)
	}
	return err
}

// tallyRetry is a Planner's leave to try again. What storage may have served is
// asked for once more, as late as patience allows, so that a short outage is over. If that is for the root to do, the wait is the same.
func (c *call) tallyRetry(mayHaveServed bool) error {
	if !mayHaveServed {
		return nil
	}
	most := c.config.plannerFetches()
	refused := c.tally.take(c.what, most)
	if refused != nil && most > 1 {
		return refused
	}
	wait := time.Until(c.giveUp)
	c.giveUp = c.giveUp.Add(c.patience / 5) // for the other steps of that attempt
	return cmp.Or(timed.Sleep(c.ctx, wait), refused)
}
