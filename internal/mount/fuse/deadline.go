package fuse

import (
	"context"
	"iter"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// The deadline is promised for a system call, but the mount sees only requests. One call
// makes several: a lookup for each name in a path, a read for each 128 KiB, and a retry of
// a read that failed. It can also wait in the kernel, unseen, for another thread's request.
// So the mount keeps a history of slow requests, and a request that has to wait counts its
// time from the start of the unbroken run of them that its call may have sat through. A read can
// be many requests that each wait briefly, so those of a call that is seen count however short they were.

const (
	// slow is the least wait that can count for another thread's call.
	slow = 250 * time.Millisecond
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

// A question is what a request asks of an inode: a name, a range of bytes, the names
// from a place in its listing, or with none of these, its attributes.
type question struct {
	caller   caller
	inode    *inode
	name     string
	off, end uint64
	// byExec says that execve is reading the program.
	byWarmer, byExec bool
	// direct says that a read goes around the page cache.
	direct  bool
	arrived time.Time
}

type extent struct{ start, length uint64 }

func (q question) isRead() bool { return q.end > q.off }

// walks reports whether q's call follows a path.
func (q question) walks() bool { return q.name != "" || q.byExec }

// An outcome is a question that has been answered.
type outcome struct {
	question
	ended           time.Time
	failed, symlink bool
	// blocking says that other lookups in its directory may have queued behind it, and queued whose they can be.
	// An outcome that has only kept a mkdir waiting has queued alone, and counts only for calls that are seen there.
	blocking bool
	queued   walkers
	// riders are the calls that waited for a symlink with it, and may go on anywhere. They are noted only if that is worth a look.
	riders walkers
	// call is what the caller was in. It is noted only for a slow step of a walk, and for a symlink that follows a long wait.
	call pathCall
	// final says that it has found a directory, and that all calls which waited for it end there. It is noted only after a long wait.
	final bool
	// told is the wait's. It is noted only for a brief read.
	told extent
}

func (o outcome) isSlow() bool { return o.ended.Sub(o.arrived) >= slow }

// leadsTo reports whether o looked up n, or a directory above it.
func (o outcome) leadsTo(n *inode) bool {
	for ; n.parent != nil; n = n.parent {
		if n.parent == o.inode && n.name == o.name {
			return true
		}
	}
	return false
}

// isAbove reports whether o was a lookup in n, or in a directory above it.
func (o outcome) isAbove(n *inode) bool {
	for n != nil && n != o.inode {
		n = n.parent
	}
	return n != nil
}

// A history holds the recent outcomes that can be part of a longer call.
type history struct {
	// patience is how long one request may wait.
	patience time.Duration
	// callOf is caller.pathCall, but in tests.
	callOf  func(caller) pathCall
	queue   *queue
	lockers lockers
	// troubleEnded is when a request that was slow or failed last ended, and longWaitEnded one that
	// used up much of its call's time.
	troubleEnded, longWaitEnded atomic.Pointer[time.Time]

	mu sync.RWMutex // guards the rest
	// outcomes are the slow and the failed, in order of their end.
	outcomes []outcome
	// links are each thread's last few symlinks that were neither, in the same order.
	links map[caller][]outcome
	// briefReads are likewise the reads for which each has just waited, as far as they can be one call's.
	briefReads map[caller][]outcome
	// blocked is when a blocking outcome last ended in each directory.
	blocked map[*inode]time.Time
	// swept is when those three last lost what had expired.
	swept time.Time
}

// latestFirst returns the outcomes so far that can be part of q's call. They never change, so
// the caller needs no lock.
func (h *history) latestFirst(q question) iter.Seq[outcome] {
	h.mu.RLock()
	defer h.mu.RUnlock()
	outcomes, own := h.outcomes, h.briefReads[q.caller]
	if q.walks() {
		own = h.links[q.caller]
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
func (q question) follows(ended *time.Time) bool {
	return ended != nil && q.arrived.Sub(*ended) <= gapAfterFailure
}

// add notes that q has just been answered. If it is a lookup, it has found that entry.
func (h *history) add(q question, err error, found item.Entry) {
	failed := err != nil && !item.IsRefusal(err)
	leadsOn := (found.IsDir() || found.IsSymlink()) && q.follows(h.troubleEnded.Load())
	if !failed && !leadsOn && time.Since(q.arrived) < slow {
		return // as nearly all do
	}
	o := outcome{question: q, ended: time.Now(), failed: failed, symlink: found.IsSymlink()}
	if o.blocking = q.name != "" && o.isSlow() && (o.failed || q.caller.call().creates()); o.blocking || h.keptLocker(o) {
		o.queued = h.walkers() // they sleep until q's answer is sent
	}
	if o.symlink && h.isWorthALook(o) {
		o.riders = h.walkers().through(q.name)
	}
	o.ended = time.Now()            // on a crowded machine, a look can take longer than a gap
	if leadsOn && h.wasBlocked(q) { // its call goes on, with little time left
		o.arrived = h.callBegan(q, 0)
	}
	if o.ended.Sub(o.arrived) >= h.longWait() {
		h.longWaitEnded.Store(&o.ended)
	}
	if o.symlink && q.follows(h.longWaitEnded.Load()) || q.walks() && o.isSlow() {
		o.call = h.callOf(q.caller)
	}
	if found.IsDir() && !o.blocking && endsAt(o.call.path, q.name) && o.ended.Sub(h.callBegan(q, 0)) >= h.patience/3 {
		o.final = h.walkers().endAt(q.name)
	}
	if o.failed || o.isSlow() || o.symlink {
		h.keep(o)
	}
}

// keptLocker reports whether o has kept a mkdir waiting, and so the lookups behind that.
func (h *history) keptLocker(o outcome) bool {
	return !o.isRead() && h.isWorthALook(o) && h.lockers.want(o.inode, h.tick()/2)
}

// isWorthALook reports whether o took too long for the slack of a call that waited for it unseen.
func (h *history) isWorthALook(o outcome) bool { return o.ended.Sub(o.arrived) >= 2*h.tick() }

// addBrief notes that the read q has waited, and has its bytes. If it was slow, add has it.
// If its call is not seen, it could as well be one of many with pauses between them.
func (h *history) addBrief(q question, told extent) {
	if o := (outcome{question: q, ended: time.Now(), told: told}); !o.isSlow() && told.length > 0 {
		h.keep(o)
	}
}

// mayShareCall returns those of a thread's latest reads that can be of one call with q. A call
// does not ask twice for bytes that it has been given, and only its last longestRead bytes count.
func mayShareCall(reads []outcome, q outcome) []outcome {
	for i := len(reads) - 1; i >= 0; i-- {
		if o := &reads[i]; o.inode != q.inode || o.told != q.told || o.off < q.end && q.off < o.end || max(o.off, q.off)-min(o.off, q.off) > longestRead {
			return reads[i+1:]
		}
	}
	return reads
}

func (h *history) walkers() walkers { return h.queue.latest.within(h.tick()/2, h.queue.find) }

func (h *history) keep(o outcome) {
	h.mu.Lock()
	defer h.mu.Unlock()
	expired := func(ended time.Time) bool { return o.ended.Sub(ended) > h.span() }
	if h.links == nil {
		h.links, h.briefReads, h.blocked = map[caller][]outcome{}, map[caller][]outcome{}, map[*inode]time.Time{}
	}
	if expired(h.swept) {
		h.swept = o.ended
		idle := func(_ caller, own []outcome) bool { return expired(own[len(own)-1].ended) }
		maps.DeleteFunc(h.links, idle)
		maps.DeleteFunc(h.briefReads, idle)
		maps.DeleteFunc(h.blocked, func(_ *inode, ended time.Time) bool { return expired(ended) })
	}
	if !o.failed && !o.isSlow() && o.isRead() {
		h.briefReads[o.caller] = append(mayShareCall(h.briefReads[o.caller], o), o)
		return
	}
	if !o.failed && !o.isSlow() {
		earlier := h.links[o.caller]
		h.links[o.caller] = append(earlier[max(len(earlier)+1-maxLinks, 0):], o)
		return
	}
	for len(h.outcomes) >= maxHistory || len(h.outcomes) > 0 && expired(h.outcomes[0].ended) {
		h.outcomes = h.outcomes[1:]
	}
	h.outcomes = append(h.outcomes, o)
	h.troubleEnded.Store(&o.ended)
	if o.blocking {
		h.blocked[o.inode] = o.ended
	}
}

// wasBlocked reports whether q may have queued behind a lookup that has just ended.
func (h *history) wasBlocked(q question) bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	ended, ok := h.blocked[q.inode]
	return ok && q.follows(&ended)
}

// callBegan returns the earliest that q's call can have begun to wait. If the call is a
// read, it began at the offset from.
func (h *history) callBegan(q question, from uint64) time.Time {
	began, reached, links := q.arrived, q.inode, 0
	call := sync.OnceValue(func() pathCall { return h.callOf(q.caller) })
	showsCalls := func(o outcome) bool { return o.caller == q.caller && o.call.path != "" && call().path != "" }
	own := sync.OnceValue(func() walk { return h.queue.walkOf(q.caller) })
	for o := range h.latestFirst(q) {
		if began.Sub(o.ended) > gapAfterFailure {
			break
		}
		switch {
		case began.Sub(o.ended) > gap && !o.failed:
			continue
		case o.inode == q.inode && o.name == q.name && (o.off == q.off || o.off < q.end && from < o.end && q.isRead()):
			// The same question, or an earlier part of the same read. A rank that retries
			// without a pause is given no new wait, and has the item once it has arrived.
		case !q.walks() || !o.walks() && o.queued == nil || q.arrived.Sub(o.arrived) > h.span():
			continue
		case showsCalls(o) && o.call == call():
			reached = o.inode
		case o.final && o.leadsTo(reached):
			return began
		case o.symlink && links < maxLinks && o.caller == q.caller && !showsCalls(o): // it can lead anywhere
			reached, links = o.inode, links+1
		case o.leadsTo(reached):
		case o.blocking && o.isAbove(reached) && o.queued.include(q.caller, own()):
		case o.blocking && o.inode == reached && (own().isHidden() || o.queued.mayAwait(own(), h.walkers)):
		case o.queued != nil && o.isAbove(reached) && o.queued.show(q.caller, own()):
			o.arrived = h.afterLastCall(q, call(), o.arrived)
		case len(o.riders) > 0 && o.riders.show(q.caller, own()):
			reached, o.arrived = o.inode, h.afterLastCall(q, call(), o.arrived)
		default:
			continue
		}
		if o.arrived.Before(began) {
			began = o.arrived
		}
	}
	return began
}

// afterLastCall returns t, or the later time at which q's thread was still in another call than the given one.
func (h *history) afterLastCall(q question, call pathCall, t time.Time) time.Time {
	for o := range h.latestFirst(q) {
		if o.ended.Before(t) {
			break
		}
		if o.caller == q.caller && (!o.walks() || o.call.path != "" && o.call != call) {
			return o.ended
		}
	}
	return t
}

// A wait is the context of a request. Few requests have to wait, so it works out its
// deadline only when that is asked for.
type wait struct {
	question
	fs *fileSystem
	id uint64 // the request's
	// told is the range that a read's call asks for, if Needed has seen that. It is asked when bytes come in small pieces.
	told extent

	once   sync.Once
	timed  context.Context
	cancel context.CancelFunc
	// long starts endWithCall.
	long *time.Timer
}

func (w *wait) start() context.Context {
	w.once.Do(func() {
		w.timed, w.cancel = context.WithCancel(context.Background())
		if _, inherited := w.fs.inherited[w.id]; inherited { // see Alarm.takeOver
			published := make(chan struct{})
			go w.endWithCall(sync.OnceFunc(func() { close(published) }))
			<-published
			w.fs.beforeWait()
			return
		}
		w.fs.beforeWait()
		first := w.fs.history.tick()
		if w.callLeft(w.farthestStart()) < w.ownLeft() {
			first = 0
		}
		w.long = time.AfterFunc(first, func() { w.endWithCall(func() {}) })
	})
	return w.timed
}

// ownLeft returns how long the request itself may still wait.
func (w *wait) ownLeft() time.Duration { return w.fs.Clock.Left(w.arrived, w.fs.history.patience) }

// callLeft returns how long the request's call may. If it is a read, it began at the offset from.
func (w *wait) callLeft(from uint64) time.Duration {
	return w.fs.Clock.Left(w.fs.history.callBegan(w.question, from), w.fs.history.callPatience())
}

// farthestStart is the least offset at which a call that waits for this read can have begun.
func (w *wait) farthestStart() uint64 { return w.off - min(w.off, longestRead) }

// callStart returns the least offset at which one has. The reads before that were earlier calls.
func (w *wait) callStart() uint64 {
	return min(w.ownCallStart(), w.fs.waiters.earliest(w.question, w.fs.Dir, w.fs.InPlace, w.fs.history.tick()/2))
}

// ownCallStart is callStart for the request's own thread alone, which is much cheaper.
func (w *wait) ownCallStart() uint64 {
	if !w.isRead() {
		return 0
	}
	start, known := w.caller.readStart(w.off)
	if !known {
		start = w.off - min(w.off, usualRead)
	}
	return max(start, w.farthestStart())
}

// endWithCall ends the wait when it, or a call that depends on it, is out of time. It looks again and
// again, since another thread can come to wait for a read's pages after a long wait for earlier ones.
// What one look has published stands until the next has. It calls looked after each.
func (w *wait) endWithCall(looked func()) {
	defer w.cancel()
	for withdraw := func() {}; ; {
		left, next := w.publishDeadline()
		withdraw()
		withdraw = next
		if looked(); left <= 0 {
			return
		}
		select {
		case <-time.After(min(left, w.fs.history.tick())):
		case <-w.timed.Done():
			withdraw()
			return
		}
	}
}

// publishDeadline returns how long w may still wait. Until withdraw is called, that also holds if the mount process hangs or dies.
func (w *wait) publishDeadline() (left time.Duration, withdraw func()) {
	h := &w.fs.history
	call := w.callLeft(w.farthestStart())
	if call <= 0 && w.isRead() {
		late := time.AfterFunc(w.ownLeft(), w.endIfDue) // on a starved machine the look takes seconds
		call = w.callLeft(w.callStart())
		late.Stop()
	}
	own := w.ownLeft()
	left = min(call, own)
	switch end := time.Now().Add(left); {
	case left <= 0:
	case call < own:
		disarm := w.fs.Alarm.set(end)
		spent := h.callPatience() - w.callLeft(w.ownCallStart())
		forget := w.fs.calls.note(w.id, time.Now().Add(-spent))
		return max(time.Until(end), time.Nanosecond), func() { disarm(); forget() } // only the next look may end it
	case !w.byWarmer && time.Since(w.arrived) >= h.longWait():
		return left, w.fs.Alarm.set(end)
	}
	return left, func() {}
}

// endIfDue ends the wait unless a suspension has moved its own deadline.
func (w *wait) endIfDue() {
	if w.ownLeft() <= 0 {
		w.cancel()
	}
}

func (w *wait) Deadline() (time.Time, bool) { return time.Now().Add(w.ownLeft()), true }
func (w *wait) Done() <-chan struct{}       { return w.start().Done() }
func (w *wait) Err() error                  { return w.start().Err() }

func (w *wait) Value(key any) any {
	switch key.(type) {
	case view.WarmerKey:
		return w.byWarmer
	case view.CallKey:
		return w
	case view.ThreadKey:
		return uint32(w.caller)
	}
	return nil
}

// hasWaited reports whether the request's item was not at hand.
func (w *wait) hasWaited() bool { return w.cancel != nil }

// finish ends the wait, whose request has its answer.
func (w *wait) finish(err error, found item.Entry) {
	w.fs.history.add(w.question, err, found)
	if w.hasWaited() {
		w.cancel()
	}
	if w.long != nil {
		w.long.Stop()
	}
}
