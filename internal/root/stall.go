package root

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/storage"
)

// A failure of storage is no reason to release ranks: they would overload it when it came
// back. So the work that they are held for is tried again. The hold has no deadline while it
// gets on, but one that has stalled refuses the start, and says why.

const (
	// retryEvery is the pause before held work is tried again.
	retryEvery = time.Second
	// stallLimit is how many times a request's patience the hold may go with nothing to show.
	stallLimit = 12
)

// started reports whether the hold has ended, under any root.
func (r *Root) started() bool {
	_, ok := r.Ledger.Get(r.id(item.Start))
	return ok
}

// isPreloading reports whether ranks are held until all of a walk is kept.
func (r *Root) isPreloading() bool {
	w := r.loading.Load()
	return w != nil && w.required && !r.started()
}

// mayPass reports whether err is a failure that another attempt may not have.
func mayPass(err error) bool {
	return err != nil && !item.IsRefusal(err) && !errors.Is(err, ErrUnwanted) && !errors.Is(err, errSaved)
}

// pauseToRetry reports, after a pause, whether work that has ended with err must be tried again.
func (r *Root) pauseToRetry(err error) bool {
	if !mayPass(err) || r.started() {
		return false
	}
	r.failure.Store(&err)
	return r.sleep(retryEvery) == nil
}

// mostStrikes allows for an outage that ends between a failure and the look that follows it.
const mostStrikes = 2

// noteFailure counts it against an item that is fetched on a guess for held ranks, if storage answers for its directory.
func (r *Root) noteFailure(f *fetch, err error) {
	isGuess := f.urgency == item.Idle && errors.Is(err, storage.ErrNothingRead) && !r.started()
	if !isGuess || f.basePath == "" {
		return
	}
	// The directory above the input's own mount shows nothing of that mount.
	isWitness := r.Storage.MountOf(f.basePath) == r.Storage.MountOf(f.key.Path) || r.input.Load().holds(item.EntryOf(f.basePath))
	if isWitness && r.Storage.Probe(r.ctx, f.basePath, f.base) == nil {
		strikes, _ := r.strikes.LoadOrStore(f.key, new(atomic.Int64))
		if strikes.(*atomic.Int64).Add(1) == mostStrikes {
			slog.Warn("the preload skips what storage cannot deliver", "why", err)
		}
	}
}

// isBroken reports whether f is such a guess, and has failed often enough. Ranks may never want its item.
func (r *Root) isBroken(f *fetch) bool {
	strikes, struck := r.strikes.Load(f.key)
	return struck && f.urgency == item.Idle && strikes.(*atomic.Int64).Load() >= mostStrikes
}

// resolve returns the real path of one that the job names.
func (r *Root) resolve(name string) (p string, err error) {
	if p, _, err = r.resolveLive(name); errors.Is(err, errSaved) {
		return p, nil
	}
	return p, err
}

// errSaved says that a path lies in a saved tree, of which the root has no directories.
var errSaved = errors.New("it is served from a snapshot")

// resolveLive is resolve for a directory on storage, which it also returns.
func (r *Root) resolveLive(name string) (p string, d *directory, err error) {
	for again := true; again; again = r.pauseToRetry(err) {
		if p, err = r.items(item.Ahead).realPath(r.ctx, name); err != nil {
			continue
		}
		if r.Spec.Saved(p) {
			return p, nil, errSaved
		}
		d, err = r.items(item.Ahead).directory(r.ctx, p)
	}
	return p, d, err
}

// endIfStalled watches a hold until it ends. That covers calls to storage that never return.
func (r *Root) endIfStalled(hold *event) {
	patience := r.Spec.Patience()
	for stalled, before := 0, int64(0); r.sleep(patience) == nil && !hold.hasHappened(); {
		if done := r.queueFigures().Kept + r.Status().PreloadDone; done != before || !r.Ledger.Leading() {
			stalled, before = 0, done
			continue
		}
		why := "it does not answer"
		if failure := r.failure.Load(); failure != nil {
			why = (*failure).Error()
		}
		switch stalled++; stalled {
		case 1:
			slog.Warn(fmt.Sprintf("ranks are waiting for a preload, and nothing is coming from storage; the job will fail if that lasts %v", stallLimit*patience), "why", why)
		case stallLimit:
			hold.fire(&item.Refusal{Errno: syscall.EIO, Reason: fmt.Sprintf(
				"ranks were waiting for a preload, and nothing has come from storage for %v: %s", stallLimit*patience, why)})
		}
	}
}
