package root

import (
	"context"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/root/queue"
	"kestrel.example/treecache/internal/storage"
)

// A driver gives the queue its lock and its timer.
type driver struct {
	mu sync.Mutex // guards the fields below, and each queue.Call
	*queue.Queue
	// timer is when the next one goes off, or zero.
	timer time.Time
}

// changeQueue calls change under the queue's lock, and then carries out what has become due.
func (r *Root) changeQueue(change func(now time.Time)) {
	q := &r.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	now := r.Scheduler.Now()
	change(now)
	ready := q.Advance(now)
	for _, together := range ready.Start {
		if len(together) == 1 {
			together[0].Owner.Start(nil)
			continue
		}
		for i, part := range storage.Merge(len(together)) {
			together[i].Owner.(*turn).probe = together[0].Owner.(*turn).probe
			together[i].Owner.Start(part)
		}
	}
	for _, c := range ready.Prepare {
		r.Scheduler.After(0, c.Owner.Prepare)
	}
	for _, round := range ready.Rounds {
		r.Scheduler.After(0, func() {
			verdict := r.Storage.Check(r.ctx, round.Round)
			for _, c := range round.Calls {
				c.Owner.Checked(verdict(c.Way))
			}
		})
	}
	for _, point := range ready.Probe {
		r.Scheduler.After(0, func() {
			err := r.Storage.Probe(r.ctx, point, item.Entry{})
			r.changeQueue(func(ended time.Time) { q.Probed(point, err == nil, now, ended) })
		})
	}
	if at := ready.WakeAt; !at.IsZero() && (!q.timer.After(now) || at.Before(q.timer)) {
		q.timer = at
		r.Scheduler.After(at.Sub(now), func() { r.changeQueue(func(time.Time) {}) })
	}
}

func (r *Root) queueFigures() queue.Figures {
	r.queue.mu.Lock()
	defer r.queue.mu.Unlock()
	return r.queue.Figures()
}

// A turn is a fetch's call in the queue. It is a queue.Owner and a storage.Turn.
type turn struct {
	queue.Call
	root  *Root
	fetch *fetch
	// started happens when it is admitted, and checked with the verdict of its round.
	started, checked event
	part             *storage.Part
	// probe starts to show that storage is up, unless another part of its merged read has.
	probe func() *event
}

// awaitTurn waits until f is admitted to storage. Unless that fails, its turn must leave.
func (r *Root) awaitTurn(ctx context.Context, f *fetch) error {
	t := &turn{root: r, fetch: f}
	t.probe = sync.OnceValue(func() *event {
		return r.spawn(func() error { return r.Storage.Probe(r.ctx, f.basePath, f.base) })
	})
	t.Call = queue.Call{Mount: r.Storage.MountOf(f.key.Path), Key: f.key, Urgency: r.priority(f), Check: f.check != nil, Owner: t}
	t.PassesInput = r.isBesideHold(f)
	t.Exclusive = f.isStat() && !r.isGuessedDir(f) && r.Storage.ValidatesInTurn(f.basePath)
	// A request that fails costs each of its chunks a fetch.
	if f.key.Kind == item.KindChunk && r.hasSpareFetch(f) && !f.delegable {
		t.PerRequest = r.Storage.ChunksPerRequest(f.key.Path)
	}
	f.turn = t
	r.changeQueue(func(now time.Time) {
		r.queue.Add(&t.Call, now)
		f.check.joined(&t.Call, now)
	})
	err := r.await(ctx, &t.started)
	if err != nil {
		t.leave()
	}
	return err
}

func (t *turn) Start(part *storage.Part) {
	t.part = part
	t.started.fire(nil)
}

func (t *turn) Prepare() {
	t.root.reserve(t.fetch)
	t.root.queue.mu.Lock()
	defer t.root.queue.mu.Unlock()
	t.Prepared()
}

func (t *turn) Checked(verdict error) { t.checked.fire(verdict) }

func (t *turn) Part() *storage.Part { return t.part }

func (t *turn) IsBusy() bool {
	t.root.queue.mu.Lock()
	defer t.root.queue.mu.Unlock()
	return t.Call.IsBusy()
}

func (t *turn) OthersFollow() bool {
	t.root.queue.mu.Lock()
	defer t.root.queue.mu.Unlock()
	return t.Call.OthersFollow()
}

func (t *turn) ReadEnded() { t.root.changeQueue(t.Answered) }

// leave ends t. It may be called again.
func (t *turn) leave() {
	t.root.changeQueue(func(now time.Time) {
		t.part.Withdraw()
		t.root.queue.Leave(&t.Call, now)
	})
}

// joinsRounds reports whether f's answer may wait for a round. It would be lost with the root meanwhile, so it must have a fetch to spare.
// A call about the memory's own files may outlive its fetch.
func (r *Root) joinsRounds(f *fetch) bool {
	return !isRange(f.key) && r.Storage.ChecksWays(f.key.Path) && (f.isStat() || r.hasSpareFetch(f)) && !r.Spec.Memory.Holds(f.key.Path)
}

// awaitRound is f's storage.Checker.
func (r *Root) awaitRound(ctx context.Context, f *fetch, way storage.Way, bytes int) error {
	t, gathered := f.turn, false
	r.changeQueue(func(now time.Time) { gathered = r.queue.Gather(&t.Call, way, bytes, now) })
	if !gathered {
		return storage.ErrUnchecked
	}
	verdict := t.seeThrough(ctx, &t.checked)
	t.leave()
	if verdict != nil && !item.IsRefusal(verdict) { // f has more to ask of storage
		t.started = event{}
		r.changeQueue(func(now time.Time) { r.queue.Add(&t.Call, now) })
		_ = t.seeThrough(ctx, &t.started) // fails only as the process ends
	}
	return verdict
}

// seeThrough waits for e on behalf of a fetch that has been granted. A rank that comes to want its item ends ctx.
func (t *turn) seeThrough(ctx context.Context, e *event) error {
	r := t.root
	if r.await(ctx, e) != nil && !e.hasHappened() {
		r.changeQueue(t.Hurry)
	}
	return r.await(r.ctx, e)
}
