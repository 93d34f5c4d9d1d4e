package root

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/buffer"
	"kestrel.example/treecache/internal/ledger"
	"kestrel.example/treecache/internal/storage"
)

// A root that is stuck on a read cannot tell its own bad client from slow storage. So it hedges: it takes one
// more grant, under which another node reads that one item. What any node but the root has read is handed in.

// A LateRead is content that a node has read, and cannot vouch for since it is not the root. It is for [Root.HandIn].
type LateRead struct {
	Key    item.Key
	Answer item.Answer
}

func (*LateRead) Error() string { return ledger.ErrNotLeader.Error() }

func (*LateRead) Unwrap() error { return ledger.ErrNotLeader }

// lateRead returns nil for all but content, which alone is the same whoever reads it, and whenever.
func lateRead(key item.Key, answer item.Answer) *LateRead {
	if key.Kind == item.KindListing || answer.Errno != 0 || len(answer.Body) == 0 {
		return nil
	}
	answer.Body = slices.Clone(answer.Body)
	return &LateRead{key, answer}
}

// HandIn delivers what another node has read under a grant, as if this root had.
func (r *Root) HandIn(ctx context.Context, late LateRead) error {
	f := &fetch{key: late.Key, urgency: item.Demand}
	if err := r.prepare(ctx, f); err != nil {
		return err
	}
	return r.deliver(f, late.Answer)
}

// HasStarted reports whether ranks have been released. Until then no deadline runs.
func (r *Root) HasStarted() bool { return r.started() }

// MayHedge reports whether an item that is stuck at storage has a fetch to spare, when a rank has waited
// so long for it. The last is staked only shortly before this root would take it, and only if it can be handed in.
func (r *Root) MayHedge(key item.Key, waited time.Duration) bool {
	if key.Kind == item.KindGuess { // it only waits for its piece
		return false
	}
	left := r.left(key)
	age, _ := r.failures.age(key, r.Scheduler.Now())
	return left > 1 || left == 1 && key.Kind != item.KindListing && max(waited, age) >= r.lastFetchWait()+r.Spec.Patience()/12
}

// GrantHedge takes the grant for another node's [Root.Hedge], and reports false if attributes are all that it needs.
func (r *Root) GrantHedge(ctx context.Context, key item.Key, waited time.Duration) (granted bool, _ error) {
	f := &fetch{key: key, urgency: item.Demand, seen: r.Ledger.Fetches(r.id(key))}
	if err := r.prepare(ctx, f); err != nil {
		return false, err
	}
	isContent, cached := isRange(key) || f.row != nil && f.row.Type == syscall.DT_REG, r.Cache.Has(key)
	switch {
	case f.isStat(), cached && key.Kind == item.KindEntry: // of which only a probe can be stuck
		return false, nil
	case cached, !r.MayHedge(key, waited), !isContent && r.left(key) == 1:
		return false, ErrUnwanted
	}
	return true, r.requestGrant(f)
}

var errOneAttempt = errors.New("it has only one attempt")

// Hedge makes the call to storage that the root is stuck on. It returns any content.
func (r *Root) Hedge(ctx context.Context, key item.Key, granted bool) (_ *LateRead, took time.Duration, err error) {
	f := &fetch{key: key, urgency: item.Demand, seen: 1} // the root has tried
	if err := r.prepare(ctx, f); err != nil {
		return nil, 0, err
	}
	buf := buffer.Get()
	defer buf.Release()
	var answer item.Answer
	began, once := r.Scheduler.Now(), storage.BeforeRetry(ctx, func(bool) error { return errOneAttempt })
	switch {
	case !granted && !f.isStat():
		if f.base, err = r.items(f.urgency).Entry(ctx, key.Path); err == nil {
			err = r.Storage.Probe(once, key.Path, f.base)
		}
	case isRange(key):
		answer, err = r.Storage.Range(once, key, f.base, buf[:])
	case key.Kind == item.KindListing:
		err = r.beginListing(once, f)
	default:
		answer, err = r.read(once, f, buf[:], func() error {
			if !granted {
				return errNoFetchLeft
			}
			return nil
		})
	}
	if err != nil {
		return nil, 0, err
	}
	return lateRead(key, answer), r.Scheduler.Now().Sub(began), nil
}

// beginListing returns once storage has given some names of f's directory.
func (r *Root) beginListing(ctx context.Context, f *fetch) error {
	begun := false
	stop := func(item.Dirents, storage.Bookmark) error { begun = true; return ErrUnwanted }
	if _, err := r.Storage.ListingInRuns(ctx, f.key.Path, f.base, storage.Runs{Emit: stop}); !begun {
		return err
	}
	return nil
}
