// Package root decides what is read from storage, and when. It runs in the cache
// process of whichever node leads the ledger.
//
// Promise 2 rests on one rule, in readGranted: content, names, a link's target
// or a miss is read only just after the ledger has granted that very fetch.
package root

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/root/ledger"
	"kestrel.example/treecache/internal/root/memory"
	"kestrel.example/treecache/internal/root/storage"
	"kestrel.example/treecache/internal/status"
)

// Cache is the node that a Root runs in.
type Cache interface {
	// Await returns once an item is cached. It shares the node's one effort to
	// get it, which comes back to Fetch.
	Await(context.Context, item.Key, item.Urgency) error
	// Capacity returns the size of the cache.
	Capacity() int64
	// Has reports whether an item is cached.
	Has(item.Key) bool
	// Read returns a cached item. It fails if it cannot tell just now whether there is one.
	Read(item.Key) (_ item.Answer, ok bool, _ error)
	// Add caches an item, answers those who wait for it, and has it kept.
	Add(item.Key, item.Answer) error
	// Recover caches an item from its keepers, and reports whether it could.
	Recover(context.Context, item.Key) bool
	// Keep sees that a keeper has an item, if a copy is at hand, and reports whether one has.
	Keep(context.Context, item.Key) bool
	// Search is Recover from any node. It also counts those that did not answer, and
	// says whether the others could keep one more irreplaceable item.
	Search(context.Context, item.Key) (found bool, silent int, canKeep bool)
	// Crowded reports whether last copies have had to give way for lack of room.
	Crowded() bool
}

// A Root is safe for concurrent use.
type Root struct {
	ctx     context.Context
	spec    *job.Spec
	ledger  *ledger.Ledger
	cache   Cache
	storage *memory.Reader
	queue   *queue
	dirs    *lru.Cache[string, *directory]
	record  record
	sweep   sweep
	loading once
	// listers has a lock for each directory that is being listed.
	listers locks
	// assembling holds the chunks that are being made from their pieces.
	assembling sync.Map
	// overlap makes one step of checking and granting a fetch of a chunk or its pieces.
	overlap [256]sync.RWMutex
	// finishing bounds the fetches that have left the queue and are not yet cached.
	finishing *semaphore.Weighted
	// sealing has a token for each chunk that is being given to the cache.
	sealing chan struct{}

	fetches, refetches atomic.Int64
	// answeredAt is when storage last completed a fetch.
	answeredAt atomic.Pointer[time.Time]
	// warned is done once the user has been told that the job does not fit.
	warned sync.Once
	// load is the walk of the preloads or the named input, once there is one.
	load atomic.Pointer[walk]
	// leading is set while lead runs.
	leading atomic.Bool
}

// New returns a Root that works while l leads, until ctx ends.
func New(ctx context.Context, spec *job.Spec, l *ledger.Ledger, cache Cache) *Root {
	const knownDirs, sealedAtOnce = 8192, 4
	dirs, _ := lru.New[string, *directory](knownDirs) // fails only for a size below 1
	queue := newQueue(spec.StorageCalls)
	r := &Root{
		ctx: ctx, spec: spec, ledger: l, cache: cache, dirs: dirs, queue: queue,
		finishing: semaphore.NewWeighted(int64(spec.StorageCalls)),
		sealing:   make(chan struct{}, sealedAtOnce),
		storage: memory.NewReader(storage.NewReader(storage.Config{
			Instant: spec.Instant, Pinned: spec.Pinned, Skew: spec.Skew, Deadline: spec.Deadline, OpsPerSecond: spec.StorageOps,
			ManyMachines: spec.ManyMachines(), Timed: queue.timedStat,
		}), spec.Memory),
	}
	r.record.ctx, r.record.ledger = ctx, l
	r.sweep.init(r)
	r.answeredAt.Store(new(time.Time))
	context.AfterFunc(ctx, func() { _ = r.storage.Close() })
	return r
}

// Fetch brings an item into the cache. If ctx ends while it waits its turn it
// returns at once, but a fetch that has been granted is always seen through.
func (r *Root) Fetch(ctx context.Context, key item.Key, urgency item.Urgency) error {
	switch key.Kind {
	case item.KindStart:
		return r.start(ctx)
	case item.KindSweep:
		return r.sweep.below(ctx, key)
	default:
	}
	return r.obtain(ctx, &fetch{key: key, urgency: urgency, source: r.through(urgency)})
}

// through returns the items of the snapshot, got through the cache.
func (r *Root) through(urgency item.Urgency) source {
	return func(ctx context.Context, key item.Key) (item.Answer, error) {
		for {
			if err := r.cache.Await(ctx, key, urgency); err != nil {
				return item.Answer{}, err
			}
			if answer, ok, err := r.cache.Read(key); ok || err != nil {
				return answer, err
			}
		}
	}
}

// A directory is what the root knows of one, which fetches of its children need.
type directory struct {
	entry item.Entry
	// listed says that names is the directory's whole content in the snapshot.
	listed bool
	names  item.Listing
}

func (d *directory) has(name string) bool {
	_, ok := d.names.Index(name)
	return ok
}

func (r *Root) directory(ctx context.Context, from source, dir string) (*directory, error) {
	if d, ok := r.dirs.Get(dir); ok {
		return d, nil
	}
	entry, err := from.Entry(ctx, dir)
	if err != nil {
		return nil, err
	}
	d := &directory{entry: entry}
	if entry.IsDir() && !entry.ByName {
		d.names, err = from.Listing(ctx, dir)
		if d.listed = err == nil; err != nil && !item.IsRefusal(err) {
			return nil, err
		}
	}
	r.dirs.Add(dir, d)
	return d, nil
}

// Status returns the root's counters.
func (r *Root) Status() status.Storage {
	s := status.Storage{Fetches: r.fetches.Load(), Refetches: r.refetches.Load(), Queued: r.queue.length()}
	if w := r.load.Load(); w != nil {
		p := w.progress()
		s.PreloadFound, s.PreloadDone = p.bytes(), p.done
	}
	s.Prefetched, s.Unused = r.sweep.account()
	s.Calls, s.Bytes = r.storage.Counts()
	s.Remembered = r.storage.Served()
	return s
}

// Order returns an order file of the items that the job has fetched, under any root.
func (r *Root) Order() []byte { return item.FormatOrder(r.record.keys()) }

// MountPoints returns where the shared storage that holds paths is mounted.
func (r *Root) MountPoints(paths []string) []string { return r.storage.MountPoints(paths) }

// CheckMount returns nil once the storage at point has answered. It hangs if the mount does.
func (r *Root) CheckMount(point string) error { return r.storage.CheckMount(point) }
