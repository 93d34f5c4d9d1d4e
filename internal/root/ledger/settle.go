package ledger

import (
	"slices"

	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/peer/topology"
)

// When a leader is deposed, its successor must assume the worst of its last
// grants: that those in the log were used, and under a floor, that others were
// too. A former leader that still has its Memory knows better, and reports it. So a
// partition that has healed has cost no fetch that was not made. A member that comes
// back with its Memory has all that was granted, and so can at least lift the floor.

// A report lists the grants that were not committed when a term ended.
type report struct {
	term   term
	grants []grant
}

type grant struct {
	id   counter
	end  int // of its entry
	used bool
}

// maxReport is the most grants that fit a message. A leader makes nothing like
// as many before it finds that it has no quorum.
const maxReport = MaxValue / 32

func (l *leader) markUsed(id counter, end int) {
	if i, ok := slices.BinarySearchFunc(l.recent, end, func(g grant, end int) int { return g.end - end }); ok && l.recent[i].id == id {
		l.recent[i].used = true
	}
}

// uncommittedGrants returns the first grants in the log that may have been used on
// the word of the members alone.
func (c *Core) uncommittedGrants() (grants []grant) {
	if !c.mayGoFast() {
		return nil
	}
	latest := map[counter]int{} // where each item's first grant ends, unless it was refunded
	for start, e := range c.log.entries(c.log.committed()) {
		if e.kind() != entryCount {
			continue
		}
		if id, count := e.count(); count <= 1 {
			latest[id] = count * (start + len(e))
		}
	}
	for id, end := range latest {
		if end > 0 {
			grants = append(grants, grant{id, end, true})
		}
	}
	slices.SortFunc(grants, func(a, b grant) int { return a.end - b.end })
	return grants
}

// sendReports sends the leader of t what is owed, now and then until it answers.
func (c *Core) sendReports(t term) {
	if len(c.reports) == 0 || c.now < c.reportAt {
		return
	}
	c.reportAt = c.now + retryAfter
	c.reports = slices.DeleteFunc(c.reports, func(r report) bool { return len(r.grants) > maxReport })
	for _, r := range c.reports {
		var w wire.Writer
		for _, g := range r.grants {
			w = w.Bytes(g.id[:]).Uint(uint64(g.end)).Bool(g.used)
		}
		c.send(t.leader(), message{kind: settle, round: round{roundID: roundID{term: r.term}}, data: w})
	}
}

func (c *Core) onSettle(from topology.Node, m *message) {
	r, w := report{term: m.round.term}, wire.NewReader(m.data)
	for w.More() {
		var id counter
		copy(id[:], w.Bytes())
		r.grants = append(r.grants, grant{id, w.Below(maxMemory), w.Bool()})
	}
	if w.Close() == nil && c.Leading() && r.term < c.round.term {
		if c.mayReport(from, r.term) {
			c.settle(r)
		}
		c.tell(from, settled, r.term)
	}
}

// mayReport reports whether a node's account of a term is whole, and of any use.
func (c *Core) mayReport(node topology.Node, t term) bool {
	for _, last := range slices.Backward(c.log.configs) {
		if last.term == t && c.log.config().floorFor == t {
			return last.has(node)
		}
	}
	return node == t.leader()
}

func (c *Core) forgetReport(t term) {
	c.reports = slices.DeleteFunc(c.reports, func(r report) bool { return r.term == t })
}

// settle corrects the counts by a report. The order of the entries makes it safe
// for any part of them to be lost: no refund is made twice, and the floor goes last.
func (c *Core) settle(r report) {
	if c.index.settled[r.term] || !c.append(newEntry(entrySettled, wire.Writer{}.Uint(uint64(r.term)))) {
		return
	}
	survived := c.log.shared([]mark{{r.term, maxMemory}})
	for _, g := range r.grants {
		switch count := int(c.index.counts[g.id].granted); {
		case g.used && g.end > survived && c.log.config().floor > 0: // with no floor, none was lost
			c.append(countEntry(entryCount, g.id, count+1))
		case !g.used && g.end <= survived && count > 0:
			c.append(countEntry(entryCount, g.id, count-1))
		}
	}
	if next := c.log.config(); next.floorFor == r.term && !c.full {
		next.floor, next.floorFor = 0, 0
		c.append(next.entry())
	}
}
