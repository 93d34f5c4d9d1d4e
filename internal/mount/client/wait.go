package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/sys/timed"
	"kestrel.example/treecache/internal/view"
)

// Ranks that wait on one page or name retry one after another, each with a
// request of its own. So that the last of them is not kept for the sum of their
// waits, the deadline runs from an item's first waiter, and a failure is
// remembered for a moment.
const rememberFailure = time.Second

// maxWaits is how many items may be on their way before Prefetch does nothing.
const maxWaits = 1024

// A wait is an item that the cache process has been asked for. It lasts until
// that process answers, even if every rank has given up.
type wait struct {
	key      item.Key
	need     protocol.Need
	demanded time.Time // when a rank first waited
	done     chan struct{}
	err      error
}

// ask returns the wait for key, and tells the cache process what is new about it.
// The caller holds c.mu.
func (c *Client) ask(key item.Key, need protocol.Need) *wait {
	id := c.salt.ID(key)
	w, repeat := c.waits[id]
	if !repeat {
		w = &wait{key: key, done: make(chan struct{})}
		c.waits[id] = w
		select {
		case c.asked <- struct{}{}:
		default:
		}
	}
	if w.need&need == 0 {
		w.need |= need
		if need == protocol.Demand {
			w.demanded = time.Now()
		}
		if c.link != nil {
			c.link.Send(protocol.OpWant, protocol.Want{Key: key, Need: w.need, Repeat: repeat}.Encode())
		}
	}
	return w
}

// replay starts to use l, and asks it for all that is outstanding.
func (c *Client) replay(l *link.Link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.link = l
	l.Send(protocol.OpMountProcess, nil)
	for _, w := range c.waits {
		if w.err == nil {
			l.Send(protocol.OpWant, protocol.Want{Key: w.key, Need: w.need}.Encode())
		}
	}
}

func (c *Client) end(id item.ID, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	w := c.waits[id]
	if w == nil || w.err != nil {
		return
	}
	if fail, ok := errors.AsType[*protocol.Fail](err); ok && fail.Scope == protocol.Unwanted && w.need&protocol.Demand != 0 {
		c.link.Send(protocol.OpWant, protocol.Want{Key: w.key, Need: w.need}.Encode()) // a rank's wish has crossed it
		return
	}
	w.err = err
	close(w.done)
	if err == nil || w.need&protocol.Demand == 0 {
		delete(c.waits, id)
		return
	}
	time.AfterFunc(rememberFailure, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.waits, id)
	})
}

// want returns the wait for key, and since when a rank has waited for it. That time begins again once
// the first waiter's whole deadline has passed, since a call that had been queued behind it would be late already.
func (c *Client) want(key item.Key, urgency item.Urgency) (*wait, time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	w := c.ask(key, protocol.NeedOf(urgency))
	if urgency != item.Demand {
		return w, time.Now()
	}
	if time.Since(w.demanded) > c.patience*6/5 {
		w.demanded = time.Now()
	}
	return w, w.demanded
}

// await waits until key has arrived, for a caller that has wanted it since began.
func (c *Client) await(ctx context.Context, key item.Key, began time.Time) error {
	w, demanded := c.want(key, item.UrgencyOf(ctx))
	if demanded.Before(began) {
		began = demanded
	}
	defer c.Clock.Watch()()
	patience := c.patience
	brief, _ := ctx.Value(view.BriefKey{}).(bool)
	if brief {
		patience /= 2
	}
	left := func() time.Duration { return c.Clock.Left(began, patience) }
	for over := false; !over; over = ctx.Err() != nil || left() <= 0 {
		select {
		case <-w.done:
			if !errors.Is(w.err, item.ErrOutOfReach) || ctx.Value(view.OtherSourceKey{}) != nil {
				return w.err
			}
			timed.Wait(ctx.Done(), min(left(), rememberFailure/2))
			if ctx.Err() != nil || left() <= 0 {
				return w.err
			}
			w, _ = c.want(key, item.UrgencyOf(ctx))
		case <-time.After(left()):
		case <-ctx.Done():
		}
	}
	if timed.IsClosed(w.done) { // a failure that is remembered names the true cause
		return w.err
	}
	if brief && ctx.Err() == nil {
		return view.ErrLate
	}
	return fmt.Errorf("%v did not arrive in time: %s", key, c.whyLate())
}

func (c *Client) whyLate() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.strandedAt) < protocol.StrandedLasts {
		return c.stranded.String()
	}
	return "storage is stalled or overloaded, or this node is cut off"
}

// Prefetch starts to bring an item into the cache, unless it is there or on its way.
func (c *Client) Prefetch(key item.Key) {
	id := c.salt.ID(key)
	if c.cache.InMemory(id) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.waits) >= maxWaits {
		return
	}
	c.ask(key, protocol.Ahead)
}

// AwaitOpen returns when the node may read the job's snapshot.
func (c *Client) AwaitOpen(ctx context.Context) (item.Opening, error) {
	answer, err := c.awaitStage(ctx, item.Open)
	if err != nil {
		return item.Opening{}, err
	}
	return answer.Opening()
}

// AwaitStart returns when ranks may start.
func (c *Client) AwaitStart(ctx context.Context) error {
	answer, err := c.awaitStage(ctx, item.Start)
	return cmp.Or(err, answer.Err())
}

// awaitStage waits for a stage of the job's start. It has no deadline, since a hold takes as long as it takes.
// But a node that has been refused does not wait for a new root, since nodes that were refused sooner have ended.
func (c *Client) awaitStage(ctx context.Context, stage item.Key) (item.Answer, error) {
	const attempts = 3
	var refusal error
	var look <-chan time.Time
	for failed := 0; failed < attempts && (refusal == nil || !c.isStranded()); {
		w, _ := c.want(stage, item.Demand)
		select {
		case <-ctx.Done():
			return item.Answer{}, context.Cause(ctx)
		case <-look:
			continue
		case <-w.done:
		}
		if w.err == nil {
			return c.Whole(ctx, stage)
		}
		refusal, look = w.err, time.Tick(rememberFailure)
		if failed++; failed < attempts {
			slog.Debug("waiting for the job's start", "err", w.err)
			time.Sleep(2 * rememberFailure)
		}
	}
	return item.Answer{}, fmt.Errorf("the job could not start: %w", refusal)
}

func (c *Client) isStranded() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.strandedAt) < protocol.StrandedLasts
}
