package root

import (
	"cmp"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/item"
)

// If every reader of a large job asks for a different part of the input at once,
// the last waits for all the others, and that can outlast a read's deadline. No
// order of service helps. So such a job's named input is fetched from the start, and
// ranks are held until what is left can come within the deadline. It has to come
// from storage and then over the root's link, and either may be the slower.

const (
	// readersPerRank allows for threads and loader processes, and opsPerRead for
	// reads that share no stat.
	readersPerRank, opsPerRead = 8, 2
	// resends is the margin for the time after the release. Storage may slow down, and late requests
	// are hedged, so that the root sends some chunks twice.
	resends = 2
	// slowChunk is what a chunk is taken to cost until that has been measured.
	slowChunk = 5 * time.Millisecond
	// measureFor is the least time in which rates are measured.
	measureFor = 250 * time.Millisecond
)

// largeJob tells later roots whether the job is one that must be held.
var largeJob = note("input")

// A rate is what the root has been seen to get done in some time.
type rate struct {
	// ops are those that storage has served, and bytes those that replicas have confirmed.
	// What the root has only cached says nothing of the links.
	ops, bytes int64
	in         time.Duration
}

// gives reports whether so many operations and bytes take no longer than limit.
func (r rate) gives(ops, bytes int64, limit time.Duration) bool {
	times := limit.Seconds() / r.in.Seconds()
	return float64(ops) <= times*float64(r.ops) && float64(bytes) <= times*float64(r.bytes)
}

// readers is all that a job's ranks can have waiting at once.
type readers struct {
	count int64
	// patience is the longest that the last of them should wait.
	patience time.Duration
	// links is how many nodes read chunks from storage.
	links int64
}

// few reports whether all of them may ask at once, each for so many bytes.
func (rs readers) few(r rate, each int64) bool {
	return r.gives(rs.count*opsPerRead, rs.count*each, rs.patience)
}

// judge says whether ranks may start, when the walk of their input has come to p and
// replicas have yet to confirm unkept bytes. With few, they need no more of the walk.
func (rs readers) judge(p progress, unkept int64, r rate) (release, few bool) {
	if r.in < measureFor {
		return false, false
	}
	each := int64(item.ChunkSize)
	if p.sampled() {
		each = min(p.found/p.files, each)
	}
	if each == item.ChunkSize { // the rate is that of all those links, but pieces cross only the root's
		each *= max(rs.links, 1)
	}
	few = p.done > 0 && rs.few(r, each)
	if few && p.dirsLeft > 0 { // a read may have directories to wait for too, which a burst of files does not show
		files := p.files + p.filesLeft
		few = r.gives(rs.count*entryOps*(files+p.dirs)/files, 0, rs.patience)
	}
	ops, known := p.opsLeft()
	return few || known && r.gives(ops, resends*(p.bytes()-p.done+unkept), rs.patience), few
}

// allReaders returns the job's readers, and a wary guess of storage's rate.
func (r *Root) allReaders() (readers, rate) {
	machines := len(slices.Compact(slices.Sorted(slices.Values(r.Spec.Hosts()))))
	ranks := cmp.Or(r.Spec.Ranks, max(len(r.Spec.Nodes), machines*runtime.NumCPU()))
	all := readers{int64(ranks) * readersPerRank, r.Spec.Patience() * 3 / 5, int64(min(r.Spec.Readers, machines))}
	guess := rate{ops: 1, in: max(r.queueFigures().PerOperation, slowChunk/opsPerRead)}
	if r.Spec.StorageOps > 0 {
		guess.in = max(guess.in, time.Second/time.Duration(r.Spec.StorageOps))
	}
	return all, guess
}

// holdForInput returns once ranks can no longer overload storage with named input.
func (r *Root) holdForInput() error {
	all, guess := r.allReaders()
	// A root that takes over has timed too little to overrule the one before.
	if all.few(guess, 0) && !r.isLarge() {
		return nil
	}
	if err := r.Ledger.Put(r.id(largeJob), []byte{1}); err != nil {
		return err
	}
	var release, few, listing bool
	preloaded := r.Status().PreloadFound
	w := r.walkInput()
	news := forecast{root: r, readers: all, sampled: r.sample(w.tops)}
	var before rate
	var began time.Time
	err := w.holdRanks(func(p progress) bool {
		queue, now := r.queueFigures(), r.Scheduler.Now()
		// While directories are listed, nothing shows how fast files come.
		if began.IsZero() || p.files == 0 || listing && p.dirsLeft == 0 && now.Sub(began) > measureFor {
			before, began = rate{ops: p.ops, bytes: queue.Kept}, now
		}
		listing = p.dirsLeft > 0
		seen := rate{p.ops - before.ops, queue.Kept - before.bytes, now.Sub(began)}
		release, few = all.judge(p, queue.Unkept, seen)
		if release = release || !r.keeps(extent{p.files, p.found}); !release {
			r.openEarly(p, preloaded+p.bytes())
			news.update(p, seen, now)
		}
		return release
	})
	if err != nil {
		return err
	}
	if !few {
		return r.replaceLost(w)
	}
	r.loading.Store(nil)
	return r.Ledger.Put(r.id(largeJob), []byte{0})
}

// replaceLost fetches again what w has brought and the job has since lost, as with a rack. A large
// loss shows in a sample. What has given way for lack of room would only do so again.
func (r *Root) replaceLost(w *walk) error {
	const sampleSize = 64
	keys, p := w.takeBrought(), w.progress()
	if !r.keeps(extent{p.files, p.found}) {
		return nil
	}
	var lost atomic.Bool
	replace := func(key item.Key) error {
		if !r.Peers.Crowded() {
			brought, _ := r.ensure(r.ctx, key, item.Idle) // or else it is left to the rank that wants it
			lost.CompareAndSwap(false, brought)
		}
		return nil
	}
	sample := make([]item.Key, min(len(keys), sampleSize))
	for i := range sample {
		sample[i] = keys[i*len(keys)/len(sample)]
	}
	// What the root still has is not lost, and may be on its way to a replica.
	err := r.forEachKey(slices.DeleteFunc(sample, r.Cache.Has), r.Spec.StorageCalls, replace)
	if err != nil || !lost.Load() {
		return err
	}
	return r.forEachKey(keys, r.Spec.StorageCalls, replace)
}

// isLarge reports whether a root has found that the job must be held.
func (r *Root) isLarge() bool {
	value, _ := r.Ledger.Get(r.id(largeJob))
	return slices.Equal(value, []byte{1})
}
