package root

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/ledger"
)

// searchEvery is the pause between searches for an item whose holder may be back soon.
const searchEvery = time.Second

// fromPeers looks in the job for an item that has been fetched before. It cannot be
// interrupted, since a search cut short would pass for a lost item. It fails if the
// item should not be fetched again just now.
func (r *Root) fromPeers(f *fetch) (found bool, err error) {
	if f.seen == 0 || f.seen == 1 && f.readerIsLate {
		return false, nil
	}
	if refusal, changed := r.change(f.key); changed {
		return r.seekUnchanged(f.key, f.urgency, refusal)
	}
	budget := r.budget(f.key)
	if budget.Left > 1 || r.unwanted(f) { // little is at stake, so only its replicas are asked
		return r.Peers.Recover(r.ctx, f.key, budget), nil
	}
	// A paused or cut-off holder may well be back before a rank's time is up.
	until := r.Scheduler.Now().Add(r.Spec.Patience() * 4 / 5)
	for {
		began := r.Scheduler.Now()
		found, silent, canKeep := r.Peers.Search(r.ctx, f.key, budget)
		if found {
			return true, nil
		}
		if !r.Ledger.Leading() { // or the next root would wait for this fetch, as for a late read
			return false, ledger.ErrNotLeader
		}
		// After so long, ranks had better have an item's last fetch than wait. A large job nearly always has a node down.
		if lasts := r.silenceSoFar(silent, began) > r.Spec.Patience()*2/5; silent == 0 || budget.Left > 0 && (canKeep || lasts) {
			return false, nil
		}
		why := r.describeSilence(silent)
		// A saved snapshot's reader may have the file from storage instead, so whether to wait is left to it.
		if budget.Left <= 0 && isRange(f.key) && slices.Contains(r.Spec.Snapshots, f.key.Path) && r.Peers.Crowded() {
			return false, fmt.Errorf("%v has been fetched from storage %d times, and %w: %s", f.key, f.seen, item.ErrOutOfReach, why)
		}
		if r.Scheduler.Now().After(until) {
			return false, fmt.Errorf("%v has been fetched from storage %d times, and no node within reach has it: %s", f.key, f.seen, why)
		}
		if err := r.sleep(searchEvery); err != nil {
			return false, err
		}
	}
}

// A silence is an unbroken run of searches that have found nodes silent.
type silence struct{ since, until time.Time }

func (r *Root) describeSilence(silent int) string {
	return fmt.Sprintf("%d of %d nodes are lost or cut off", silent, len(r.Spec.Nodes))
}

// silenceSoFar is told how many nodes a search has found silent, and when it began. It returns how long that has gone on.
func (r *Root) silenceSoFar(silent int, began time.Time) time.Duration {
	if silent == 0 {
		r.silence.Store(nil)
		return 0
	}
	now := r.Scheduler.Now()
	run := silence{now, now}
	// While nobody searched, one partition may have healed and another begun.
	if before := r.silence.Load(); before != nil && began.Sub(before.until) < 2*searchEvery {
		run.since = before.since
	}
	r.silence.Store(&run)
	return now.Sub(run.since)
}

// noteRefetch counts a fetch that was not an item's first. If lack of room is the cause, it
// tells the user once, long before any read can fail for it.
func (r *Root) noteRefetch() {
	r.refetches.Add(1)
	if r.Peers.Crowded() {
		r.warned.Do(func() {
			slog.Warn("storage is being read again, and a read will fail once its file has used up its fetches", "why", r.tooSmall())
		})
	}
}

// isOvershoot reports whether f is for a chunk that was evicted for lack of room, and that no rank is likely to
// want. Reading ahead runs past the end of a shard, into what another rank has long since read. A rank
// that does read a file again has just had an earlier chunk fetched again.
func (r *Root) isOvershoot(f *fetch) bool {
	if f.key.Kind != item.KindChunk || !r.Peers.Crowded() || !r.started() {
		return false
	}
	for back := range min(f.key.Index, widestWindow) {
		if r.Ledger.Fetches(r.id(item.ChunkOf(f.key.Path, f.key.Index-back-1))) > f.seen {
			return false
		}
	}
	return true
}

// errSpent says why an item that no node has may not be fetched again.
func (r *Root) errSpent(key item.Key) error {
	why := "storage failed to deliver it, or the nodes that had it were lost; raise --max-fetches"
	if r.Peers.Crowded() {
		why = r.tooSmall()
	}
	return fmt.Errorf("%v has been fetched from storage %d times, the most that this job may, and %w: %s", key, r.Spec.MaxFetches, item.ErrSpent, why)
}

func (r *Root) tooSmall() string {
	return fmt.Sprintf("what the job reads does not fit its caches, which hold %s in all; raise --cache-size or --max-fetches "+
		"(or --cache-memory, for very many small files), or read the input without the cache",
		humanize.IBytes(uint64(r.allCaches())))
}
