package contact

import (
	"errors"
	"slices"
	"strings"
	"time"

	"kestrel.example/treecache/internal/control"
	"kestrel.example/treecache/internal/control/runs"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/timed"
)

// This file makes a Contact a supervisor.Overseer and a runs.Judge. It keeps the rule that a process gets an error only once
// a run that it is in is sure to fail. Otherwise the process is killed, or the job is ended.

// toldErrors has when the launcher was last sent an error of each set of runs.
type toldErrors map[job.Runs]time.Time

func oneLine(err error) string { return strings.ReplaceAll(err.Error(), "\n", "; ") }

// with returns a copy of list that has v, or that lacks it.
func with[T comparable](list []T, v T, has bool) []T {
	list = slices.DeleteFunc(slices.Clone(list), func(other T) bool { return other == v })
	if has {
		list = append(list, v)
	}
	return list
}

// Began signs a run in with the launcher too, if it launches ranks. The others, such as the many tasks of a farm, only share its barriers.
func (c *Contact) Began(id job.RunID, launches bool) error {
	if c.dismissed.Load() {
		return errors.New("the launch of this job's cache has ended, and only the ranks that it has left are still served; " +
			"have its script wait for this command, or unset TREECACHE_CACHE for a new cache")
	}
	if launches {
		c.Update(func(s *control.State) { s.Running = with(s.Running, id, true) })
	}
	return nil
}

// Left undoes Began.
func (c *Contact) Left(id job.RunID) {
	if s, _, _ := c.now(); slices.Contains(s.Running, id) {
		c.Update(func(s *control.State) { s.Running, s.Ending = with(s.Running, id, false), with(s.Ending, id, false) })
	}
}

// Ending waits for the launcher's verdict on a run.
func (c *Contact) Ending(id job.RunID, launches bool) error {
	if launches {
		c.Update(func(s *control.State) { s.Ending = with(s.Ending, id, true) })
		return c.awaitWord(func(o control.Orders) (string, bool) {
			ruling, known := o.Rulings[id]
			return ruling.Why, known && !ruling.Failing
		})
	}
	// The next barrier that this agent hears of may have begun before now. But that one waits for its answer, so the one after it has not.
	s, _, _ := c.now()
	wanted := s.Barrier + 2
	if wanted > s.WantsBarrier {
		c.Update(func(s *control.State) { s.WantsBarrier = max(s.WantsBarrier, wanted) })
	}
	return c.awaitWord(func(o control.Orders) (string, bool) { return o.Gap, o.Passed >= wanted })
}

// awaitWord returns the failure that read finds in the orders, or nil once it finds a pass. It waits for as long as orders keep coming.
func (c *Contact) awaitWord(read func(control.Orders) (failure string, passed bool)) error {
	for {
		isLast := c.dismissed.Load()
		_, o, _ := c.now()
		if failure, passed := read(o); failure != "" {
			return errors.New(failure)
		} else if passed {
			return nil
		}
		hasNews := func() bool { _, later, _ := c.now(); return later.Seq > o.Seq || c.dismissed.Load() }
		if isLast || !timed.Poll(runs.Pause, hasNews) && !c.askAgain(runs.Patience-runs.Pause, hasNews) {
			return runs.ErrNoWord
		}
	}
}

// askAgain has the launcher send its orders by another route, and reports whether hasNews then holds in time.
func (c *Contact) askAgain(patience time.Duration, hasNews func() bool) bool {
	c.change(func(s *control.State) { s.Deaf = true })
	go c.send() // which may wait for ever
	return timed.Poll(patience, hasNews)
}

// rulingOn reports whether the launcher will fail any of the runs, and whether it is sure to fail none.
func (c *Contact) rulingOn(ids ...job.RunID) (anyFailing, allClosed bool) {
	_, o, attended := c.now()
	if !attended {
		return false, true
	}
	allClosed = true
	for _, id := range ids {
		ruling, known := o.Rulings[id]
		anyFailing, allClosed = anyFailing || ruling.Failing, allClosed && known && !ruling.Failing
	}
	return anyFailing, allClosed
}

// Blame is for supervisor.Overseer.
func (c *Contact) Blame(of job.Runs, why error) (isReported func(time.Duration) bool) {
	here, others := c.local.FailAll(of, c.Host+": "+oneLine(why))
	c.tell(job.RunsOf(others...), oneLine(why))
	others = append(others, control.LaunchersRun)
	return func(patience time.Duration) (reported bool) {
		timed.Poll(patience, func() bool {
			failing, closed := c.rulingOn(others...)
			_, o, attended := c.now()
			// A launcher that has said to stop waits for this agent's end, and fails for all that it hears.
			reported = failing || len(here) > 0 || attended && o.Awaited.Has(c.Place) || c.Stopped.Err() != nil
			return reported || closed
		})
		if !reported && c.noneWillFail(others) {
			c.endBatchJob(oneLine(why))
		}
		return reported
	}
}

// tell sends the launcher an error, but not one for each of many ranks that fail together.
func (c *Contact) tell(of job.Runs, why string) {
	const pause, kept = 100 * time.Millisecond, 16
	failing, _ := c.rulingOn(append(of.IDs(), control.LaunchersRun)...)
	c.mu.Lock()
	when, again := c.told[of]
	isDue := !again || !failing && time.Since(when) >= pause
	if isDue {
		c.told[of] = time.Now()
	}
	c.mu.Unlock()
	if isDue {
		c.Update(func(s *control.State) {
			s.Errors = append(slices.Clone(s.Errors[max(len(s.Errors)+1-kept, 0):]), control.Error{Since: s.Seq, Runs: of, Why: why})
		})
	}
}

// noneWillFail reports whether the launcher has left, or has said that none of the runs will fail. Its silence says neither.
func (c *Contact) noneWillFail(ids []job.RunID) bool {
	_, closed := c.rulingOn(ids...)
	return c.dismissed.Load() || closed && c.IsAttended()
}

// endBatchJob ends it, if there is one.
//
// No command can fail for the errors of a plain step after `start`, or of ranks that have outlived their launcher, and the script
// need never look at their status. So the agent then ends the job, as a site installation would.
func (c *Contact) endBatchJob(reason string) {
	if c.Batch != nil {
		c.ending.Do(func() {
			c.dismissed.Store(true) // it ends with the job, so no state need be left for it
			c.Batch.End(reason, func(rpc.Ending) {})
		})
	}
}

// Hosting is for supervisor.Overseer. The launcher need not hear of runs that only this host knows.
func (c *Contact) Hosting(of job.Runs, is bool) {
	isElsewhere := func(id job.RunID) bool { here, _ := c.local.State(id); return !here }
	if !is || slices.ContainsFunc(of.IDs(), isElsewhere) {
		c.Update(func(s *control.State) { s.Hosting = with(s.Hosting, of, is) })
	}
}

// Used is for supervisor.Overseer.
func (c *Contact) Used() { c.Update(func(s *control.State) { s.Used = true }) }

// Doubt is for supervisor.Overseer.
func (c *Contact) Doubt() bool {
	if c.MayDoubt {
		c.Update(func(s *control.State) { s.Doubts++ })
	}
	return c.MayDoubt
}
