package root

import (
	"context"
	"slices"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/storage"
)

// On storage that goes by paths, an answer is validated only by looks at the directories above it, and one look serves
// every answer that came before it began. So entries and listings leave the queue when storage has answered them, and
// wait for a round of looks, while storage has other work that is as urgent. Chunks and pieces do not: they share the
// looks of their file's stat. See journal/shared-looks.md.

// longestGathering is the most that an answer of each urgency waits for its round to begin. What is
// fetched ahead is often a link in a chain, such as a directory, and a chain waits at each link.
var longestGathering = [...]time.Duration{
	item.Demand: 10 * time.Millisecond,
	item.Ahead:  50 * time.Millisecond,
	item.Idle:   500 * time.Millisecond,
	filler:      500 * time.Millisecond,
}

const (
	// gatherTick is how often the answers that wait are gone through.
	gatherTick = 5 * time.Millisecond
	// A round of goodRound answers is worth beginning while storage still has others, and one of fullRound always begins.
	goodRound, fullRound = 64, 1024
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
	// Of its answers, checks are the validator's. weight is that of all.
	answers, checks int
	weight          int64
	// checked happens with the round's verdict.
	checked event
}

// A gathering is the parties of one file system whose round has yet to begin. The queue's lock guards it.
type gathering struct {
	parties []*party
	byWay   map[storage.Way]*party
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
	if c := r.questionOf(f.key); c != nil {
		c.answered.fire(nil)
	}
	urgency, isCheck := f.turn.urgency, f.suffices != nil
	if isCheck { // it is of no use before the rest of its run
		urgency = min(urgency+1, filler)
	}
	// After a check, storage only seems to have run out of work, until the validator has begun the next.
	var p *party
	r.gather(fs, isCheck, func(now time.Time) { p = fs.gathering.join(way, urgency, weight, isCheck, now) })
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
	again := &turn{key: f.key, urgency: urgency, needsNoReplica: true}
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
	p.answers, p.weight = p.answers+1, p.weight+weight
	if isCheck {
		p.checks++
	}
	return p
}

func (p *party) hurry(urgency item.Urgency, now time.Time) {
	if urgency < p.urgency {
		p.urgency, p.since = urgency, now
	}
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
	// Askers have only so much under way, and ask for more once they are answered. The validator asks on without its answers.
	waited, awaited := now.Sub(first.since), all.answers-all.checks
	queued, out := fs.backlog(urgency)
	switch {
	case queued+out == 0, waited >= longestGathering[urgency]:
		return true
	case all.answers >= fullRound, all.weight >= q.mostUnchecked/2:
		return true
	case queued == 0 && all.checks == 0: // storage has room for more than askers have left
		return waited >= longestGathering[item.Ahead]
	}
	return awaited >= max(2*(queued+out), goodRound) // so that they ask again before it runs out of their work
}

// backlog counts the entries and listings that are at least so urgent, and wait for their turn or are at storage.
func (fs *fileSystem) backlog(urgency item.Urgency) (queued, out int) {
	for u := range urgency + 1 {
		queued += fs.waiting[u][operations].Len()
	}
	for place := fs.out.Front(); place != nil; place = place.Next() {
		if t := place.Value.(*turn); t.urgency <= urgency && !isRange(t.key) {
			out++
		}
	}
	return queued, out
}

// beginRound begins one for the parties that are at least so urgent. The caller holds the queue's lock.
func (r *Root) beginRound(fs *fileSystem, urgency item.Urgency) {
	g := &fs.gathering
	atOnce := min(max(2*fs.calls.Size(), fewLooks), fs.calls.Max) // beside the window, which may stay full for as long as the round
	round := storage.Round{AtOnce: int(atOnce), Patience: max(roundPatience, fs.calls.UsualWait())}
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
