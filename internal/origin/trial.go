package origin

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
)

// A root whose mount answers, but fails some files or crawls, cannot tell whether another would do
// better: to have one read the file would be a fetch. So it gives way as a trial. If storage itself is
// at fault that only costs fetches, so each trial within an hour must wait four times as long as the last.

// trialsThatLengthen is after how many trials the wait grows no more.
const trialsThatLengthen = 4

// trialMemory is for how many times a request's patience a trial lengthens that wait.
const trialMemory = 144

func trial(number int) item.Key { return note("trial " + strconv.Itoa(number)) }

func (r *Root) trials() (count int) {
	for ; ; count++ {
		if _, ok := r.Ledger.Get(r.id(trial(count))); !ok {
			return count
		}
	}
}

// MayTryAnother reports whether a stuck root that has led for so long should give way. Each of the
// items that it has under way needs another fetch for that.
func (r *Root) MayTryAnother(underway []item.Key, led time.Duration) bool {
	recent := len(r.trialsAfter(r.Scheduler.Now().Add(-trialMemory * r.Spec.Patience())))
	waits := time.Duration(1)<<(2*min(recent, trialsThatLengthen)) - 1
	spare := 1
	if !r.firstTrialAfter(r.Scheduler.Now().Add(-4 * r.lastFetchWait())).IsZero() { // or else last fetches would be put off again and again
		spare = 2
	}
	return led >= waits*r.Spec.Patience()/12 && !slices.ContainsFunc(underway, func(key item.Key) bool { return r.left(key) < spare })
}

// NoteTrial tells later roots that this one is about to give way, for a read that has been stuck for so long. A trial
// that comes late is dated back, so that last fetches are put off for no longer than that read's rank can wait.
func (r *Root) NoteTrial(stuck time.Duration) error {
	made := r.Scheduler.Now().Add(-max(stuck-r.Spec.Patience()/6, 0))
	_, err := r.Ledger.Publish(r.ctx, r.id(trial(r.trials())), wire.Writer(nil).Int(made.UnixNano()))
	return err
}

// trialsAfter returns the times of the trials after t, in the order in which they were made.
func (r *Root) trialsAfter(t time.Time) (times []time.Time) {
	for number := range r.trials() {
		value, _ := r.Ledger.Get(r.id(trial(number)))
		if made := time.Unix(0, wire.NewReader(value).Int()); made.After(t) {
			times = append(times, made)
		}
	}
	return times
}

// firstTrialAfter returns the first of those, or zero.
func (r *Root) firstTrialAfter(t time.Time) time.Time { return cmp.Or(r.trialsAfter(t)...) }
