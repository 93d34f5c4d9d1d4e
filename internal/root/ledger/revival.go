package ledger

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

// When most voters have come back as somebody else, Raft can never elect again,
// and one survivor carries the ledger into a new council. It may lack entries
// that only the lost ones held, so a root proposes an item's second or third
// grant only once every heir holds its intent to. An heir makes up for what it
// may lack by counting every intent as a grant, and every item as fetched. Any
// other new root ignores intents, so a root that is lost while it waits for an
// heir has spent nothing.

// heirs returns the members that may revive the council, in their order.
func (b base) heirs() []identity {
	if len(b.voters) == 1 {
		return slices.Sorted(slices.Values(b.seats()))
	}
	return slices.Sorted(slices.Values(b.voters))
}

// heirs describes the heirs as the root sees them.
func (r *reign) heirs() roster {
	ids := r.applied.heirs()
	return slices.DeleteFunc(r.members(), func(m member) bool { return !slices.Contains(ids, m.id) })
}

// mayIntend reports whether every heir is there to take c. An item's last fetch is
// often wanted because of the very crash that has taken heirs away, and a revival
// would spend it. So for that one, each must have answered since the call came.
func (r *reign) mayIntend(c *call, heirs roster) bool {
	last := c.seen == MaxFetches-1
	return !slices.ContainsFunc(heirs, func(m member) bool { return !m.ready() || last && r.now-m.silence <= c.came })
}

// postpone sets intents aside while an heir may be away, and returns the other calls.
// One that waited in the log would be spent if a revival came meanwhile.
func (r *reign) postpone(calls []*call) (now []*call) {
	if !slices.ContainsFunc(calls, (*call).isIntent) {
		return calls
	}
	heirs := r.heirs()
	for _, c := range calls {
		if c.isIntent() && !r.mayIntend(c, heirs) {
			r.postponed = append(r.postponed, c)
		} else {
			now = append(now, c)
		}
	}
	return now
}

// dueGrants turns the intents that every heir holds into grants, to be proposed.
func (r *reign) dueGrants() (grants []*call) {
	if len(r.intents) == 0 {
		return nil
	}
	everywhere := uint64(math.MaxUint64)
	for _, m := range r.heirs() {
		everywhere = min(everywhere, m.match)
	}
	grants, r.intents = takeUpTo(everywhere, r.intents)
	for _, c := range grants {
		c.kind = opGrant
	}
	return grants
}

// mayRevive reports whether the council is dead for good, and this is the first
// heir that is left. No two members can both find so.
func (s *seat) mayRevive() bool {
	gone := func(id identity) bool { return s.gone[id] }
	voters, heirs := slices.DeleteFunc(slices.Clone(s.applied.voters), gone), slices.DeleteFunc(s.applied.heirs(), gone)
	return len(voters) <= len(s.applied.voters)/2 && slices.Index(heirs, s.id) == 0 && s.core.news.version <= s.applied.version
}

// tickRevival is for a member that has no leader. It leaves time for news that
// the members have changed.
func (s *seat) tickRevival() {
	if s.orphaned++; !s.mayRevive() {
		s.orphaned = 0
	}
	if s.orphaned >= grace {
		s.revive()
	}
}

func (s *seat) revive() {
	s.log.Warn("most of the ledger's members have restarted, so every file now counts as fetched once")
	last, term := s.lastIndex(), max(s.hard.GetTerm(), s.core.news.Term)
	unapplied, _ := s.Entries(s.applied.index+1, last+1, math.MaxUint64) // fails only if there are none
	for _, e := range unapplied {
		if !isChange(e) {
			s.book.enter(e.GetIndex(), e.GetTerm(), e.GetData())
		}
	}
	s.book.enter(last+1, term, op{kind: opChargeAll}.append(nil))
	former := s.applied.seats()
	charter := base{index: last + 1, term: term, version: last + 1, voters: []identity{s.id}}
	s.council = xxh3.Hash(charter.encode()) | 1
	s.reset(charter)
	if err := s.survive(s.checkpoint()); err != nil {
		s.core.fail(err)
		return
	}
	s.core.seat = newSeat(s.core, s.store)
	s.core.seat.campaign()
	s.core.settle()
	for _, id := range former {
		s.core.ask(nodeOf(id)) // they are the first recruits, and until then there is one copy
	}
}
