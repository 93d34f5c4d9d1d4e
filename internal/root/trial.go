package root

import (
	"strconv"
	"time"

	"kestrel.example/treecache/internal/item"
)

// A root whose mount answers, but fails some files or crawls, cannot tell whether another would do
// better: to have one read the file would be a fetch. So it gives way as a trial. If storage itself is
// at fault that only costs fetches, so each trial in a job must wait four times as long as the last.

// trialsThatLengthen is after how many trials the wait grows no more.
const trialsThatLengthen = 4

func trial(number int) item.Key { return note("trial " + strconv.Itoa(number)) }

func (r *Root) trials() (count int) {
	for ; ; count++ {
		if _, ok := r.Ledger.Get(r.id(trial(count))); !ok {
			return count
		}
	}
}

// MayTryAnother reports whether a root that has led for so long, and is stuck on key, should give way.
func (r *Root) MayTryAnother(key item.Key, led time.Duration) bool {
	waits := time.Duration(1)<<(2*min(r.trials(), trialsThatLengthen)) - 1
	hasFetchToSpare := r.left(key) > 1 || r.left(key) == 1 && led >= r.Spec.Patience()*3/5 // the last must outlast an outage
	return hasFetchToSpare && led >= waits*r.Spec.Patience()/12
}

// NoteTrial tells later roots that this one is about to give way.
func (r *Root) NoteTrial() error {
	_, err := r.Ledger.Publish(r.ctx, r.id(trial(r.trials())), nil)
	return err
}
