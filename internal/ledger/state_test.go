package ledger

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"log/slog"
	"maps"
	"slices"

	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/topology"
)

// A state is a whole job in the search: real Cores, and the messages between them.
// Successive states share the nodes that have not changed.
type state struct {
	*bounds
	nodes []*process
	// requests has each node's open request to each other, and notes its last rejoin and settle.
	// Each may be delivered at any time, or never, which stands for every pause and partition.
	requests, notes []*letter
	// reply is the answer to the request that is being delivered.
	reply *letter
	// held is a message that outlives its successors, and the processes at both its ends.
	held *letter
	used faults

	// committed is the longest log that any leader has committed, and fetched counts each item's fetches.
	committed []byte
	fetched   [2]int
	violation string
	trail     *trail
}

type process struct {
	*Core
	granting []int // the item that each of its waiters will fetch, or noItem
}

const noItem = -1

type letter struct {
	from, to int
	message
}

type trail struct {
	before *trail
	action action
}

func (t *trail) String() string {
	if t == nil {
		return ""
	}
	return fmt.Sprint(t.before, "\n", t.action)
}

// start runs a new process on node i.
func (s *state) start(i int, memory Region) {
	s.nodes[i] = &process{Core: NewCore(Config{
		Self: topology.Node(i), Hosts: make([]string, s.size), MaxFetches: 1, Region: memory, fanOut: s.fanOut, maxReserved: 1,
		Incarnation: uint32(s.used.reboots+s.used.restarts) << 24, Log: slog.New(slog.DiscardHandler),
	}, idleTimeout)}
	s.nodes[i].updateIndex()
	s.notes[2*i], s.notes[2*i+1] = nil, nil
	for other := range s.size { // its connections have ended
		s.requests[i*s.size+other], s.requests[other*s.size+i] = nil, s.requests[other*s.size+i].question()
	}
	s.on(i, func(*process) {})
}

// question returns a request as it would be repeated: without its data.
func (l *letter) question() *letter {
	if l == nil {
		return nil
	}
	repeat := *l
	repeat.prev, repeat.data = mark{}, nil
	return &repeat
}

// on gives a copy of node i an event, and then enough time to repeat itself and to
// pass up what it has. No longer timeout runs out, unless the search chooses that.
func (s *state) on(i int, event func(*process)) {
	p := s.nodes[i].clone()
	s.nodes[i] = p
	p.cfg.Send = func(to topology.Node, msg []byte) { s.send(i, int(to), msg) }
	if p.leader != nil {
		for w := range p.leader.waiters {
			p.leader.waiters[w].done = s.answer(p)
		}
	}
	p.holdTimers()
	event(p)
	p.step()
	p.holdTimers()
	p.now += retryAfter
	p.step()
	for to := range s.size {
		if at := i*s.size + to; s.requests[at] != nil && s.requests[at].round.roundID != p.round.roundID {
			s.requests[at] = nil
		}
	}
	if !s.refunds {
		p.reports = nil
	}
	s.check(p)
}

// call has node i make a call, on whose success it fetches an item.
func (s *state) call(i, item int, start func(*process, func(error))) {
	s.on(i, func(p *process) {
		waits := true
		start(p, func(err error) { waits = false; s.fetch(item, err) })
		if waits {
			p.granting = append(p.granting, item)
			p.leader.waiters[len(p.leader.waiters)-1].done = s.answer(p)
		}
	})
}

// answer returns what p does with the outcome of its oldest call that waits.
func (s *state) answer(p *process) func(error) {
	return func(err error) {
		s.fetch(p.granting[0], err)
		p.granting = p.granting[1:]
	}
}

func (s *state) fetch(item int, refused error) {
	if refused == nil && item != noItem {
		s.fetched[item]++
	}
}

// check holds a leader against all that was committed or fetched before.
func (s *state) check(p *process) {
	if slices.Max(s.fetched[:]) > 1 {
		s.violation = "an item was fetched too often"
	}
	if !p.serving() {
		return
	}
	own := p.log.bytes()[:p.leader.committed]
	switch {
	case bytes.HasPrefix(own, s.committed):
		s.committed = own
		for n, fetches := range s.fetched {
			if p.Fetches(idOf(n)) < fetches {
				s.violation = "the leader does not know of a fetch"
			}
		}
	case !bytes.HasPrefix(s.committed, own):
		s.violation = "two leaders committed different logs"
	}
}

func (s *state) send(from, to int, msg []byte) {
	l := &letter{from: from, to: to}
	if err := l.decode(msg, s.size); err != nil {
		panic(err)
	}
	switch at := from*s.size + to; {
	case l.kind == reply:
		if s.reply != nil && s.reply.from == from && s.reply.to == to { // any other is repeated when it is asked for
			s.reply = l
		}
	case l.kind == rejoin, l.kind == settle && s.refunds:
		s.notes[2*from+bit(l.kind == settle)] = l
	case l.kind == vote, l.kind == appendLog, l.kind == preVote && s.unsure:
		l.data = firstEntry(l.data) // so that a log can be left cut at any entry
		if old := s.requests[at]; old != nil && old.round.roundID == l.round.roundID && old.id == l.id {
			l.prev, l.data = old.prev, old.data // a repeat does not overtake the data
		}
		s.requests[at] = l
	}
}

func (p *process) holdTimers() {
	p.electAt, p.leaseUntil, p.rejoinAt, p.reportAt, p.deadline = never, 0, 0, 0, p.now
	p.progress.beganAt, p.progress.grewAt, p.progress.quorumAt, p.askedAt = p.now, p.now, p.now-lease, p.now-2*lease
	if p.leader != nil {
		p.leader.heartbeatAt, p.leader.thriftyAt = never, p.now+lease
	}
	for _, k := range p.children {
		if p.now-k.askedAt < patience {
			k.askedAt = p.now
		} else {
			k.askedAt = p.now - patience
		}
		k.sentAt = 0
	}
}

func (p *process) clone() *process {
	c, l := *p.Core, *p.log
	memory := &heap{slices.Clone(l.memory)}
	l.source, l.memory, l.starts = memory, memory.bytes, slices.Clone(l.starts)
	c.cfg.Region, c.log, c.parents, c.reports = memory, &l, slices.Clone(c.parents), slices.Clone(c.reports)
	c.children, c.asked, c.index = make(map[topology.Node]*child, len(p.children)), nil, nil
	for node, k := range p.children {
		c.children[node] = new(*k)
	}
	for _, k := range p.asked {
		c.asked = append(c.asked, c.children[k.node])
	}
	if p.leader != nil {
		c.leader, c.index = new(*p.leader), new(*p.index)
		c.leader.reserved = slices.Clone(p.leader.reserved)
		c.leader.waiters, c.index.counts, c.index.settled = slices.Clone(p.leader.waiters), maps.Clone(p.index.counts), maps.Clone(p.index.settled)
	}
	return &process{&c, slices.Clone(p.granting)}
}

var hashSeed = maphash.MakeSeed()

// fingerprint is the same for states that differ only in times, serial numbers and standbys.
func (s *state) fingerprint() uint64 {
	w := &digest{s, make(wire.Writer, 0, 512)}
	w.ints(s.used.elections, s.used.grants, s.used.reserves, s.used.reboots, s.used.restarts, s.used.holds, s.used.transfers, s.fetched[0], s.fetched[1])
	w.Writer = w.Bytes(s.committed)
	for _, p := range s.nodes {
		w.process(p)
	}
	for _, l := range append(slices.Clip(s.notes), s.held) { // requests follow from their senders' rounds
		w.letter(l)
	}
	return maphash.Bytes(hashSeed, w.Writer)
}

type digest struct {
	*state
	wire.Writer
}

func (w *digest) ints(numbers ...int) {
	for _, n := range numbers {
		w.Writer = w.Int(int64(n))
	}
}

func (w *digest) process(p *process) {
	w.ints(int(p.log.term()), int(max(p.log.term(), p.newest, p.view.term()).number()), int(p.log.standing()), p.log.load(wordUsed)*bit(p.log.last().term.leader() == p.cfg.Self), int(p.cfg.Incarnation), len(p.granting))
	w.Writer = w.Bytes(p.log.bytes()).Text(p.progress.roll)
	for _, report := range p.reports {
		w.ints(int(report.term), report.end)
	}
	if p.leader != nil {
		w.ints(p.leader.committed, bit(p.leader.done), bit(p.leader.transfer.wanted), int(p.leader.transfer.successor), bit(p.polling()))
		w.ints(p.granting...)
		for _, r := range p.leader.reserved {
			w.ints(r.end)
		}
	}
	// A leaf has answered its round, and is done with it. Pre-votes matter only to a roll call.
	if p.round.kind == preVote && !w.unsure || p.round.kind != preVote && len(p.children) == 0 {
		w.ints(-1)
		return
	}
	w.round(p.round)
	for _, parent := range p.parents {
		w.ints(int(parent.node), parent.until)
	}
	for _, k := range p.asked {
		w.ints(int(k.node), bit(k.id != 0 && p.now-k.askedAt >= patience && w.fanOut > 0))
		if t := k.tally; k.round != p.round.roundID || p.leader != nil && p.leader.done && !p.polling() {
			w.ints(0, 0, 0)
		} else if p.round.kind == appendLog {
			w.ints(t.holders, int(t.newer), t.voters*bit(p.leader != nil && p.polling()))
		} else {
			w.ints(t.voters, int(t.newer), t.heard)
			w.Writer = w.Text(t.roll).Bool(t.veto).Bool(t.idle)
		}
	}
}

func (w *digest) round(r round) {
	current := r.roundID == w.nodes[r.term.leader()].round.roundID
	w.ints(int(r.kind), int(r.term), bit(current), int(r.last.term), r.last.end, r.committed, bit(r.rollCall), bit(r.voter))
	w.Writer = w.Text(r.founders)
}

func (w *digest) letter(l *letter) {
	if l == nil {
		w.ints(-1)
		return
	}
	w.ints(l.from, l.to, int(l.kind))
	w.round(l.round)
	if len(l.data) > 0 || l.kind == settle {
		w.ints(l.prev.end)
		w.Writer = w.Bytes(l.data)
	}
}
