package deadline

import (
	"iter"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/sys/procfs"
)

const (
	// Slow is the least wait that can count for another thread's call.
	Slow = 250 * time.Millisecond
	// gap is how long a call may take from one request to the next, on a crowded machine.
	// After a failure, the ranks that were queued behind it each take their turn.
	gap, gapAfterFailure = 2 * time.Second, 4 * time.Second
	// maxLinks is the most symlinks that count as one path's. A thread that meets one
	// after another for longer is making many calls.
	maxLinks = 4
	// longestRead is the most bytes that count as one call's. To fail a longer read that is
	// making progress would give a short count, which many programs take for the file's end.
	longestRead = 8 << 20
	// usualRead is taken for a call's length where /proc hides it.
	usualRead = 1 << 20
	// maxHistory bounds the history's memory, whatever the deadline.
	maxHistory = 1 << 16
)

// An outcome is a question that has been answered.
type outcome struct {
	ask.Question
	ended           time.Time
	failed, symlink bool
	// blocking says that other lookups in its directory may have queued behind it, and queued whose they can be.
	// An outcome that has only kept a mkdir waiting has queued alone, and counts only for calls that are seen there.
	blocking bool
	queued   Walkers
	// riders are the calls that waited for a symlink with it, and may go on anywhere. They are noted only if that is worth a look.
	riders Walkers
	// call is what the caller was in. It is noted only for a slow step of a walk, and for a symlink that follows a long wait.
	call procfs.PathCall
	// final says that it has found a directory, and that all calls which waited for it end there. It is noted only after a long wait.
	final bool
	// told is the wait's. It is noted only for a brief read.
	told Extent
}

func (o outcome) isSlow() bool { return o.ended.Sub(o.Arrived) >= Slow }

// leadsTo reports whether o looked up n, or a directory above it.
func (o outcome) leadsTo(n ask.Inode) bool {
	for parent, name := n.Place(); parent != nil; parent, name = parent.Place() {
		if parent == o.Inode && name == o.Name {
			return true
		}
	}
	return false
}

// isAbove reports whether o was a lookup in n, or in a directory above it.
func (o outcome) isAbove(n ask.Inode) bool {
	for n != nil && n != o.Inode {
		n, _ = n.Place()
	}
	return n != nil
}

// A history holds the recent outcomes that can be part of a longer call.
type history struct {
	// patience is how long one request may wait.
	patience      time.Duration
	Callers       Callers
	latestWalkers look[Walkers]
	lockers       lockers
	// troubleEnded is when a request that was slow or failed last ended, and longWaitEnded one that
	// used up much of its call's time.
	troubleEnded, longWaitEnded atomic.Pointer[time.Time]

	mu sync.RWMutex // guards the rest
	// outcomes are the slow and the failed, in order of their end.
	outcomes []outcome
	// links are each thread's last few symlinks that were neither, in the same order.
	links map[procfs.Thread][]outcome
	// briefReads are likewise the reads for which each has just waited, as far as they can be one call's.
	briefReads map[procfs.Thread][]outcome
	// blocked is when a blocking outcome last ended in each directory.
	blocked map[ask.Inode]time.Time
	// swept is when those three last lost what had expired.
	swept time.Time
}

// latestFirst returns the outcomes so far that can be part of q's call. They never change, so
// the caller needs no lock.
func (h *history) latestFirst(q ask.Question) iter.Seq[outcome] {
	h.mu.RLock()
	defer h.mu.RUnlock()
	outcomes, own := h.outcomes, h.briefReads[q.Caller]
	if q.Walks() {
		own = h.links[q.Caller]
	}
	return func(yield func(outcome) bool) {
		for len(outcomes)+len(own) > 0 {
			next := &outcomes
			if len(outcomes) == 0 || len(own) > 0 && !own[len(own)-1].ended.Before(outcomes[len(outcomes)-1].ended) {
				next = &own
			}
			if !yield((*next)[len(*next)-1]) {
				return
			}
			*next = (*next)[:len(*next)-1]
		}
	}
}

// callPatience is how long a call's requests may wait together. The rest of the job's
// deadline is slack for a machine with far more ranks than cores.
func (h *history) callPatience() time.Duration { return h.patience * 26 / 25 }

// tick is how often a request that waits looks at the calls that depend on it.
func (h *history) tick() time.Duration { return h.patience / 25 }

// longWait is the least wait that leaves a call too little time for a hung mount process to be found by its silence.
func (h *history) longWait() time.Duration { return h.patience / 5 }

// span is the job's deadline, and so how long an outcome matters.
func (h *history) span() time.Duration { return h.patience * 6 / 5 }

// follows reports whether q arrived soon enough after a time to be part of the same call.
func follows(q ask.Question, ended *time.Time) bool {
	return ended != nil && q.Arrived.Sub(*ended) <= gapAfterFailure
}

// add notes that q has just been answered. If it is a lookup, it has found that entry.
func (h *history) add(q ask.Question, err error, found item.Entry) {
	failed := err != nil && !item.IsRefusal(err)
	leadsOn := (found.IsDir() || found.IsSymlink()) && follows(q, h.troubleEnded.Load())
	if !failed && !leadsOn && time.Since(q.Arrived) < Slow {
		return // as nearly all do
	}
	o := outcome{Question: q, ended: time.Now(), failed: failed, symlink: found.IsSymlink()}
	if o.blocking = q.Name != "" && o.isSlow() && (o.failed || q.Caller.Call().Creates()); o.blocking || h.keptLocker(o) {
		o.queued = h.walkers() // they sleep until q's answer is sent
	}
	if o.symlink && h.isWorthALook(o) {
		o.riders = h.walkers().through(q.Name)
	}
	o.ended = time.Now()            // on a crowded machine, a look can take longer than a gap
	if leadsOn && h.wasBlocked(q) { // its call goes on, with little time left
		o.Arrived = h.callBegan(q, 0)
	}
	if o.ended.Sub(o.Arrived) >= h.longWait() {
		h.longWaitEnded.Store(&o.ended)
	}
	if o.symlink && follows(q, h.longWaitEnded.Load()) || q.Walks() && o.isSlow() {
		o.call = h.Callers.CallOf(q.Caller)
	}
	if found.IsDir() && !o.blocking && endsAt(o.call.Path, q.Name) && o.ended.Sub(h.callBegan(q, 0)) >= h.patience/3 {
		o.final = h.walkers().endAt(q.Name)
	}
	if o.failed || o.isSlow() || o.symlink {
		h.keep(o)
	}
}

// keptLocker reports whether o has kept a mkdir waiting, and so the lookups behind that.
func (h *history) keptLocker(o outcome) bool {
	return !o.IsRead() && h.isWorthALook(o) && h.lockers.want(o.Inode, h.tick()/2)
}

// isWorthALook reports whether o took too long for the slack of a call that waited for it unseen.
func (h *history) isWorthALook(o outcome) bool { return o.ended.Sub(o.Arrived) >= 2*h.tick() }

// addBrief notes that the read q has waited, and has its bytes. If it was slow, add has it.
// If its call is not seen, it could as well be one of many with pauses between them.
func (h *history) addBrief(q ask.Question, told Extent) {
	if o := (outcome{Question: q, ended: time.Now(), told: told}); !o.isSlow() && told.Length > 0 {
		h.keep(o)
	}
}

// mayShareCall returns those of a thread's latest reads that can be of one call with q. A call
// does not ask twice for bytes that it has been given, and only its last longestRead bytes count.
func mayShareCall(reads []outcome, q outcome) []outcome {
	for i := len(reads) - 1; i >= 0; i-- {
		if o := &reads[i]; o.Inode != q.Inode || o.told != q.told || o.Off < q.End && q.Off < o.End || max(o.Off, q.Off)-min(o.Off, q.Off) > longestRead {
			return reads[i+1:]
		}
	}
	return reads
}

func (h *history) walkers() Walkers { return h.latestWalkers.within(h.tick()/2, h.Callers.Walkers) }

func (h *history) keep(o outcome) {
	h.mu.Lock()
	defer h.mu.Unlock()
	expired := func(ended time.Time) bool { return o.ended.Sub(ended) > h.span() }
	if h.links == nil {
		h.links, h.briefReads, h.blocked = map[procfs.Thread][]outcome{}, map[procfs.Thread][]outcome{}, map[ask.Inode]time.Time{}
	}
	if expired(h.swept) {
		h.swept = o.ended
		idle := func(_ procfs.Thread, own []outcome) bool { return expired(own[len(own)-1].ended) }
		maps.DeleteFunc(h.links, idle)
		maps.DeleteFunc(h.briefReads, idle)
		maps.DeleteFunc(h.blocked, func(_ ask.Inode, ended time.Time) bool { return expired(ended) })
	}
	if !o.failed && !o.isSlow() && o.IsRead() {
		h.briefReads[o.Caller] = append(mayShareCall(h.briefReads[o.Caller], o), o)
		return
	}
	if !o.failed && !o.isSlow() {
		earlier := h.links[o.Caller]
		h.links[o.Caller] = append(earlier[max(len(earlier)+1-maxLinks, 0):], o)
		return
	}
	for len(h.outcomes) >= maxHistory || len(h.outcomes) > 0 && expired(h.outcomes[0].ended) {
		h.outcomes = h.outcomes[1:]
	}
	h.outcomes = append(h.outcomes, o)
	h.troubleEnded.Store(&o.ended)
	if o.blocking {
		h.blocked[o.Inode] = o.ended
	}
}

// wasBlocked reports whether q may have queued behind a lookup that has just ended.
func (h *history) wasBlocked(q ask.Question) bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	ended, ok := h.blocked[q.Inode]
	return ok && follows(q, &ended)
}

// callBegan returns the earliest that q's call can have begun to wait. If the call is a
// read, it began at the offset from.
func (h *history) callBegan(q ask.Question, from uint64) time.Time {
	began, reached, links := q.Arrived, q.Inode, 0
	call := sync.OnceValue(func() procfs.PathCall { return h.Callers.CallOf(q.Caller) })
	showsCalls := func(o outcome) bool { return o.Caller == q.Caller && o.call.Path != "" && call().Path != "" }
	own := sync.OnceValue(func() Walk { return h.Callers.WalkOf(q.Caller) })
	for o := range h.latestFirst(q) {
		if began.Sub(o.ended) > gapAfterFailure {
			break
		}
		switch {
		case began.Sub(o.ended) > gap && !o.failed:
			continue
		case o.Inode == q.Inode && o.Name == q.Name && (o.Off == q.Off || o.Off < q.End && from < o.End && q.IsRead()):
			// The same question, or an earlier part of the same read. A rank that retries
			// without a pause is given no new wait, and has the item once it has arrived.
		case !q.Walks() || !o.Walks() && o.queued == nil || q.Arrived.Sub(o.Arrived) > h.span():
			continue
		case showsCalls(o) && o.call == call():
			reached = o.Inode
		case o.final && o.leadsTo(reached):
			return began
		case o.symlink && links < maxLinks && o.Caller == q.Caller && !showsCalls(o): // it can lead anywhere
			reached, links = o.Inode, links+1
		case o.leadsTo(reached):
		case o.blocking && o.isAbove(reached) && o.queued.include(q.Caller, own()):
		case o.blocking && o.Inode == reached && (own().isHidden() || o.queued.mayAwait(own(), h.walkers)):
		case o.queued != nil && o.isAbove(reached) && o.queued.show(q.Caller, own()):
			o.Arrived = h.afterLastCall(q, call(), o.Arrived)
		case len(o.riders) > 0 && o.riders.show(q.Caller, own()):
			reached, o.Arrived = o.Inode, h.afterLastCall(q, call(), o.Arrived)
		default:
			continue
		}
		if o.Arrived.Before(began) {
			began = o.Arrived
		}
	}
	return began
}

// afterLastCall returns t, or the later time at which q's thread was still in another call than the given one.
func (h *history) afterLastCall(q ask.Question, call procfs.PathCall, t time.Time) time.Time {
	for o := range h.latestFirst(q) {
		if o.ended.Before(t) {
			break
		}
		if o.Caller == q.Caller && (!o.Walks() || o.call.Path != "" && o.call != call) {
			return o.ended
		}
	}
	return t
}
