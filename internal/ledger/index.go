package ledger

import (
	"slices"

	"kestrel.example/treecache/internal/item"
)

// An index is what a log adds up to: in Raft's terms, the state machine. Only the
// leader and its standbys build one. It takes in entries before they are committed,
// and so is thrown away if the log is truncated.
type index struct {
	end         int // how much of the log it covers
	truncations int // the log's, when the index was begun
	counts      map[counter]count
	values      map[item.ID]place
	grants      int32 // how many it has taken in; it may wrap around
	settled     map[term]bool
	parts       int // the size of the entryParts just before end
}

// A count is what the leader knows of one item's fetches.
type count struct {
	// logged is the sum of its entries. Of those, this leader has yet to hand out unused.
	logged, unused int32
	// latest is the index's count of grants at its last.
	latest int32
	// refundable says that the last grant was made by this leader.
	refundable bool
}

// A place is where a value's entries start in the log. A published value stays
// hidden until the log is committed up to shownAt.
type place struct{ start, shownAt int }

func newIndex(l *log) *index {
	return &index{truncations: l.truncations, counts: map[counter]count{}, values: map[item.ID]place{}, settled: map[term]bool{}}
}

// updateIndex takes in some more of the log, if this node needs an index. Millions
// of entries take seconds, and heartbeats must go on meanwhile.
func (c *Core) updateIndex() {
	const slice = 256 << 10
	if c.leader == nil && !slices.Contains(c.view.Members, c.cfg.Self) {
		c.index = nil
		return
	}
	if c.index == nil || c.index.truncations != c.log.truncations {
		c.index = newIndex(c.log)
	}
	c.index.update(c.log, c.index.end+slice)
	if c.index.end < c.log.end() {
		c.wakeAt(c.now)
	}
}

// update takes in the entries of l that start before an offset.
func (x *index) update(l *log, before int) {
	for start, e := range l.entries(x.end, before) {
		parts := 0
		switch e.kind() {
		case entryCount:
			of, grants := e.count()
			n := x.counts[of]
			if grants > 0 {
				x.grants++
				n.latest = x.grants
			}
			x.counts[of] = count{logged: n.logged + int32(grants), unused: n.unused, latest: n.latest}
		case entryPart:
			parts = x.parts + len(e)
		case entryValue:
			id, _ := e.value()
			x.values[id] = place{start: start - x.parts}
		case entrySettled:
			x.settled[e.term()] = true
		case entryTerm, entryAdmit:
		}
		x.end, x.parts = start+len(e), parts
	}
}
