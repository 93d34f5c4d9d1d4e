package root

import (
	"fmt"
	"log/slog"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

const (
	// usualOps is how many operations a second storage is taken to give a job, unless --storage-ops allows fewer.
	usualOps = 2000
	// Input that takes storage longInput is worth a tally, which speaks at most once in tallyEvery.
	longInput, tallyEvery = time.Minute, 30 * time.Second
)

// A tally tells the user how much of a long input has come from storage, whether or not ranks are held for it.
type tally struct {
	tops  []string
	whole extent
	began time.Time

	mu         sync.Mutex // guards the fields below
	done       extent
	quietUntil time.Time
}

// beginTally is given the input's paths and extent. If it is long for being many files, the user is told so at once.
func (r *Root) beginTally(tops []string, input extent) {
	perSecond := usualOps
	if r.Spec.StorageOps > 0 {
		perSecond = min(perSecond, r.Spec.StorageOps)
	}
	ops := input.files*entryOps + input.bytes/item.ChunkSize*chunkOps
	takes := time.Duration(min(ops/int64(perSecond), 1e9)) * time.Second
	if takes <= longInput {
		return
	}
	now := r.Scheduler.Now()
	isFirst := r.tally.CompareAndSwap(nil, &tally{tops: tops, whole: input, began: now, quietUntil: now.Add(tallyEvery)})
	if isFirst && input.hasSmallFiles() {
		slog.Warn(fmt.Sprintf("the input is about %v, so its first pass takes %s or more at %d storage operations a second. %s", input, rounded(takes), perSecond, snapshotAdvice))
	}
}

// add notes a fetch of so many bytes. It speaks ever more seldom. t may be nil.
func (t *tally) add(f *fetch, size int, now time.Time) {
	if t == nil || f.seen > 0 || f.isOfDir() || !hasContent(f.key) || !job.WithinAny(f.key.Path, t.tops) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.done.bytes += int64(size)
	if f.key.Kind == item.KindEntry {
		t.done.files++
	}
	if now.After(t.quietUntil) {
		spent := now.Sub(t.began)
		t.quietUntil = now.Add(max(spent/2, tallyEvery))
		slog.Warn(fmt.Sprintf("after %s, storage has given %v of the input, which is about %v", rounded(spent), t.done, t.whole))
	}
}
