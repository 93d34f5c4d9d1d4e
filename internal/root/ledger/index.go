package ledger

import (
	"encoding/binary"

	"kestrel.example/treecache/internal/item"
)

// An index is what a log adds up to. Only the members build one, since only
// they are likely to lead.
type index struct {
	end         int // how much of the log it covers
	truncations int // the log's, when the index was begun
	counts      map[counter]count
	values      map[item.ID]int // where each value's entries start
	settled     map[term]bool
	// floor is the last config's, and floors counts how often one has been set.
	floor  int
	floors int32
	parts  int // the size of the parts just before end
}

// A count is what the leader knows of one item's fetches.
type count struct {
	granted int32
	// logged can be ahead of granted, if the limit is high: see Core.Grant.
	logged int32
	// floors is the index's when the item got its first count.
	floors int32
	// refundable says that the last grant was made in this term.
	refundable bool
}

func newIndex() *index {
	return &index{counts: map[counter]count{}, values: map[item.ID]int{}, settled: map[term]bool{}}
}

// updateIndex takes in some more of the log, if this node needs an index. Millions
// of entries take seconds, and heartbeats must go on meanwhile.
func (c *Core) updateIndex() {
	const slice = 256 << 10
	if c.leader == nil && !c.member() {
		c.index = nil
		return
	}
	if c.index == nil || c.index.truncations != c.log.truncations {
		c.index = newIndex()
		c.index.truncations = c.log.truncations
	}
	if c.index.update(c.log, c.index.end+slice); c.index.end < c.log.end() {
		c.wakeAt(c.now)
	}
}

// update takes in the entries of l that start before an offset.
func (x *index) update(l *log, before int) {
	for start, e := range l.entries(x.end) {
		if start >= before {
			return
		}
		x.end = start + len(e)
		parts := 0
		switch e.kind() {
		case entryConfig:
			floor := readConfig(e, start).floor
			if floor > x.floor {
				x.floors++
			}
			x.floor = floor
		case entryCount, entryExactCount:
			id, n := e.count()
			c := x.counts[id]
			if c.logged == 0 {
				c.floors = x.floors
			}
			if e.kind() == entryExactCount {
				c.floors = x.floors - 1
			}
			x.counts[id] = count{granted: int32(n), logged: int32(n), floors: c.floors}
		case entryPart:
			parts = x.parts + len(e)
		case entryValue:
			id, _ := e.value()
			x.values[id] = start - x.parts
		case entrySettled:
			t, _ := binary.Uvarint(e.body())
			x.settled[term(t)] = true
		case entryBlank:
		}
		x.parts = parts
	}
}

// spent returns how often an item may have been fetched, at most.
func (x *index) spent(id counter) int {
	c := x.counts[id]
	if c.logged > 0 && c.floors < x.floors {
		return int(c.granted) // its first grant is older than the floor, and so is not in doubt
	}
	return int(c.granted) + x.floor
}
