package root

import (
	"context"
	"slices"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/ledger"
)

// Ranks that come to the same bytes together may ask for them as a chunk, as a piece, and as a piece of
// that. Read side by side, those would spend all the fetches at once. So of two ranges that overlap
// one is read first, and the other then looks again for what it can be made from.

// rangeReads holds the ranges that have had their turn at storage and are not yet cached, by their chunk.
type rangeReads struct {
	mu      sync.Mutex // guards byChunk
	byChunk map[item.Key][]*rangeRead
}

type rangeRead struct {
	key   item.Key
	ended event
}

// overlapping returns those that share bytes with key, and are of another item.
func (rs *rangeReads) overlapping(key item.Key) []*rangeRead {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(rs.byChunk[key.Chunk()]), func(read *rangeRead) bool { return !read.overlaps(key) })
}

func (read *rangeRead) overlaps(key item.Key) bool {
	return slices.Contains(key.Around(), read.key) || slices.Contains(read.key.Around(), key)
}

// begin adds key until end is called, and reports whether none that overlaps it was there before.
func (rs *rangeReads) begin(key item.Key) (end func(), first bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	own, chunk := &rangeRead{key: key}, key.Chunk()
	first = !slices.ContainsFunc(rs.byChunk[chunk], func(read *rangeRead) bool { return read.overlaps(key) })
	rs.byChunk[chunk] = append(rs.byChunk[chunk], own)
	return func() {
		rs.mu.Lock()
		defer rs.mu.Unlock()
		if rs.byChunk[chunk] = slices.DeleteFunc(rs.byChunk[chunk], func(read *rangeRead) bool { return read == own }); len(rs.byChunk[chunk]) == 0 {
			delete(rs.byChunk, chunk)
		}
		own.ended.fire(nil)
	}, first
}

// overlapWait is how much of a rank's time it is worth to spare a fetch.
func (r *Root) overlapWait() time.Duration { return r.Spec.Patience() / 5 }

// awaitOverlaps comes before f's look at other items. A rank's fetch waits for those that are being read, but not for one that hangs.
func (r *Root) awaitOverlaps(ctx context.Context, f *fetch) error {
	if f.key.Kind != item.KindChunk && f.key.Kind != item.KindPiece {
		return nil
	}
	f.overlapped = r.overlapping(f.key) // first, so that it counts no read that is neither awaited nor over
	reads := r.rangeReads.overlapping(f.key)
	if len(reads) == 0 || f.urgency != item.Demand {
		return nil
	}
	f.passesOverlaps = r.within(ctx, r.overlapWait(), func() error {
		return r.forEach(len(reads), 1, func(i int) error { return r.await(r.ctx, &reads[i].ended) })
	}) != nil
	return context.Cause(ctx)
}

// beginRead comes when f has its turn. It fails if some of f's bytes have been fetched since that look, or are being. End must be called even so.
func (r *Root) beginRead(f *fetch) (end func(), _ error) {
	if !isRange(f.key) {
		return func() {}, nil
	}
	end, first := r.rangeReads.begin(f.key)
	switch {
	case f.passesOverlaps || first && r.overlapping(f.key) <= f.overlapped:
		return end, nil
	case f.urgency != item.Demand:
		return end, ErrUnwanted
	case f.turn.Admitted.Sub(f.turn.Joined) > r.overlapWait(): // its rank has no time to queue again
		return end, nil
	}
	return end, ledger.ErrConflict
}
