package deadline

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/mount/ask"
	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/internal/view"
)

// An Extent is a range of a file.
type Extent struct{ start, Length uint64 }

// A Wait is the context of a request. Few requests have to wait, so it works out its
// deadline only when that is asked for.
type Wait struct {
	ask.Question
	tracker *Tracker
	id      uint64 // the request's
	// Told is the range that a read's call asks for, if Needed has seen that. It is asked when bytes come in small pieces.
	Told Extent

	// inherited says that an earlier mount process has left the request.
	inherited bool
	// hasCopied says that the call was last seen to be such as sendfile, and to have earlier bytes.
	hasCopied atomic.Bool

	once   sync.Once
	timed  context.Context
	cancel context.CancelFunc
	// long starts endWithCall.
	long *time.Timer
}

func (w *Wait) start() context.Context {
	w.once.Do(func() {
		w.timed, w.cancel = context.WithCancel(context.Background())
		if w.inherited { // see Alarm.TakeOver
			published := make(chan struct{})
			go w.endWithCall(sync.OnceFunc(func() { close(published) }))
			<-published
			w.tracker.BeforeWait()
			return
		}
		w.tracker.BeforeWait()
		first := w.tracker.tick()
		if w.callLeft(w.farthestStart()) < w.OwnLeft() {
			first = 0
		}
		w.long = time.AfterFunc(first, func() { w.endWithCall(func() {}) })
	})
	return w.timed
}

// OwnLeft returns how long the request itself may still wait.
func (w *Wait) OwnLeft() time.Duration { return w.tracker.Clock.Left(w.Arrived, w.tracker.patience) }

// callLeft returns how long the request's call may. If it is a read, it began at the offset from.
func (w *Wait) callLeft(from uint64) time.Duration {
	return w.tracker.Clock.Left(w.tracker.callBegan(w.Question, from), w.tracker.callPatience())
}

// CallBegan returns the earliest that the request's call can have begun to wait.
func (w *Wait) CallBegan() time.Time { return w.tracker.callBegan(w.Question, 0) }

// farthestStart is the least offset at which a call that waits for this read can have begun.
func (w *Wait) farthestStart() uint64 { return w.Off - min(w.Off, longestRead) }

// callStart returns the least offset at which one has. The reads before that were earlier calls.
func (w *Wait) callStart() uint64 {
	return min(w.ownCallStart(), w.tracker.earliestWaiter(w.Question))
}

// ownCallStart is callStart for the request's own thread alone, which is much cheaper.
func (w *Wait) ownCallStart() uint64 {
	if !w.IsRead() {
		return 0
	}
	start, known, copies := w.Caller.CallStart(w.Off)
	w.hasCopied.Store(copies && start < w.Off)
	if !known {
		start = w.Off - min(w.Off, usualRead)
	}
	return max(start, w.farthestStart())
}

// CutsCopyShort reports whether w has ended only for the time that its call has spent on earlier bytes, and that
// call is one such as sendfile. Linux gives it those bytes and no error, and its caller must then ask for the rest.
func (w *Wait) CutsCopyShort() bool {
	return w.hasCopied.Load() && w.timed.Err() != nil && w.callLeft(w.Off) > w.tracker.callPatience()-w.tracker.patience
}

// endWithCall ends the wait when it, or a call that depends on it, is out of time. It looks again and
// again, since another thread can come to wait for a read's pages after a long wait for earlier ones.
// What one look has published stands until the next has. It calls looked after each.
func (w *Wait) endWithCall(looked func()) {
	defer w.cancel()
	for withdraw := func() {}; ; {
		left, next := w.publishDeadline()
		withdraw()
		withdraw = next
		if looked(); left <= 0 {
			return
		}
		select {
		case <-time.After(min(left, w.tracker.tick())):
		case <-w.timed.Done():
			withdraw()
			return
		}
	}
}

// publishDeadline returns how long w may still wait. Until withdraw is called, that also holds if the mount process hangs or dies.
func (w *Wait) publishDeadline() (left time.Duration, withdraw func()) {
	if time.Since(w.Arrived) >= w.tracker.patience && w.OwnLeft() <= 0 { // thousands can be at once, and need not each search the history
		return 0, func() {}
	}
	h := &w.tracker.history
	call := w.callLeft(w.farthestStart())
	if call <= 0 && w.IsRead() {
		late := time.AfterFunc(w.OwnLeft(), w.endIfDue) // on a starved machine the look takes seconds
		call = w.callLeft(w.callStart())
		late.Stop()
	}
	own := w.OwnLeft()
	left = min(call, own)
	switch end := time.Now().Add(left); {
	case left <= 0:
	case call < own:
		disarm := w.tracker.Alarm.set(end)
		spent := h.callPatience() - w.callLeft(w.ownCallStart())
		forget := w.tracker.Note(w.id, time.Now().Add(-spent))
		return max(time.Until(end), time.Nanosecond), func() { disarm(); forget() } // only the next look may end it
	case !w.ByWarmer && time.Since(w.Arrived) >= h.longWait():
		return left, w.tracker.Alarm.set(end)
	}
	return left, func() {}
}

// endIfDue ends the wait unless a suspension has moved its own deadline.
func (w *Wait) endIfDue() {
	if w.OwnLeft() <= 0 {
		w.cancel()
	}
}

// Deadline is the request's own. That of its call may come sooner.
func (w *Wait) Deadline() (time.Time, bool) { return time.Now().Add(w.OwnLeft()), true }

// Done is closed when the request is out of time. To call it says that the request is about to wait.
func (w *Wait) Done() <-chan struct{} { return w.start().Done() }

// Err says the same to the mount as Done does.
func (w *Wait) Err() error { return w.start().Err() }

// Value tells the view who is asking.
func (w *Wait) Value(key any) any {
	switch key.(type) {
	case view.WarmerKey:
		return w.ByWarmer
	case view.CallKey:
		return w
	case view.ThreadKey:
		return uint32(w.Caller)
	}
	return nil
}

// hasWaited reports whether the request's item was not at hand.
func (w *Wait) hasWaited() bool { return w.cancel != nil }

// Finish ends the wait, whose request has its answer. If it is a lookup, it has found that entry.
func (w *Wait) Finish(err error, found item.Entry) {
	w.tracker.add(w.Question, err, found)
	if w.hasWaited() {
		w.cancel()
	}
	if w.long != nil {
		w.long.Stop()
	}
}

// FinishRead is Finish for a read that has been served or has failed.
func (w *Wait) FinishRead(err error) {
	w.Finish(err, item.Entry{})
	if err == nil && w.hasWaited() && !w.ByWarmer {
		w.tracker.addBrief(w.Question, w.Told)
	}
}

// Needed is the method of view.Call. Where the caller's call does not tell, all of the request is needed.
func (w *Wait) Needed() (off, end int64) {
	off, end = int64(w.Off), int64(w.End)
	if w.Direct && end-off <= view.KernelRead {
		return off, end
	}
	w.tracker.BeforeWait()
	call := w.Caller.Glance()
	if w.Direct { // the kernel cuts a long one into requests of half a chunk
		if start, length, known := w.Caller.LeastRead(call); known && start <= w.Off && w.End-start <= length {
			return int64(start), int64(start + min(length, item.MaxOffset))
		}
		return off, end
	}
	if start, length, told := w.Caller.RangeOf(call); told {
		w.Told = Extent{start, length}
		page, to := uint64(os.Getpagesize()), start+min(length, item.MaxOffset)
		if w.IsReadAhead() || start < w.Off+page && w.End < to+page {
			return int64(start), int64(to)
		}
	} else if call.ReadsUntold() || call.Number == procfs.UnknownCall && (w.Caller == 0 || w.Caller.IsHidden()) {
		return off, end
	}
	if w.IsReadAhead() {
		return off, off
	}
	return off, end
}
