package ledger

import (
	"bytes"
	"flag"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/topology"
)

var deep = flag.Bool("deep", false, "also run the searches that take minutes")

// faults counts what may happen, or has happened, in one run.
type faults struct {
	// elections are begun by any node at any time. grants are asked of any leader, for
	// one of two items that may each be fetched once.
	elections, grants int
	// reserves are asked in the same way. A leader keeps one, so the next makes it give way.
	reserves int
	// A reboot loses a node's Region, and a restart only its process. A hold sets a copy of
	// a request aside, for any later time.
	reboots, restarts, holds int
	// transfers are asked of any leader, in favour of any node.
	transfers int
}

// bounds describes the runs that one search covers.
type bounds struct {
	size int
	faults
	// fanOut, if not 0, gives the job relays.
	fanOut int
	// unsure nodes cannot tell a first start from a reboot. Only then are there pre-votes.
	unsure bool
	// cold starts before the first election. Otherwise node 0 leads, and all have its log.
	cold bool
	// refunds lets replies be lost, and former leaders report what they did not use.
	refunds bool
	// candidates, if set, says who begins each election.
	candidates []int
	// grantsFirst has all grants asked for before any election.
	grantsFirst bool
	deep        bool
}

var searches = map[string]bounds{
	"two-reboots": {size: 3, faults: faults{elections: 1, grants: 1, reboots: 2}},
	"four":        {size: 4, faults: faults{elections: 1, grants: 1, reboots: 1}},
	"refunds":     {size: 3, refunds: true, faults: faults{elections: 2, grants: 2}},
	"restart":     {size: 3, refunds: true, faults: faults{elections: 1, grants: 2, restarts: 1}},
	"first-term":  {size: 4, cold: true, faults: faults{elections: 2, grants: 2, reboots: 1}, candidates: []int{0, 0}},
	"relays":      {size: 3, fanOut: 1, faults: faults{elections: 1, grants: 1, reboots: 1}},
	"held":        {size: 3, cold: true, faults: faults{elections: 2, grants: 1, reboots: 1, holds: 1}, candidates: []int{0, 2}},
	"roll-call":   {size: 3, unsure: true, cold: true, faults: faults{elections: 2, grants: 1, reboots: 1}, candidates: []int{0, 2}},
	"reserves":    {size: 3, refunds: true, faults: faults{elections: 1, grants: 2, reserves: 2}},
	"transfer":    {size: 3, refunds: true, faults: faults{elections: 1, grants: 2, transfers: 1}},

	"lost-reserves":      {deep: true, size: 3, refunds: true, faults: faults{elections: 2, grants: 1, reserves: 2}},
	"restarted-reserves": {deep: true, size: 3, refunds: true, faults: faults{elections: 1, grants: 2, reserves: 2, restarts: 1}},
	"rebooted-reserves":  {deep: true, size: 3, faults: faults{elections: 1, grants: 2, reserves: 1, reboots: 1}},
	"two-elections":      {deep: true, size: 3, faults: faults{elections: 2, grants: 2, reboots: 1}},
	"three-elections":    {deep: true, size: 3, faults: faults{elections: 3, grants: 2}},
	"all-faults":         {deep: true, size: 3, faults: faults{elections: 1, grants: 1, reboots: 1, restarts: 1, holds: 1}},
	"any-roll-call":      {deep: true, size: 3, unsure: true, cold: true, faults: faults{elections: 2, grants: 1, reboots: 1}},
	"held-roll-call":     {deep: true, size: 3, unsure: true, cold: true, faults: faults{elections: 2, grants: 1, reboots: 1, holds: 1}, candidates: []int{0, 2}},
	"five":               {deep: true, size: 5, faults: faults{elections: 1, grants: 1, reboots: 1}, candidates: []int{2}},
	"five-relays":        {deep: true, size: 5, fanOut: 2, faults: faults{elections: 1, grants: 1}, candidates: []int{2}},
	"cut-logs":           {deep: true, size: 5, faults: faults{elections: 3, grants: 2}, candidates: []int{2, 1, 0}, grantsFirst: true},
}

// TestSearch visits every state of the real Core that some order of events leads to, within each set of bounds.
func TestSearch(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(300))
	for _, name := range slices.Sorted(maps.Keys(searches)) {
		t.Run(name, func(t *testing.T) {
			b := searches[name]
			if b.deep && !*deep {
				t.Skip("needs -deep")
			}
			states, depth, failed := b.search(t)
			t.Logf("%d states, to depth %d", states, depth)
			if failed != nil {
				require.Fail(t, "violation: "+failed.violation, "%v", failed.trail)
			}
		})
	}
}

// search goes breadth first, so a violation comes with a shortest way to it.
func (b *bounds) search(t *testing.T) (states, depth int, failed *state) {
	var seen [256]struct {
		sync.Mutex
		prints map[uint64]struct{}
	}
	isNew := func(s *state) bool {
		hash := s.fingerprint()
		shard := &seen[hash%uint64(len(seen))]
		shard.Lock()
		defer shard.Unlock()
		if shard.prints == nil {
			shard.prints = map[uint64]struct{}{}
		}
		_, old := shard.prints[hash]
		shard.prints[hash] = struct{}{}
		return !old
	}
	fetches := 0
	for level := []*state{b.initial(t)}; len(level) > 0; depth++ {
		states += len(level)
		found := make([][]*state, runtime.GOMAXPROCS(0))
		var workers sync.WaitGroup
		for w := range found {
			workers.Go(func() {
				for i := w; i < len(level); i += len(found) {
					for _, a := range level[i].actions() {
						if next := level[i].after(a); next.violation != "" || next.withinBounds() && isNew(next) {
							found[w] = append(found[w], next)
						}
					}
					level[i] = nil
				}
			})
		}
		workers.Wait()
		level = slices.Concat(found...)
		for _, s := range level {
			if s.violation != "" {
				return states, depth + 1, s
			}
			fetches = max(fetches, s.fetched[0])
		}
	}
	require.Equal(t, min(b.grants, 1), fetches, "no run got as far as a fetch")
	return states, depth, nil
}

func (b *bounds) memory(standing Standing) Region {
	if b.unsure {
		standing = Unsure
	}
	return NewHeap(standing)
}

func (b *bounds) initial(t *testing.T) *state {
	s := &state{bounds: b, nodes: make([]*process, b.size), requests: make([]*letter, b.size*b.size), notes: make([]*letter, 2*b.size)}
	for i := range s.nodes {
		s.start(i, b.memory(Voter))
	}
	if !b.cold {
		s = s.after(action{campaigns, 0, 0})
		for range 4 * b.size {
			for at := range s.requests {
				if s.requests[at] != nil {
					s = s.after(action{asks, at / b.size, at % b.size})
				}
			}
		}
		require.True(t, s.nodes[0].serving())
		s.used, s.trail = faults{}, nil
	}
	return s
}

// withinBounds ends the runs in which pre-votes have led to elections of their own.
func (s *state) withinBounds() bool {
	return !slices.ContainsFunc(s.nodes, func(p *process) bool { return int(p.round.term.number()) > s.elections+2-2*bit(s.cold) })
}

type verb string

const (
	campaigns    verb = "campaigns"
	grants       verb = "grants"
	reserves     verb = "reserves"
	reboots      verb = "reboots"
	restarts     verb = "restarts"
	transfers    verb = "transfers to"
	bypasses     verb = "bypasses"
	asks         verb = "asks"
	losesReply   verb = "asks, and gets no reply from"
	holds        verb = "has a request held up for"
	notifies     verb = "delivers note"
	deliversHeld verb = "delivers what was held"
)

type action struct {
	verb            verb
	subject, object int
}

func (s *state) actions() (all []action) {
	add := func(possible bool, a action) {
		if possible {
			all = append(all, a)
		}
	}
	for i, p := range s.nodes {
		add(s.used.elections < s.elections && (s.candidates == nil || s.candidates[s.used.elections] == i), action{campaigns, i, 0})
		add(s.used.reboots < s.reboots, action{reboots, i, 0})
		add(s.used.restarts < s.restarts, action{restarts, i, 0})
		for n := range min(s.used.grants+s.used.reserves+1, len(s.fetched)) {
			add(s.used.reserves < s.reserves && p.serving() && p.index.counts[counterOf(idOf(n))].logged == 0, action{reserves, i, n})
			add(s.used.grants < s.grants && (!s.grantsFirst || s.used.elections == 0) && p.serving() && p.Fetches(idOf(n)) == 0, action{grants, i, n})
		}
		for _, k := range p.asked {
			add(s.used.transfers < s.transfers && p.serving(), action{transfers, i, int(k.node)})
			add(s.fanOut > 0 && k.id != 0, action{bypasses, i, int(k.node)})
		}
	}
	for _, l := range s.requests {
		if l != nil {
			add(true, action{asks, l.from, l.to})
			add(s.refunds, action{losesReply, l.from, l.to})
			add(s.used.holds < s.holds, action{holds, l.from, l.to})
		}
	}
	for at, l := range s.notes {
		if l != nil { // a leader would log one token again and again
			add(l.kind != rejoin || s.nodes[l.to].leader == nil || !bytes.Contains(s.nodes[l.to].log.bytes(), l.data), action{notifies, l.from, at % 2})
		}
	}
	add(s.held != nil, action{deliversHeld, 0, 0})
	return all
}

// after returns the state that a leads to.
func (s *state) after(a action) *state {
	s = new(*s)
	s.nodes, s.requests, s.notes, s.trail = slices.Clone(s.nodes), slices.Clone(s.requests), slices.Clone(s.notes), &trail{s.trail, a}
	switch i := a.subject; a.verb {
	case campaigns:
		s.used.elections++
		s.on(i, func(p *process) {
			if p.campaign(); !s.unsure || p.log.voter() { // safety must not depend on a pre-vote
				p.callVote()
			}
		})
	case grants:
		s.used.grants++
		s.call(i, a.object, func(p *process, done func(error)) { p.Grant(p.now, idOf(a.object), 0, done) })
	case reserves:
		s.used.reserves++
		s.call(i, noItem, func(p *process, done func(error)) { p.Reserve(p.now, idOf(a.object), done) })
	case reboots:
		s.used.reboots++
		s.start(i, s.memory(Recovering))
	case restarts:
		s.used.restarts++
		s.start(i, s.nodes[i].clone().cfg.Region)
	case transfers:
		s.used.transfers++
		s.on(i, func(p *process) { p.Transfer(p.now, topology.Node(a.object)) })
	case bypasses:
		s.on(i, func(p *process) { p.children[topology.Node(a.object)].askedAt -= patience })
	case holds:
		s.used.holds++
		s.held = s.requests[i*s.size+a.object]
	case deliversHeld:
		s.deliver(s.held)
		s.held = nil
	case notifies:
		s.deliver(s.notes[2*i+a.object])
	case asks, losesReply:
		s.ask(i, a.object, a.verb == asks)
	}
	return s
}

// ask delivers a request and its reply. If those only show what the receiver lacks, it goes on to the next entry.
func (s *state) ask(from, to int, answered bool) {
	at, before := from*s.size+to, s.nodes[to].log
	for range 3 {
		l := s.requests[at]
		s.requests[at], s.reply = l.question(), &letter{from: to, to: from}
		s.deliver(l)
		answer, now := s.reply, s.nodes[to].log
		changed := now.last() != before.last() || now.term() != before.term()
		s.reply = nil
		if answer.kind == reply && (answered || !changed) {
			s.deliver(answer)
		}
		if changed || s.requests[at] == nil || len(s.requests[at].data) == 0 {
			return
		}
	}
}

func (s *state) deliver(l *letter) {
	s.on(l.to, func(p *process) { p.Receive(p.now, topology.Node(l.from), l.encode()) })
}
