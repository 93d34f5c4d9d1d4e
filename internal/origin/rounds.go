package origin

import (
	"context"
	"slices"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/storage"
)

// On storage that goes by paths, an answer is proved only by looks at the directories above it, and one look serves
// every answer that came before it began. So entries and listings leave the queue when storage has answered them, and
// wait for a round of looks, while storage has other work that is as urgent. Chunks and pieces do not: they share the
// looks of their file's stat. See journal/shared-looks.md.

const (
	// longestGathering is the most that an answer waits for its round to begin, or urgentGathering if a rank waits for it.
	longestGathering, urgentGathering = 500 * time.Millisecond, 10 * time.Millisecond
	// gatherTick is how often the answers that wait are gone through.
	gatherTick = 5 * time.Millisecond
	// The first rounds begin with firstRound answers, so that ranks have work. Later ones may have up to largestRound.
	firstRound, largestRound = 64, 1024
	// fewLooks may be under way in a round however small the window is, so that one deep way takes one round trip.
	fewLooks = 8
	// roundPatience is the least time for which a round waits on looks that hang. Its answers then look for themselves.
	roundPatience = time.Second
)

// A party is the answers from one directory that wait for the same round.
type party struct {
	way storage.Way
	// urgency is that of its most urgent answer, and since is when it got that.
	urgency item.Urgency
	since   time.Time
	// Of its answers, checks are the prover's. weight is that of all.
	answers, checks int
	weight          int64
	// checked happens with the round's verdict.
	checked event
}

// A gathering is the parties of one file system whose round has yet to begin. The queue's lock guards it.
type gathering struct {
	parties []*party
	byWay   map[storage.Way]*party
	// answers counts all that have ever joined one.
	answers int
	// ticking says that a timer is set.
	ticking bool
}

// joinsRounds reports whether f's answer may wait for a round. It would be lost with the root meanwhile, so it must have a fetch to spare.
// A call about the memory's own files may outlive its fetch.
func (r *Root) joinsRounds(f *fetch) bool {
	return !isRange(f.key) && r.Storage.ChecksWays(f.key.Path) && (f.isStat() || r.hasSpareFetch(f)) && !r.Spec.Memory.Holds(f.key.Path)
}

// awaitRound is f's storage.Checker. A rank that comes to want f ends ctx.
func (r *Root) awaitRound(ctx context.Context, f *fetch, way storage.Way, bytes int) error {
	q, fs, weight := r.queue, f.turn.fs, int64(max(bytes, leastWeight))
	if !q.holdUnchecked(weight) {
		return storage.ErrUnchecked
	}
	defer q.holdUnchecked(-weight)
	f.leaveLane()
	f.turn.leave()
	c := r.questionOf(f.key)
	if c != nil {
		c.answered.fire(nil)
	}
	// After a check, storage only seems to have run out of work, until the prover has begun the next.
	var p *party
	r.gather(fs, c != nil, func(now time.Time) { p = fs.gathering.join(way, f.turn.urgency, weight, c != nil, now) })
	if r.await(ctx, &p.checked) != nil && !p.checked.hasHappened() {
		r.gather(fs, false, func(now time.Time) { p.hurry(item.Demand, now) })
	}
	verdict := r.await(r.ctx, &p.checked)
	if verdict == nil || item.IsRefusal(verdict) {
		return verdict
	}
	if hurried := r.rejoin(ctx, f, f.turn.urgency); hurried != nil {
		_ = r.rejoin(r.ctx, f, item.Demand) // fails only as the process ends
	}
	return verdict
}

// rejoin waits for another turn for f, which has more to ask of storage after its round.
func (r *Root) rejoin(ctx context.Context, f *fetch, urgency item.Urgency) error {
	again := &turn{key: f.key, urgency: urgency, needsNoKeeper: true}
	err := r.queue.enter(ctx, f.turn.fs.point, again)
	if err == nil {
		f.turn = again
	}
	return err
}

// holdUnchecked changes the weight of the answers that wait for rounds, unless that would become too much, and reports whether it has.
func (q *queue) holdUnchecked(weight int64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.unchecked+weight > q.mostUnchecked {
		return false
	}
	q.unchecked += weight
	return true
}

func (g *gathering) join(way storage.Way, urgency item.Urgency, weight int64, isCheck bool, now time.Time) *party {
	p := g.byWay[way]
	if p == nil {
		p = &party{way: way, urgency: urgency, since: now}
		g.parties, g.byWay[way] = append(g.parties, p), p
	}
	p.hurry(urgency, now)
	p.answers, p.weight, g.answers = p.answers+1, p.weight+weight, g.answers+1
	if isCheck {
		p.checks++
	}
	return p
}

func (p *party) hurry(urgency item.Urgency, now time.Time) {
	if urgency == item.Demand && p.urgency != item.Demand {
		p.since = now
	}
	p.urgency = min(p.urgency, urgency)
}

// gather calls change under the queue's lock, and then begins the round that is due, if any, or leaves that to the next tick.
func (r *Root) gather(fs *fileSystem, untilTick bool, change func(now time.Time)) {
	q, g := r.queue, &fs.gathering
	q.mu.Lock()
	defer q.mu.Unlock()
	now := r.Scheduler.Now()
	change(now)
	for _, u := range []item.Urgency{filler, item.Idle, item.Ahead, item.Demand} { // a round takes the more urgent along
		if !untilTick && q.isRoundDue(fs, u, now) {
			r.beginRound(fs, u)
		}
	}
	if len(g.parties) > 0 && !g.ticking {
		g.ticking = true
		r.Scheduler.After(gatherTick, func() { r.gather(fs, false, func(time.Time) { g.ticking = false }) })
	}
}

// isRoundDue reports whether the parties that are at least so urgent have waited enough.
func (q *queue) isRoundDue(fs *fileSystem, urgency item.Urgency, now time.Time) bool {
	var all party
	var first *party
	for _, p := range fs.gathering.parties {
		if p.urgency <= urgency {
			all.answers, all.checks, all.weight = all.answers+p.answers, all.checks+p.checks, all.weight+p.weight
		}
		if p.urgency == urgency && (first == nil || p.since.Before(first.since)) {
			first = p
		}
	}
	if first == nil {
		return false
	}
	switch waited := now.Sub(first.since); {
	case waited >= longestGathering, waited >= urgentGathering && urgency == item.Demand:
		return true
	case all.answers >= min(max(fs.gathering.answers/4, firstRound), largestRound), all.weight >= q.mostUnchecked/2:
		return true
	}
	// Askers have only so much under way, and ask for more once they are answered. If they have much, that
	// should be before storage runs out of their work. The prover asks on without its answers.
	backlog, awaited := fs.backlog(urgency), all.answers-all.checks
	return backlog == 0 || awaited >= firstRound && awaited >= 2*backlog
}

// backlog counts the entries and listings that are at least so urgent, and that storage has yet to answer.
func (fs *fileSystem) backlog(urgency item.Urgency) (fetches int) {
	for u := range urgency + 1 {
		fetches += fs.waiting[u][operations].Len()
	}
	for place := fs.out.Front(); place != nil; place = place.Next() {
		if t := place.Value.(*turn); t.urgency <= urgency && !isRange(t.key) {
			fetches++
		}
	}
	return fetches
}

// beginRound begins one for the parties that are at least so urgent. The caller holds the queue's lock.
func (r *Root) beginRound(fs *fileSystem, urgency item.Urgency) {
	g := &fs.gathering
	atOnce := min(max(2*fs.calls.Size(), fewLooks), fs.calls.Max-fs.calls.Used())
	round := storage.Round{AtOnce: int(max(atOnce, 1)), Patience: max(roundPatience, fs.calls.UsualWait())}
	var parties []*party
	g.parties = slices.DeleteFunc(g.parties, func(p *party) bool {
		if p.urgency <= urgency {
			parties = append(parties, p)
		}
		return p.urgency <= urgency
	})
	for _, p := range parties {
		round.Ways, round.Urgent = append(round.Ways, p.way), round.Urgent || p.urgency == item.Demand
		delete(g.byWay, p.way)
	}
	r.Scheduler.After(0, func() {
		verdict := r.Storage.Check(r.ctx, round)
		for _, p := range parties {
			p.checked.fire(verdict(p.way))
		}
	})
}
