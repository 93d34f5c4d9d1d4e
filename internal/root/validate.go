package root

import (
	"context"
	"path"
	"sync"
	"time"

	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/item"
)

// A later launch checks each remembered name against storage, and tells nodes of a run of names at a time (see
// package memory). That is nearly all of its operations, so a few tasks go through them in order of use, and
// a name that is unchanged becomes one bit, and no item. See journal/prover.md.

// A validator has the checks of all runs that no earlier root has validated.
type validator struct {
	// runs is by number, and checks by key. A run that needs no validation is nil.
	runs   []*run
	checks map[item.Key]*check

	mu sync.Mutex // guards the fields below, and what changes in a run or a check
	// schedule has the checks that no worker has come to.
	schedule *schedule[*check]
	workers  int
	// hurried has the checks that ranks wait for, and hurrying counts those that are under way.
	hurried  []*check
	hurrying int
}

type run struct {
	memory.Run
	number int
	checks []check
	// unchanged has a bit for each check. left counts those that have yet to end, and ended happens with the last.
	unchanged uint64
	left      int
	ended     event
}

// A check is one of a run's questions.
type check struct {
	run   *run
	index int
	taken bool
	// asked is set if it is asked with all urgency, and happens when the answer is validated.
	asked *event
	// answered happens when storage has nothing more to do for it but look at the directories above.
	answered event
}

func (c *check) key() item.Key { return c.run.Questions[c.index] }

// newValidator must be called once the memory is open.
func (r *Root) newValidator() *validator {
	p := &validator{checks: map[item.Key]*check{}, schedule: newSchedule[*check]()}
	runs, inTurn := r.Memory.Runs(r.publishedOrder), map[string]bool{}
	p.runs = make([]*run, runs.Len())
	for number := range p.runs {
		next := &run{Run: runs.Run(number), number: number}
		if _, validated := r.Ledger.Get(r.id(next.Key)); validated || len(next.Questions) == 0 {
			continue
		}
		p.runs[number], next.checks, next.left = next, make([]check, len(next.Questions)), len(next.Questions)
		for i, key := range next.Questions {
			next.checks[i] = check{run: next, index: i}
			p.checks[key] = &next.checks[i]
			dir := path.Dir(key.Path)
			if _, known := inTurn[dir]; !known {
				inTurn[dir] = r.Storage.ValidatesInTurn(dir)
			}
			p.schedule.add(&next.checks[i], dir, inTurn[dir])
		}
	}
	return p
}

// validate sees that the checks are under way, and returns their validator.
func (r *Root) validate(ctx context.Context) (*validator, error) {
	if r.validator.Load() == nil {
		r.Memory.Open(r.ctx, r.items(item.Demand))
		unlock, err := r.lock(ctx, note("prover"))
		if err != nil {
			return nil, err
		}
		if r.validator.Load() == nil {
			r.validator.Store(r.newValidator())
		}
		unlock()
	}
	p := r.validator.Load()
	p.mu.Lock()
	defer p.mu.Unlock()
	r.hire(p, r.checkers())
	return p, nil
}

// checkers returns how many checks may be under way. They leave room for content, without which their validations are of no use.
// More than fill the way to storage would only queue there, and slow each directory's turns.
func (r *Root) checkers() int {
	// So many fill near storage from busy cores, and each further one is for so much distance.
	const near, distance = 24, 125 * time.Microsecond
	most := (r.queue.widestCalls()*3 + 3) / 4
	if r.Spec.RoundTrip > 0 {
		most = min(most, near+int64(r.Spec.RoundTrip/distance))
	}
	return int(most)
}

// hire starts workers, up to so many, while there are checks that one could begin. The caller holds p.mu.
func (r *Root) hire(p *validator, most int) {
	for p.schedule.space(most); p.workers < most && r.Ledger.Leading(); p.workers++ {
		c, line := p.schedule.take()
		if line == nil {
			return
		}
		r.Scheduler.After(0, func() { r.work(p, c, line) })
	}
}

// work begins c, and makes way for whichever check is due next once storage has answered it.
func (r *Root) work(p *validator, c *check, line *scheduled[*check]) {
	r.begin(p, c, item.Ahead)
	most := r.checkers()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.schedule.giveBack(line)
	p.workers--
	r.hire(p, most)
}

// begin starts c, unless another task has, and returns once storage has answered it. It may then still wait for a round.
func (r *Root) begin(p *validator, c *check, urgency item.Urgency) {
	p.mu.Lock()
	taken := c.taken
	if c.taken = true; !taken && urgency == item.Demand {
		c.asked = new(event)
	}
	p.mu.Unlock()
	if taken {
		return
	}
	r.Scheduler.After(0, func() {
		defer c.answered.fire(nil)
		r.check(p, c, urgency)
	})
	_ = r.await(r.ctx, &c.answered)
}

// check asks storage c's question. After a failure the name counts as changed,
// so whoever needs it asks for it alone.
func (r *Root) check(p *validator, c *check, urgency item.Urgency) {
	f := &fetch{key: c.key(), urgency: urgency}
	unchanged := false
	if f.key.Kind == item.KindStat {
		f.suffices = func(answer item.Answer) bool {
			unchanged = c.run.Matches(c.index, answer)
			return unchanged
		}
	}
	needsItem := f.suffices == nil || r.fetch(r.ctx, f) == nil && !unchanged
	if c.asked != nil && needsItem {
		c.asked.fire(nil)
	} else if c.asked != nil {
		defer c.asked.fire(nil)
	}
	if needsItem {
		answer, _ := r.items(urgency).Whole(r.ctx, f.key)
		unchanged = c.run.Matches(c.index, answer)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if unchanged {
		c.run.unchanged |= 1 << c.index
	}
	if c.run.left--; c.run.left == 0 {
		c.run.ended.fire(nil)
	}
}

// fetchValidation waits for a run's checks. The validation is logged, so a later root goes on where this one stopped.
func (r *Root) fetchValidation(ctx context.Context, f *fetch) error {
	p, err := r.validate(ctx)
	if err != nil {
		return err
	}
	if int(f.key.Index) >= len(p.runs) || p.runs[f.key.Index] == nil {
		return r.publish(f.key, item.Answer{}) // the node has found another trace, and this validates nothing to it
	}
	run := p.runs[f.key.Index]
	if f.urgency == item.Demand {
		r.hurry(p, run)
	}
	if err := r.await(ctx, &run.ended); err != nil {
		return err
	}
	return r.publish(f.key, run.Validation(run.unchanged))
}

// hurry makes a run's checks out of turn, since a rank waits for them. Of all such, it makes as many at once as
// storage has room for. Any more would soon pass the window, as if each had a rank of its own.
func (r *Root) hurry(p *validator, run *run) {
	p.mu.Lock()
	for i := range run.checks {
		if c := &run.checks[i]; !c.taken {
			p.hurried = append(p.hurried, c)
		}
	}
	p.mu.Unlock()
	r.hurryOn(p, 0)
}

// hurryOn is told how many hurried checks have ended, and begins those for which there is room.
func (r *Root) hurryOn(p *validator, ended int) {
	most := int(r.queue.widestCalls())
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.hurrying -= ended; p.hurrying < most && len(p.hurried) > 0; p.hurrying++ {
		c := p.hurried[0]
		p.hurried = p.hurried[1:]
		r.Scheduler.After(0, func() {
			r.begin(p, c, item.Demand)
			r.hurryOn(p, 1)
		})
	}
}

// checkOf returns the check that stands for a stat, or nil.
func (r *Root) checkOf(key item.Key) *check {
	if key.Kind == item.KindStat {
		return r.questionOf(key)
	}
	return nil
}

// questionOf returns the check that asks for key, or nil.
func (r *Root) questionOf(key item.Key) *check {
	if p := r.validator.Load(); p != nil {
		return p.checks[key]
	}
	return nil
}

// validatedAnswer returns the answer to a stat, if its check has found it unchanged. It waits for one that is being hurried.
func (r *Root) validatedAnswer(ctx context.Context, f *fetch) (_ item.Answer, ok bool) {
	c := r.checkOf(f.key)
	if c == nil || f.suffices != nil {
		return item.Answer{}, false
	}
	p := r.validator.Load()
	p.mu.Lock()
	asked := c.asked
	p.mu.Unlock()
	if asked != nil {
		_ = r.await(ctx, asked) // the fetch goes on, and notices that too
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return c.run.Expected(c.index), c.run.unchanged&(1<<c.index) != 0
}
