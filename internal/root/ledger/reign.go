package ledger

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"kestrel.example/treecache/internal/item/wire"
)

// batchSize is the most bytes in an entry or a message, unless it holds a single op.
const batchSize = 256 << 10

// A call is an op whose outcome somebody waits for. done is called once.
type call struct {
	op
	done func(error)
	came int // the reign's tick, for an intent
}

func (c *call) isIntent() bool { return c.kind == opIntend }

func finish(calls []*call, err error) {
	for _, c := range calls {
		c.done(err)
	}
}

// A reign is what a node knows only while it is the root.
type reign struct {
	*seat
	now    int
	heard  map[identity]int // when each member last answered
	thrift thrift

	postponed []*call   // intents that are not proposed while an heir is away
	proposed  [][]*call // one for each entry with ops that is not yet applied, in order
	copying   []held    // publications that wait for a second machine, in order
	intents   []held    // intents that wait for every heir, in order

	version   uint64 // of the members, when last seen
	changed   int    // when that was new
	changing  bool   // a change of members is proposed and not yet applied
	recruiter recruiter
}

// A held call has succeeded, and waits until more members hold its entry.
type held struct {
	index uint64
	*call
}

// takeUpTo splits off the calls in entries up to index.
func takeUpTo(index uint64, calls []held) (taken []*call, rest []held) {
	for len(calls) > 0 && calls[0].index <= index {
		taken = append(taken, calls[0].call)
		calls[0], calls = held{}, calls[1:]
	}
	return taken, calls
}

func (s *seat) beginReign() {
	s.log.Info("this node is the root", "term", s.applied.term)
	r := &reign{seat: s, heard: map[identity]int{}}
	r.recruiter.next = s.core.random.IntN(len(s.core.hosts))
	// Whoever missed the election has probably been silent for a while already.
	s.raft.WithProgress(func(id identity, _ raft.ProgressType, p tracker.Progress) {
		switch {
		case p.Match > 0:
		case id == s.lead:
			r.heard[id] = -patience
		default:
			r.heard[id] = -(lost - 3*second/4)
		}
	})
	s.reign = r
}

// endReign fails the calls in flight. Their entries may still be committed.
func (s *seat) endReign() {
	r := s.reign
	if r == nil {
		return
	}
	s.reign, s.lead = nil, s.id
	s.awaitElection()
	finish(r.postponed, ErrNotRoot)
	for _, calls := range r.proposed {
		finish(calls, ErrNotRoot)
	}
	for _, c := range slices.Concat(r.copying, r.intents) {
		c.done(ErrNotRoot)
	}
}

// propose takes new calls. A repeated grant starts as an intent.
func (r *reign) propose(calls []*call) {
	for _, c := range calls {
		if c.kind == opGrant && c.seen > 0 {
			c.kind, c.came = opIntend, r.now
		}
	}
	r.pack(r.postpone(calls))
}

// pack proposes calls in as few entries as it can.
func (r *reign) pack(calls []*call) {
	r.thrift.forAll = slices.ContainsFunc(calls, func(c *call) bool { return c.isIntent() || c.kind == opPublish })
	for len(calls) > 0 {
		data, n := calls[0].append(wire.Writer{}), 1
		for ; n < len(calls) && len(data)+len(calls[n].value) < batchSize; n++ {
			data = calls[n].append(data)
		}
		if err := r.raft.Propose(data); err != nil {
			finish(calls, ErrNotRoot)
			return
		}
		r.proposed, calls = append(r.proposed, calls[:n]), calls[n:]
	}
}

// committed answers the calls in the oldest proposed entry.
func (r *reign) committed(index uint64, outcomes []error) {
	calls := r.proposed[0]
	r.proposed[0], r.proposed = nil, r.proposed[1:]
	for i, c := range calls {
		switch {
		case c.kind == opPublish:
			r.copying = append(r.copying, held{index, c})
		case c.isIntent() && outcomes[i] == nil:
			r.intents = append(r.intents, held{index, c})
		default:
			c.done(outcomes[i])
		}
	}
}

func (r *reign) release() {
	r.releasePublications()
	waiting := r.postponed
	r.postponed = nil
	if calls := append(r.dueGrants(), r.postpone(waiting)...); len(calls) > 0 {
		r.pack(calls)
	}
}

// releasePublications answers those that a second machine holds, or all of them
// if no member on another machine is within reach.
func (r *reign) releasePublications() {
	if len(r.copying) == 0 {
		return
	}
	var copied uint64
	reachable := false
	for _, m := range r.members() {
		if m.host != r.core.hosts[r.core.self] && m.silence < patience {
			copied, reachable = max(copied, m.match), true
		}
	}
	if !reachable {
		copied = r.applied.index
	}
	var safe []*call
	safe, r.copying = takeUpTo(copied, r.copying)
	finish(safe, nil)
}

// follow reacts to what Raft has just done.
func (r *reign) follow() {
	if r.version != r.applied.version {
		r.version, r.changed, r.changing = r.applied.version, r.now, false
		seats := r.applied.seats()
		for id := range r.heard {
			if !slices.Contains(seats, id) {
				delete(r.heard, id)
				r.recruiter.former = append(r.recruiter.former, nodeOf(id))
			}
		}
		for _, id := range seats {
			if _, ok := r.heard[id]; !ok {
				r.heard[id] = r.now
			}
		}
		r.recall()
		r.govern()
	}
	r.release()
}

func (r *reign) tick() {
	r.now++
	r.sendDeferred()
	r.govern()
	r.search()
	r.release()
}

// hasMajority reports whether most voters have answered lately.
func (r *reign) hasMajority() bool {
	count := 0
	for _, id := range r.applied.voters {
		if id == r.id || r.now-r.heard[id] < patience {
			count++
		}
	}
	return count > len(r.applied.voters)/2
}

// members describes the council as the root sees it.
func (r *reign) members() (all roster) {
	r.raft.WithProgress(func(id identity, _ raft.ProgressType, p tracker.Progress) {
		m := member{id: id, host: r.core.hosts[nodeOf(id)], voter: !p.IsLearner, match: p.Match, root: id == r.id}
		m.current = p.State == tracker.StateReplicate && p.Match+nearly >= r.applied.index
		if r.gone[id] || id == vacancy(nodeOf(id)) {
			m.silence = forever
		} else if !m.root {
			m.silence = r.now - r.heard[id]
		}
		all = append(all, m)
	})
	return all
}
