package root

import (
	"context"
	"errors"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/ledger"
	"kestrel.example/treecache/internal/storage"
)

// Promise 2 rests on one rule: content, names, a link's target or a miss is read only
// after the ledger has granted that very fetch. A grant counts even if its root dies
// before using it. So none is held while storage is down, or roots that came and went
// during one outage could spend them all on nothing. A request that fails counts too,
// since its reply may only have been lost.

var errNoFetchLeft = errors.New("it has no fetch left")

// readGranted reads f's answer under that rule.
func (r *Root) readGranted(f *fetch, buf []byte) (item.Answer, error) {
	// Showing that storage is up costs an operation, so a first fetch takes the risk, unless it is the only one. So does any that leaves two more.
	if f.basePath != "" && (f.seen > 0 && r.left(f.key) <= 2 || r.Spec.MaxFetches == 1 && !f.isStat()) {
		if err := r.await(r.ctx, f.turn.probe()); err != nil {
			return item.Answer{}, err
		}
	}
	g := &grant{root: r, fetch: f}
	switch {
	case f.key.Kind == item.KindStat && f.row != nil, f.key.Kind == item.KindLock:
		return r.read(r.ctx, f, buf, nil) // attributes and locks are no fetch
	case f.row == nil: // it may be a miss
		if err := g.await(); err != nil {
			return r.withoutGrant(f, err)
		}
	case f.row.Type != syscall.DT_DIR:
		// To look up a listed name is no fetch either, so that goes on while the ledger
		// decides. A directory's entry takes no more, and so needs no grant at all.
		g.request()
	}
	answer, err := r.read(storage.BeforeRetry(r.ctx, g.renew), f, buf, g.await)
	if g.decided == nil {
		return answer, err
	}
	switch refused := g.await(); {
	case err == nil && errors.Is(refused, ledger.ErrSpent):
		// It came without asking, so it holds only attributes, as a large file's entry does.
	case refused != nil:
		return item.Answer{}, refused
	case storage.ServedNothing(err):
		r.Ledger.Refund(r.id(f.key))
	case f.key.Kind == item.KindStat && err == nil && answer.Errno == 0: // it was none
		r.Ledger.Refund(r.id(f.key))
	}
	return answer, err
}

// withoutGrant returns why f has been refused its grant, unless it is for a range with no fetch left whose file has
// changed. More fetches would not help then. A hedge may have found that, but only the root's own stat counts.
func (r *Root) withoutGrant(f *fetch, why error) (item.Answer, error) {
	if errors.Is(why, ledger.ErrSpent) && isRange(f.key) {
		if answer, _ := r.Storage.Validate(storage.WithTurn(r.ctx, f.turn), f.key, f.base); answer.Errno == syscall.ESTALE {
			return answer, nil
		}
	}
	return item.Answer{}, why
}

// reserve has the ledger commit f's grant while f waits its turn. If this root is then lost, that
// counts as a fetch. So it is done only where a fetch would be left, and not
// for pieces, of which several that overlap could be lost in that way.
func (r *Root) reserve(f *fetch) {
	if !f.isStat() && f.key.Kind != item.KindPiece && r.hasSpareFetch(f) {
		_ = r.Ledger.Reserve(r.id(f.key)) // or else f waits for its grant
	}
}

// hasSpareFetch reports whether f is a first fetch, and could be lost with two still left.
func (r *Root) hasSpareFetch(f *fetch) bool { return f.seen == 0 && r.left(f.key) > 2 }

// A grant is the ledger's leave for one fetch. Only the task of that fetch uses it.
type grant struct {
	root  *Root
	fetch *fetch
	// decided is the ledger's answer. It is nil until that has been requested.
	decided *event
}

func (g *grant) request() {
	g.decided = g.root.spawn(func() error { return g.root.requestGrant(g.fetch) })
}

// await returns nil once the fetch is granted.
func (g *grant) await() error {
	if g.decided == nil {
		g.request()
	}
	return g.root.await(g.root.ctx, g.decided)
}

// renew is called when storage has failed, and is about to be tried again. It gives the grant back
// unless storage may have served it, waits for storage to answer, and takes a new one.
func (g *grant) renew(mayHaveServed bool) error {
	r, f := g.root, g.fetch
	if g.decided == nil || f.basePath == "" || g.await() != nil {
		return nil
	}
	if !mayHaveServed {
		r.Ledger.Refund(r.id(f.key))
	} else if r.left(f.key) <= 0 {
		return errNoFetchLeft
	}
	g.decided = r.spawn(func() error {
		if mayHaveServed {
			if err := r.awaitNextFetch(f); err != nil {
				return err
			}
		}
		if err := r.Storage.Probe(r.ctx, f.basePath, f.base); err != nil {
			return err
		}
		return r.requestGrant(f)
	})
	return g.await()
}

// awaitNextFetch is for a fetch that has been spent on a failure. Those that are left are spread
// out, so that they outlast a short outage, and a hedge has time to try. A guess leaves the last.
func (r *Root) awaitNextFetch(f *fetch) error {
	f.seen++
	const longestFirstWait = 5 * time.Second
	wait := min(r.Spec.Patience()/5, longestFirstWait)
	if f.seen > 1 {
		wait = r.Spec.Patience()/5 - wait + r.lastFetchWait()
	} else if r.left(f.key) <= 1 {
		wait = r.lastFetchWait()
	}
	if f.failedSince.IsZero() && f.turn != nil {
		f.failedSince = f.turn.Admitted
		r.failures.note(f.key, f.failedSince)
	}
	if err := r.sleep(wait); err != nil {
		return err
	}
	if f.urgency != item.Demand && r.left(f.key) <= 1 {
		return ErrUnwanted
	}
	return r.awaitLastFetch(r.ctx, f)
}

// awaitLastFetch puts off an item's last fetch after the planner's failures, or after this root's until another node
// has had the chance to take it. For a new attempt it comes before f's turn at storage, which others can use meanwhile.
func (r *Root) awaitLastFetch(ctx context.Context, f *fetch) error {
	now := r.Scheduler.Now()
	if age, failed := r.failures.age(f.key, now); failed && f.failedSince.IsZero() {
		f.failedSince = now.Add(-min(age, r.lastFetchWait())) // a hedge needs time, however old the failure
	}
	var due time.Time
	switch {
	case !f.failedSince.IsZero() && r.Spec.ManyMachines():
		due = f.failedSince.Add(r.Spec.Patience()/5 + r.lastFetchWait())
		defer r.failures.beginPutOff(f)()
	case !f.isStat() && f.seen == 0 && r.Storage.Spent(f.key) > 1:
		due = r.Spec.Instant.Add(r.lastFetchWait())
	default:
		return nil
	}
	if wait := due.Sub(now); wait > 0 && r.left(f.key) == 1 {
		return r.sleepWithin(ctx, min(wait, r.lastFetchWait()))
	}
	return nil
}

// lastFetchWait returns how long after a failure an item's last fetch is taken.
func (r *Root) lastFetchWait() time.Duration {
	if r.isPreloading() { // no rank's deadline runs
		return 2 * r.Spec.Patience()
	}
	return r.Spec.Patience() * 3 / 5
}

// requestGrant asks the ledger for the fetch that follows those that f has seen.
func (r *Root) requestGrant(f *fetch) error {
	if isRange(f.key) { // so that no overlapping grant comes between the check and this one
		unlock, err := r.lock(r.ctx, f.key.Chunk())
		if err != nil {
			return err
		}
		defer unlock()
	}
	if (r.overlapping(f.key) > 0 || r.Storage.Spent(f.key) > 0) && r.left(f.key) <= 0 {
		return ledger.ErrSpent
	}
	if f.key.Kind == item.KindPiece && !r.hasPieces(f.key) { // the grant commits the note too
		if err := r.Ledger.Put(r.id(piecesOf(f.key)), nil); err != nil {
			return err
		}
	}
	return r.Ledger.Grant(r.ctx, r.id(f.key), f.seen)
}

// left returns how many more times all bytes of key may be fetched. The ledger counts
// items, but the same bytes may have been read as a chunk, as a piece, and by the planner.
func (r *Root) left(key item.Key) int {
	left := r.Spec.MaxFetches - r.Ledger.Fetches(r.id(key)) - r.overlapping(key)
	if r.Spec.MaxFetches > 1 {
		left -= r.Storage.Spent(key)
	}
	return left
}

// overlapping returns the most times that any byte of key has been fetched as another item.
func (r *Root) overlapping(key item.Key) (fetches int) {
	for _, around := range key.Around() {
		fetches += r.Ledger.Fetches(r.id(around))
	}
	return fetches + r.below(key)
}

// piecesOf is the note that a piece of a range's chunk has been granted. It spares other chunks the count of theirs.
func piecesOf(key item.Key) item.Key {
	n := note("pieces " + key.Path)
	n.Index = key.Chunk().Index
	return n
}

func (r *Root) hasPieces(key item.Key) bool {
	_, ok := r.Ledger.Get(r.id(piecesOf(key)))
	return ok
}

// below returns the most times that any byte of key has been fetched in smaller pieces.
func (r *Root) below(key item.Key) int {
	if !isRange(key) || !r.hasPieces(key) {
		return 0
	}
	var most func(item.Key) int
	most = func(key item.Key) (fetches int) {
		for _, half := range key.Halves() {
			fetches = max(fetches, r.Ledger.Fetches(r.id(half))+most(half))
		}
		return fetches
	}
	return most(key)
}

func (r *Root) budget(key item.Key) Budget {
	spent := r.Ledger.Fetches(r.id(key))
	if spent == 0 { // it was made from another item, whose copies are the ones to keep
		return Budget{Left: r.Spec.MaxFetches}
	}
	b := Budget{Spent: spent, Left: r.left(key), Early: r.input.Load().isHeadStart(key), Walked: r.isWalked(key)}
	if r.Spec.Readers > 1 {
		b.JobFetched = r.fetchedBytes.Load()
	}
	return b
}

// isWalked reports whether a walk has key under way.
func (r *Root) isWalked(key item.Key) bool {
	return r.input.Load().fetches(key) || r.loading.Load().fetches(key)
}
