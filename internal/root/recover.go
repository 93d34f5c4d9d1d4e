package root

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/dustin/go-humanize"

	"kestrel.example/treecache/internal/item"
)

// recover looks in the job for an item that has been fetched seen times. It
// cannot be interrupted, since a search cut short would pass for a lost item. It
// fails if the item should not be fetched again just now.
func (r *Root) recover(key item.Key, seen int) (found bool, err error) {
	left := r.left(key)
	switch {
	case seen == 0:
		return false, nil
	case left > 1:
		return r.cache.Recover(r.ctx, key), nil
	}
	// A paused or cut-off holder may well be back before a rank's time is up.
	for until := time.Now().Add(r.spec.Patience() * 4 / 5); ; time.Sleep(time.Second) {
		found, silent, canKeep := r.cache.Search(r.ctx, key)
		if found || silent == 0 || left > 0 && canKeep {
			return found, nil
		}
		if time.Now().After(until) {
			return false, fmt.Errorf("%v has been fetched from storage %d times, and no node within reach has it: %d of %d nodes are lost or cut off",
				key, seen, silent, len(r.spec.Nodes))
		}
	}
}

// noteRefetch counts a fetch that was not an item's first. If lack of room is the cause, it
// tells the user once, long before any read can fail for it.
func (r *Root) noteRefetch() {
	if r.refetches.Add(1); r.cache.Crowded() {
		r.warned.Do(func() {
			slog.Warn("storage is being read again, and a read will fail once its file has used up its fetches", "why", r.tooSmall())
		})
	}
}

func (r *Root) errSpent(key item.Key) error {
	why := "the nodes that had it were lost; raise --max-fetches"
	if r.cache.Crowded() {
		why = r.tooSmall()
	}
	return fmt.Errorf("%v has been fetched from storage %d times, the most that this job may, and no node has it any more: %s", key, r.spec.MaxFetches, why)
}

func (r *Root) tooSmall() string {
	return fmt.Sprintf("what the job reads does not fit its caches, which hold %s in all; raise --cache-size or --max-fetches, or read the input without the cache",
		humanize.IBytes(uint64(r.cache.Capacity())*uint64(len(r.spec.Nodes))))
}
