package root

import (
	"context"
	"path"
	"sync"
	"time"

	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/root/queue"
)

// A later launch checks each remembered name against storage, and tells nodes of a run of names at a time (see
// package memory). That is nearly all of its operations, so the checks join the queue in order of use, and
// a name that is unchanged becomes one bit, and no item. See journal/prover.md.

// checksAtOnce is how many checks of each urgency may be under way. That is enough to
// fill a round, and for the queue to find other directories while one's names take turns.
const checksAtOnce = 2048

// A validator has the checks of all runs that no earlier root has validated.
type validator struct {
	// runs is by number, and checks by key. A run that needs no validation is nil.
	runs   []*run
	checks map[item.Key]*check
	// dirs has the directories above their names.
	dirs map[string]bool

	mu sync.Mutex // guards the fields below, and what changes in a run or a check
	// due has the checks that are to begin with each urgency, and underWay counts those that have.
	due      [item.Urgencies][]*check
	underWay [item.Urgencies]int
}

type run struct {
	memory.Run
	number int
	checks []check
	// unchanged has a bit for each check. left counts those that have yet to end, and ended happens with the last.
	unchanged uint64
	left      int
	ended     event
	// hurried is set, under the queue's lock, once a rank waits for the run.
	hurried bool
}

// A check is one of a run's questions.
type check struct {
	run   *run
	index int
	taken bool
	// call is set, under the queue's lock, while it is in the queue.
	call *queue.Call
	// asked is set if it is asked with all urgency, and happens when the answer is validated.
	asked *event
}

func (c *check) key() item.Key { return c.run.Questions[c.index] }

// joined is told when c has joined the queue. c may be nil.
func (c *check) joined(call *queue.Call, now time.Time) {
	if c == nil {
		return
	}
	c.call = call
	if c.run.hurried {
		call.Hurry(now)
	}
}

// newValidator must be called once the memory is open.
func (r *Root) newValidator() *validator {
	p := &validator{checks: map[item.Key]*check{}, dirs: map[string]bool{}}
	runs := r.Memory.Runs(r.publishedOrder)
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
			p.due[item.Ahead] = append(p.due[item.Ahead], &next.checks[i])
			for dir := path.Dir(key.Path); !p.dirs[dir]; dir = path.Dir(dir) {
				p.dirs[dir] = true
			}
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
	r.beginChecks(p, item.Ahead)
	return p, nil
}

// beginChecks begins those that are due with one urgency, as far as there is room. The caller holds p.mu.
func (r *Root) beginChecks(p *validator, urgency item.Urgency) {
	for len(p.due[urgency]) > 0 && p.underWay[urgency] < checksAtOnce && r.Ledger.Leading() {
		c := p.due[urgency][0]
		p.due[urgency] = p.due[urgency][1:]
		if c.taken {
			continue
		}
		c.taken = true
		p.underWay[urgency]++
		if urgency == item.Demand {
			c.asked = new(event)
		}
		r.Scheduler.After(0, func() { r.check(p, c, urgency) })
	}
}

// check asks storage c's question. After a failure the name counts as changed,
// so whoever needs it asks for it alone.
func (r *Root) check(p *validator, c *check, urgency item.Urgency) {
	f := &fetch{key: c.key(), urgency: urgency, check: c}
	needsItem := f.key.Kind != item.KindStat || r.fetch(r.ctx, f) == nil && !f.unchanged
	r.changeQueue(func(time.Time) { c.call = nil }) // or it would keep f for as long as the job lasts
	if c.asked != nil && needsItem {
		c.asked.fire(nil)
	} else if c.asked != nil {
		defer c.asked.fire(nil)
	}
	if needsItem {
		answer, _ := r.items(urgency).Whole(r.ctx, f.key)
		f.unchanged = c.run.Matches(c.index, answer)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if f.unchanged {
		c.run.unchanged |= 1 << c.index
	}
	if c.run.left--; c.run.left == 0 {
		c.run.ended.fire(nil)
	}
	p.underWay[urgency]--
	r.beginChecks(p, urgency)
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

// hurry makes a run's checks out of turn, since a rank waits for them.
func (r *Root) hurry(p *validator, run *run) {
	r.changeQueue(func(now time.Time) {
		run.hurried = true
		for i := range run.checks {
			if call := run.checks[i].call; call != nil {
				call.Hurry(now)
			}
		}
	})
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range run.checks {
		p.due[item.Demand] = append(p.due[item.Demand], &run.checks[i])
	}
	r.beginChecks(p, item.Demand)
}

// checkOf returns the check that stands for a stat, or nil.
func (r *Root) checkOf(key item.Key) *check {
	if p := r.validator.Load(); p != nil && key.Kind == item.KindStat {
		return p.checks[key]
	}
	return nil
}

// validatedAnswer returns the answer to a stat, if its check has found it unchanged. It waits for one that is being hurried.
func (r *Root) validatedAnswer(ctx context.Context, f *fetch) (_ item.Answer, ok bool) {
	c := r.checkOf(f.key)
	if c == nil || f.check != nil {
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
