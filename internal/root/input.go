package root

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/root/ledger"
	"kestrel.example/treecache/internal/status"
)

// If every reader of a large job asks for a different part of the input at once,
// the last waits for all the others, and that can outlast a read's deadline. No
// order of service helps. So such a job's named input is fetched from the start, and
// ranks are held until what is left can come within the deadline.

const (
	// readersPerRank allows for threads and loader processes, and opsPerRead for
	// reads that share no stat.
	readersPerRank, opsPerRead = 8, 2
	// slowChunk is what a chunk is taken to cost until that has been measured.
	slowChunk = 5 * time.Millisecond
	// measureFor is the least time in which storage's rate is measured.
	measureFor = 250 * time.Millisecond
)

// fetchingInput tells later roots whether the named input is being fetched.
var fetchingInput = noteID("input")

// A crowd is the ranks of a job, as a load on storage. It does no I/O.
type crowd struct {
	ranks int
	// patience is the longest that the last of them should wait.
	patience time.Duration
}

// served reports whether storage gives ops in time, if each takes so long.
func (c crowd) served(ops int64, each time.Duration) bool {
	return time.Duration(ops)*each <= c.patience
}

// small reports whether all readers may ask at once.
func (c crowd) small(each time.Duration) bool {
	return c.served(int64(c.ranks)*readersPerRank*opsPerRead, each)
}

// judge decides about ranks whose input has been walked for some time.
func (c crowd) judge(p progress, elapsed time.Duration) (release, small bool) {
	if elapsed < measureFor || p.ops == 0 {
		return false, false
	}
	each := elapsed / time.Duration(p.ops)
	left, known := p.opsLeft()
	// Only content shows what storage's link can carry.
	small = p.done > 0 && c.small(each)
	return small || known && c.served(left, each), small
}

// holdForInput returns once ranks can no longer overload storage with named input.
func (r *Root) holdForInput() error {
	machines := len(slices.Compact(slices.Sorted(slices.Values(r.spec.Hosts()))))
	c := crowd{cmp.Or(r.spec.Ranks, max(len(r.spec.Nodes), machines*runtime.NumCPU())), r.spec.Patience() * 3 / 5}
	each := max(r.queue.perOperation(), slowChunk/opsPerRead)
	if r.spec.StorageOps > 0 {
		each = max(each, time.Second/time.Duration(r.spec.StorageOps))
	}
	// A root that takes over has timed too little to overrule the one before.
	if c.small(each) && !r.wantsInput() {
		return nil
	}
	if err := r.ledger.Put(fetchingInput, []byte{1}); err != nil {
		return err
	}
	var small atomic.Bool
	w, began := r.walkInput(&small), time.Now()
	err := r.watch(w, func(p progress) bool {
		release, isSmall := c.judge(p, time.Since(began))
		small.Store(isSmall)
		return release || p.found > r.keepable()
	})
	// Whatever else went wrong, the rank that needs it will hear of it.
	if errors.Is(err, ledger.ErrNotLeader) {
		return err
	}
	if small.Load() {
		r.load.Store(nil)
		return r.ledger.Put(fetchingInput, []byte{0})
	}
	return nil
}

func (r *Root) wantsInput() bool {
	value, _ := r.ledger.Get(fetchingInput)
	return slices.Equal(value, []byte{1})
}

// resumeInput carries on with the input that an earlier root was fetching.
func (r *Root) resumeInput() {
	if !r.wantsInput() {
		return
	}
	if r.walksInput() {
		r.load.Load().wake()
	} else {
		r.walkInput(new(atomic.Bool))
	}
}

func (r *Root) walksInput() bool {
	w := r.load.Load()
	return w != nil && w.urgency == item.Idle
}

// walkInput starts to fetch the job's named input, until that proves too large or stop is set.
func (r *Root) walkInput(stop *atomic.Bool) *walk {
	w := &walk{
		root: r, urgency: item.Idle, got: func(item.Key, int64, bool) {},
		may: func(p progress) (bool, bool) { return !stop.Load() && p.found <= r.keepable(), true },
	}
	for _, p := range r.inputs() {
		w.add(p)
	}
	if !w.progress().finished() {
		r.load.Store(w)
	}
	return w
}

// keepable returns how much of storage the job's caches can keep.
func (r *Root) keepable() int64 { return status.Keepable(r.cache.Capacity(), len(r.spec.Nodes)) }

// inputs returns the real paths of what the user named, but for software, of which
// all ranks read the same small part.
func (r *Root) inputs() (paths []string) {
	for _, name := range r.spec.Paths {
		p, err := r.realPath(name)
		if err != nil || r.spec.Saved(p) || slices.ContainsFunc(r.spec.Software, func(top string) bool { return job.Within(p, top) }) {
			continue
		}
		if d, err := r.directory(r.ctx, r.through(item.Ahead), p); err == nil && !d.has("conda-meta") && !d.has("pyvenv.cfg") {
			paths = append(paths, p)
		}
	}
	return paths
}

// warnOfLargeInput tells the user if the named input is plainly more than the caches keep.
// It goes by the names at the top of each path, and the smallest of three of them.
func (r *Root) warnOfLargeInput() {
	var total int64
	from := r.through(item.Idle)
	for _, p := range r.inputs() {
		d, err := r.directory(r.ctx, from, p)
		if err != nil {
			continue
		}
		files := slices.DeleteFunc(slices.Clone(d.names), func(n item.Name) bool { return n.Type == syscall.DT_DIR })
		if total += d.entry.Size; len(files) == 0 {
			continue
		}
		size := func(i int) int64 {
			entry, _ := from.Entry(r.ctx, path.Join(p, files[i*len(files)/4].Name)) // or else it counts for nothing
			return entry.Size
		}
		total += int64(len(files)) * min(size(1), size(2), size(3))
	}
	if total > r.keepable() {
		slog.Warn(fmt.Sprintf("the input named by --path is about %s, and this job's caches keep about %s. It can be read once, "+
			"but reads will fail when it has been fetched %d times; to go through it more often, raise --cache-size or --max-fetches",
			humanize.IBytes(uint64(total)), humanize.IBytes(uint64(r.keepable())), r.spec.MaxFetches))
	}
}
