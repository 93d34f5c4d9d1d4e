package root

import (
	"time"

	"kestrel.example/treecache/internal/item"
)

// Storage may answer a stat at once, and still be slow to read. So before a job of middle size is let start with no
// hold, the root times a few chunks of its input. That can only add a hold, and on usual storage it takes two chunks.

const (
	// Storage that cannot give readsPerSecond chunks is too slow to be allowed for. That leaves up to 32 ranks untried.
	readsPerSecond = 10.24
	// A round that is too slow counts only if it has lasted 1/slowShare of a request's patience. A shorter one may show only latency.
	slowShare = 16
)

// readsTooSlowly reports whether storage is seen to take longer over so many chunks than a read may wait.
func (r *Root) readsTooSlowly(reads int64) bool {
	patience := r.Spec.Patience()
	if r.Spec.Ranks == 0 || float64(reads) <= readsPerSecond*patience.Seconds() {
		return false
	}
	slow := new(event)
	_ = r.within(r.ctx, patience/2, func() error { // a file that hangs shows nothing, and ranks may never want it
		if r.timeRounds(r.sampledChunks(reads), patience/time.Duration(reads)) {
			slow.fire(nil)
		}
		return nil
	})
	return slow.hasHappened()
}

// timeRounds reads ever more of chunks at once, until each takes under limit. It reports whether that has
// not come about. It takes two long rounds to tell, since one may have met a pause.
func (r *Root) timeRounds(chunks []item.Key, limit time.Duration) (slow bool) {
	for n, long := 2, 0; n <= len(chunks) && !r.started(); {
		began := r.Scheduler.Now()
		err := r.forEachKey(chunks[:n], n, func(key item.Key) error { return r.Cache.Await(r.ctx, key, item.Idle) })
		took := r.Scheduler.Now().Sub(began)
		switch chunks = chunks[n:]; {
		case err != nil || took <= time.Duration(n)*limit:
			return false
		case took < r.Spec.Patience()/slowShare:
			n *= 2
		default:
			if long++; long == 2 {
				return true
			}
		}
	}
	return false
}

// sampledChunks returns up to most of the input's whole chunks that no root has fetched. It returns none if they might be evicted unread.
func (r *Root) sampledChunks(most int64) (chunks []item.Key) {
	input, met := r.sampleWithEntries(r.inputs())
	if !r.keeps(input) {
		return nil
	}
	for _, s := range met {
		for i := uint32(0); i+1 < s.Chunks() && int64(len(chunks)) < most; i++ {
			if key := item.ChunkOf(s.path, i); r.Ledger.Fetches(r.id(key)) == 0 {
				chunks = append(chunks, key)
			}
		}
	}
	return chunks
}
