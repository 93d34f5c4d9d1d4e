package root

import (
	"iter"
	"path"
	"slices"
	"syscall"
	"time"

	"kestrel.example/treecache/internal/item"
)

// Storage may answer its first stats at once, and still be slow to read. So before a job of middle size is let start with no
// hold, the root times a few reads of its input. That can only add a hold, and on usual storage it takes two reads.

const (
	// Storage that cannot serve fewestReads in a second is too slow to be allowed for. That leaves up to 32 ranks untried.
	fewestReads = 10.24
	// A round that is too slow counts only if it has lasted 1/slowShare of a request's patience. A shorter one may show only latency.
	slowShare = 16
)

// readsTooSlowly reports whether storage is seen to take longer over so many reads than one may wait.
func (r *Root) readsTooSlowly(reads int64) bool {
	patience := r.Spec.Patience()
	if r.Spec.Ranks == 0 || float64(reads) <= fewestReads*patience.Seconds() {
		return false
	}
	slow := new(event)
	_ = r.within(r.ctx, patience/2, func() error { // a file that hangs shows nothing, and ranks may never want it
		if r.timeRounds(r.itemsToTime, patience/time.Duration(reads)) {
			slow.fire(nil)
		}
		return nil
	})
	return slow.hasHappened()
}

// timeRounds reads ever more of keys at once, until each takes under limit. It reports whether that does
// not come about. It takes two long rounds to tell, since one may have met a pause.
func (r *Root) timeRounds(keys iter.Seq[item.Key], limit time.Duration) (slow bool) {
	var round []item.Key
	size, long := 2, 0
	for key := range keys {
		if r.Ledger.Fetches(r.id(key)) == 0 {
			round = append(round, key)
		}
		if len(round) < size {
			continue
		}
		began := r.Scheduler.Now()
		err := r.forEachKey(round, size, func(key item.Key) error { return r.Cache.Await(r.ctx, key, item.Idle) })
		took := r.Scheduler.Now().Sub(began)
		switch round = nil; {
		case err != nil || took <= time.Duration(size)*limit || r.started():
			return false
		case took < r.Spec.Patience()/slowShare:
			size *= 2
		default:
			if long++; long == 2 {
				return true
			}
		}
	}
	return false
}

// itemsToTime yields the whole chunks of the files that a sample of the input meets, or if
// those have none, the input's files. It yields nothing that might be evicted unread.
func (r *Root) itemsToTime(yield func(item.Key) bool) {
	tops := r.inputs()
	input, met := r.sampleWithEntries(tops)
	if !r.keeps(input) {
		return
	}
	if met = slices.DeleteFunc(met, func(s sampled) bool { return s.Chunks() < 2 }); len(met) == 0 {
		for _, top := range tops {
			if input.files == 0 || !r.yieldFiles(top, yield) {
				return
			}
		}
	}
	for _, s := range met {
		for i := range s.Chunks() - 1 {
			if !yield(item.ChunkOf(s.path, i)) {
				return
			}
		}
	}
}

// yieldFiles yields the entries of the files below dir, and reports whether more are wanted.
func (r *Root) yieldFiles(dir string, yield func(item.Key) bool) bool {
	d, err := r.items(item.Idle).directory(r.ctx, dir)
	if err != nil || r.started() {
		return false
	}
	for _, n := range d.names {
		p := path.Join(dir, n.Name)
		if n.Type == syscall.DT_REG && !yield(item.EntryOf(p)) || n.Type == syscall.DT_DIR && !r.Spec.Saved(p) && !r.yieldFiles(p, yield) {
			return false
		}
	}
	return true
}
