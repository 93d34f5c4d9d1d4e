package sim

import (
	"time"

	"kestrel.example/treecache/internal/cache/ordered"
	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/item"
)

// A cache models the store: it evicts the oldest copy in transit.
type cache struct {
	// refusing says that it keeps nothing more, as when its disk has stalled.
	refusing bool
	node     *node
	size     int64
	crowded  bool
	copies   map[item.ID]*cached // nil for an item that was evicted
	marks    map[item.ID]store.Marks
	classes  [store.Last + 1]ordered.Map[item.ID, *cached]
	bytes    [store.Last + 1]int64
}

type cached struct {
	id    item.ID
	class store.Class
	holds int
	// reprieves is how often it may yet escape eviction, as a chunk that is owed.
	reprieves int
	// stuck says that it is on a disk that has stalled.
	stuck bool
	// read counts the bytes of a chunk that a kernel here has had, or that were cut from it.
	read int
}

func newCache(n *node) *cache {
	return &cache{node: n, size: n.setup.cache, copies: map[item.ID]*cached{}, marks: map[item.ID]store.Marks{}}
}

func (c *cache) file(e *cached, class store.Class) {
	e.class = class
	c.classes[class].Push(e.id, e)
	c.bytes[class] += int64(c.node.sizes[e.id])
}

func (c *cache) unfile(e *cached) {
	c.classes[e.class].Delete(e.id)
	c.bytes[e.class] -= int64(c.node.sizes[e.id])
}

func (c *cache) kept() int64 { return c.bytes[store.Last] }

func (c *cache) put(id item.ID) *cached {
	if e := c.copies[id]; e != nil {
		e.stuck = false
		return e
	}
	size := c.size
	// A root may have all that is not kept shielded, and must still receive.
	for held := 0; c.bytes[store.Transit]+c.kept()+int64(c.node.sizes[id]) > size && held < c.classes[store.Transit].Len(); {
		e := c.classes[store.Transit].Oldest()
		if held++; e.holds == 0 {
			held = 0
		}
		if c.unfile(e); e.holds > 0 || e.reprieves > 0 {
			e.reprieves = max(e.reprieves-1, 0)
			c.file(e, store.Transit)
		} else {
			c.copies[e.id] = nil
		}
	}
	c.copies[id] = &cached{id: id}
	c.file(c.copies[id], store.Transit)
	return c.copies[id]
}

// stall has all that is cached go to a disk that does not answer, or come back.
func (c *cache) stall(stalled bool) {
	for _, e := range c.copies {
		if e != nil {
			e.stuck = stalled
		}
	}
}

func (c *cache) Lists(id item.ID) bool    { return c.copies[id] != nil }
func (c *cache) InMemory(id item.ID) bool { return c.Lists(id) && !c.copies[id].stuck }
func (c *cache) DiskIsBusy() bool         { return false }
func (c *cache) NoteCrowdedJob()          { c.crowded = true }
func (c *cache) Pass(item.ID)             {}
func (c *cache) Memory() int64            { return c.size }
func (c *cache) Room() int64              { return c.size }
func (c *cache) Keepable() int64          { return c.size / 4 * 3 }
func (c *cache) Footprint(size int) int64 { return int64(size) }
func (c *cache) Release(id item.ID)       { c.setClass(id, store.Transit) }

func (c *cache) noteRead(chunk item.Key, bytes int) { c.copies[salt.ID(chunk)].read += bytes }

func (c *cache) Unfinished(id item.ID) bool {
	return c.Lists(id) && 0 < c.copies[id].read && c.copies[id].read < item.ChunkSize
}

func (c *cache) Owe(id item.ID, owed bool) {
	if e := c.copies[id]; e != nil && owed {
		e.reprieves = 3
	} else if e != nil {
		e.reprieves = 0
	}
}

func (c *cache) Evicted(id item.ID) bool {
	e, known := c.copies[id]
	return known && e == nil
}

func (c *cache) Load(id item.ID, done func(bool)) {
	c.node.later(time.Millisecond, func() { done(c.InMemory(id)) })
}

func (c *cache) Cut(slice item.Key, done func(bool)) {
	c.node.later(0, func() {
		ok := c.InMemory(salt.ID(slice.Chunk()))
		if ok {
			c.noteRead(slice.Chunk(), c.node.sizes[salt.ID(slice)])
			c.put(salt.ID(slice))
		}
		done(ok)
	})
}

func (c *cache) Size(id item.ID) int {
	if c.Lists(id) {
		return c.node.sizes[id]
	}
	return 0
}

func (c *cache) Class(id item.ID) store.Class {
	if c.Lists(id) {
		return c.copies[id].class
	}
	return store.Transit
}

func (c *cache) Marks(id item.ID) store.Marks { return c.marks[id] }

func (c *cache) Mark(id item.ID, marks store.Marks) {
	if c.Lists(id) {
		c.marks[id] |= marks
	}
}

func (c *cache) Keep(id item.ID, done func(bool)) {
	c.node.later(0, func() { done(!c.refusing && c.setClass(id, store.Last)) })
}

func (c *cache) setClass(id item.ID, class store.Class) bool {
	e := c.copies[id]
	if e == nil || class >= store.Last && e.class < store.Last && c.kept()+int64(c.Size(id)) > c.Keepable() {
		return false
	}
	c.unfile(e)
	c.file(e, class)
	return true
}

func (c *cache) Kept() (ids []item.ID) {
	for id := range c.classes[store.Last].All() {
		ids = append(ids, id)
	}
	return ids
}
