package ledger

import (
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/topology"
)

// The core's only clock is the tick. Durations in this package count ticks.
const (
	tickEvery = 50 * time.Millisecond
	second    = int(time.Second / tickEvery)
)

// A core makes all of one node's decisions. It has no lock, clock or socket:
// events come in as calls, and messages gather in the outbox. Given the same
// events, disk and random source, it does the same.
type core struct {
	*layout
	self        topology.Node
	incarnation uint64
	disk        disk
	random      *rand.Rand
	log         *slog.Logger

	id       identity
	news     News
	founding *founding // while this is a founder that is free and has no news
	seat     *seat     // once id has taken part in Raft
	outbox   []packet

	reluctant bool // to be the root
}

type packet struct {
	to  topology.Node
	msg []byte
}

func newCore(self topology.Node, incarnation uint64, l *layout, d disk, random *rand.Rand, log *slog.Logger) *core {
	c := &core{
		layout: l, self: self, incarnation: incarnation, disk: d, random: random, log: log,
		id:   drawIdentity(self, random),
		news: News{Root: topology.None, Members: l.founders},
	}
	s := c.newStore()
	switch err := s.load(len(l.hosts)); {
	case err == nil:
		c.id = s.id
		c.seat = newSeat(c, s)
		c.seat.resume()
	case !errors.Is(err, fs.ErrNotExist):
		log.Warn("discarding the ledger's state on disk", "why", err)
		c.wipe()
	}
	if rank := slices.Index(l.founders, self); rank >= 0 && c.free() {
		c.founding = &founding{rank: rank, answers: map[topology.Node]answer{}}
		c.canvass()
		c.considerFounding()
	}
	c.settle()
	return c
}

func (c *core) newStore() *store {
	s := &store{disk: c.disk, log: c.log, incarnation: c.incarnation, id: c.id, book: newBook(c.disk)}
	s.reset(base{})
	return s
}

func (c *core) free() bool    { return c.seat == nil || !c.seat.bound }
func (c *core) dormant() bool { return c.seat == nil && c.founding == nil }
func (c *core) leading() bool { return c.seat != nil && c.seat.reign != nil }

func (c *core) send(to topology.Node, m message) {
	if to != c.self {
		c.outbox = append(c.outbox, packet{to, m.encode()})
	}
}

func (c *core) hello() hello { return hello{id: c.id, free: c.free(), news: c.news} }

// helloAbout answers a node that takes id for this one's identity.
func (c *core) helloAbout(id identity) hello {
	h := c.hello()
	if id != c.id {
		h.gone = id
	}
	return h
}

func (c *core) ask(n topology.Node) {
	h := c.hello()
	h.ask = true
	c.send(n, h)
}

func (c *core) tick() {
	if c.founding != nil {
		c.tickFounding()
	}
	if c.seat != nil {
		c.seat.tick()
	}
	c.settle()
}

func (c *core) receive(from topology.Node, msg []byte) {
	m, err := decode(from, msg, len(c.hosts))
	if err != nil {
		c.log.Warn("dropping a ledger message", "from", from, "err", err)
		return
	}
	switch m := m.(type) {
	case hello:
		c.onHello(from, m)
	case raftMessage:
		c.onRaft(from, m)
	case inquiry:
		c.send(from, c.helloAbout(m.id))
	default:
		if c.seat != nil {
			c.seat.receive(from, m)
		}
	}
	c.settle()
}

func (c *core) onHello(from topology.Node, h hello) {
	c.hear(h.news)
	if h.ask {
		c.send(from, c.hello())
	}
	if c.founding != nil {
		c.founding.answers[from] = answer{id: h.id, free: h.free, at: c.founding.now}
		c.considerFounding()
	}
	if s := c.seat; s != nil && slices.Contains(s.applied.seats(), h.gone) {
		s.gone[h.gone] = true
	}
	if c.leading() {
		c.seat.reign.onHello(h)
	}
}

// onRaft lets a message through to the seat if it is for this identity and for
// the one council that this node may serve. A free node takes a seat for it.
func (c *core) onRaft(from topology.Node, m raftMessage) {
	reply := c.helloAbout(m.GetTo())
	if reply.gone != 0 || c.news.Term > 0 && m.council != c.news.council || !c.free() && m.council != c.seat.council {
		c.send(from, reply)
		return
	}
	if !c.free() && c.news.Term > 0 && !slices.Contains(c.news.seats, m.GetFrom()) {
		c.send(from, reply) // the sender may not know that it was removed
	}
	if c.seat == nil || c.seat.council != m.council {
		c.sit(m.council, base{})
	}
	if c.founding != nil && m.GetType() != pb.MsgPreVote { // a deaf node sends those for ever
		c.founding.yield()
	}
	c.seat.step(m.Message)
}

// sit gives a free identity a seat in council. It keeps its term and vote.
func (c *core) sit(council uint64, b base) {
	s := c.newStore()
	if c.seat != nil {
		s.hard, s.resumable = c.seat.hard, c.seat.resumable
		c.seat.close()
	}
	s.council = council
	s.reset(b)
	c.seat = newSeat(c, s)
}

// hear keeps n if it is newer, and gives up a seat that it shows to be void.
func (c *core) hear(n News) {
	if !n.newer(c.news) {
		return
	}
	c.news, c.founding = n, nil
	switch s := c.seat; {
	case s == nil:
	case s.council != n.council && s.bound:
		c.leave("another council has taken its place")
	case s.council != n.council:
		c.sit(n.council, base{})
	case s.bound && n.version >= s.applied.version && !slices.Contains(n.seats, c.id):
		c.leave("the council has let this node go")
	case s.reign != nil && n.Term > s.applied.term:
		s.abdicate()
	}
}

// settle does the work that Raft has ready, until there is none.
func (c *core) settle() {
	for c.seat != nil && c.seat.raft.HasReady() {
		s := c.seat
		if err := s.advance(); err != nil {
			c.fail(err)
			return
		}
		if s.bound {
			c.founding = nil
		}
		if s.applied.index > charterIndex {
			c.hear(s.report())
		}
		if c.leading() {
			s.reign.follow()
		}
	}
}

// fail gives up a seat whose disk cannot be trusted.
func (c *core) fail(err error) {
	c.log.Error("the ledger's disk has failed", "err", err)
	c.leave("its disk has failed")
}

// leave drops the seat and the identity, for good. To the council that is a
// crash, so it is always safe.
func (c *core) leave(why string) {
	c.log.Info("leaving the council", "why", why)
	c.stop()
	c.wipe()
	c.id = drawIdentity(c.self, c.random)
}

func (c *core) wipe() {
	if err := errors.Join(c.disk.remove(walFile), c.disk.remove(bookFile)); err != nil {
		c.log.Warn("cannot remove the ledger's old state", "err", err)
	}
}

// stop makes the core dormant and leaves its disk as it is.
func (c *core) stop() {
	if c.seat != nil {
		c.seat.endReign()
		c.seat.close()
	}
	c.seat, c.founding = nil, nil
}

func (c *core) propose(calls []*call) {
	if !c.leading() {
		finish(calls, ErrNotRoot)
		return
	}
	c.seat.reign.propose(calls)
	c.settle()
}

func (c *core) fetches(id item.ID) int {
	if c.seat == nil {
		return 0
	}
	return c.seat.book.count(id)
}

func (c *core) published(id item.ID) ([]byte, bool) {
	if c.seat == nil {
		return nil, false
	}
	e, ok := c.seat.book.values[id]
	if !ok {
		return nil, false
	}
	value, err := c.seat.book.value(e)
	if err != nil {
		c.fail(err)
	}
	return value, err == nil
}
