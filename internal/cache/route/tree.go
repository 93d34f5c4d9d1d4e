package route

import (
	"slices"

	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
	"kestrel.example/treecache/internal/window"
)

const (
	// treeWindow is how many items a node asks of a tree at a time. It
	// bounds every queue above, whatever the size of the subtree.
	treeWindow = 256
	// A full window from which nothing has come for stuckAfter is opened again, while fewer than mostStuck items
	// have been asked for. Those may all wait for one stalled file system, and the next for another, or for a cache.
	stuckAfter, mostStuck = health.Doubt / 2, 16 * treeWindow
	// lateStart is how long a node that has just started gives each parent before it
	// tries the next. At a launch they are late, not lost.
	lateStart = 2 * health.Hesitation / 3
	// desperateAfter is how long a node that can reach none of its parents waits
	// before it turns to the root.
	desperateAfter = health.Patience
	// strandedAfter is how long there is nobody to ask before that is reported. A new
	// root takes about two seconds.
	strandedAfter = 4 * health.Doubt
)

// A tree is this node's place in one distribution tree.
type tree struct {
	number            topology.Tree
	parents, children []topology.Node
	// refers says that this node is high enough in the tree to refer requests. See mayRefer.
	refers bool
	line   line
	// orphaned and stranded count the beats for which flights have found no parent
	// up, and nobody to ask.
	orphaned, stranded health.Beats
	// These pace what is done only now and then.
	hedgeAt, probeAt, reportAt health.Beats
	// deliveredAt is when a parent last delivered an item.
	deliveredAt health.Beats
	// startedAt is when the window last let a flight start.
	startedAt health.Beats
	// detour is the place of the detour that is tried first, and detoured counts the beats for which that has given nothing.
	detour    int
	detoured  health.Beats
	overtaken *race
}

// A race is a hedged request that has been won by the stand-in. The parent is to
// blame only if it does not follow soon: both may have waited for storage.
type race struct {
	id     item.ID
	parent topology.Node
	ends   health.Beats
}

// enqueue has a flight ask the best parent, when there is one and the window allows.
func (r *Router) enqueue(f *flight) {
	s := f.tree
	if r.skipsTree(f) {
		r.release(f)
		r.ask(f, r.lead.Root)
		return
	}
	if f.stage == asked && s.line.Started(f.id) {
		if parent := r.upstream(s); parent != topology.None {
			r.ask(f, parent)
			return
		}
	}
	r.release(f)
	f.stage, f.parent = queued, topology.None // nothing now notes that the parent has answered, or lost its link
	s.line.Push(f.id, f, f.priority(), 1)
	r.pump(s)
}

// pump asks for the items for which a tree's window has room.
func (r *Router) pump(s *tree) {
	if s.line.Waiting() == 0 {
		return
	}
	parent := r.upstream(s)
	if parent == topology.None {
		return
	}
	for f, ok := s.line.Start(treeWindow); ok; f, ok = s.line.Start(treeWindow) {
		if f.priority() != window.Exempt {
			s.startedAt = r.Health.Now()
		}
		r.ask(f, parent)
	}
}

func (r *Router) pumpAll() {
	for _, s := range r.trees {
		r.pump(s)
	}
}

func (r *Router) ask(f *flight, parent topology.Node) {
	want := protocol.Want{Key: f.key, Need: f.need, Repeat: parent == f.parent, Searched: f.searched && f.need != protocol.Keeping, Direct: f.relayed || f.forDetour, Load: r.load(f.key)}
	want.Readers = r.soleReader(f, parent)
	if r.isDetour(f.tree, parent) {
		want.Detour, want.Direct = true, true
	}
	f.stage, f.parent, f.doubtAt = asked, parent, r.Health.Now()+health.Doubt
	r.Health.Expect(parent)
	r.Network.Ask(parent, protocol.OpWant, want.Encode())
}

// upstream returns the node to ask for a tree's items, or None.
func (r *Router) upstream(s *tree) topology.Node {
	if r.lead.Root == r.Self {
		return topology.None
	}
	return r.best(s, topology.None)
}

// best returns the first of a tree's sources that is up, or else the first that is
// slow, or else None. It passes over one of them.
func (r *Router) best(s *tree, except topology.Node) topology.Node {
	fallback := topology.None
	for i, node := range r.sources(s) {
		if i == 2 && r.Health.Now() >= s.probeAt { // two in a row suggest many, whose silences should overlap
			s.probeAt = r.Health.Now() + health.Doubt
			r.probe(s.parents[min(i, len(s.parents)):])
		}
		verdict := r.Health.Verdict(node)
		if node == r.lead.Root && i < len(s.parents) { // a later root has children, and its link is full without them
			verdict = max(verdict, health.Slow)
		}
		switch {
		case node == except:
		case verdict == health.Up:
			if i < len(s.parents) {
				s.orphaned = 0
			}
			return node
		case verdict == health.Slow && fallback == topology.None:
			fallback = node
		}
	}
	return fallback
}

// probe starts to judge parents that may soon be needed. It leaves other machines alone while this one has
// a parent left. All its nodes have the same stand-ins there, who would get a handshake from each.
func (r *Router) probe(parents []topology.Node) {
	for _, p := range parents {
		if r.Topology.SameMachine(r.Self, p) == r.Topology.SameMachine(r.Self, parents[0]) {
			r.Health.Expect(p)
		}
	}
}

// sources returns the nodes that may be asked for a tree's items, best first. Below
// the top of the tree the root is one only for a desperate orphan, or thousands
// could rush it.
func (r *Router) sources(s *tree) []topology.Node {
	if tried := 1 + int(r.Health.Now()/lateStart); tried <= len(s.parents) {
		return s.parents[:tried]
	}
	nearTop := len(s.parents) <= r.Topology.FanOut()
	if root := r.lead.Root; root != topology.None && root != r.Self && (nearTop || s.orphaned > desperateAfter) {
		return slices.Concat(s.parents, []topology.Node{root}, r.detours(s))
	}
	return s.parents
}

// sendHedge asks a second node for an item that a rank has long waited for. Silence
// cannot show a parent that has a crawling link, or is cut off from above. Slow storage
// makes every item late, so only a sample is hedged. The second may refer it like the first, or
// the root's link would carry a sample from each of thousands of nodes.
func (r *Router) sendHedge(f *flight) {
	s, now := f.tree, r.Health.Now()
	busy := s.deliveredAt > 0 && now < s.deliveredAt+health.Doubt
	if busy && now < f.doubtAt+2*health.Doubt || now < s.hedgeAt {
		return
	}
	s.hedgeAt, f.doubtAt = now+health.Doubt, now+health.Doubt
	if other := r.best(s, f.parent); other != topology.None && r.mayHedge(other, weight(f.key), 0) {
		f.hedge = other
		r.hedges.spend(weight(f.key))
		r.Health.Expect(f.hedge)
		r.Network.Ask(f.hedge, protocol.OpWant, protocol.Want{Key: f.key, Need: protocol.Demand, Searched: f.searched, Direct: true, Optional: busy, Detour: r.isDetour(s, other)}.Encode())
	}
}

// isBottleneck reports whether this is the root, and a chunk is late only because all heads wait for its link alike.
// To send it twice would make every other later, and its head would be blamed for losing the race.
func (r *Router) isBottleneck(key item.Key) bool {
	if !r.lead.Leading || key.Kind != item.KindChunk {
		return false
	}
	forHead := r.Network.BacklogTo(r.Topology.Head(r.Topology.TreeOf(key)))
	forOthers := r.Network.Backlog() - forHead
	ifAlike := forHead * (len(r.trees) - 1)
	return forOthers > relayMargin && 2*max(ifAlike, forOthers) < 3*min(ifAlike, forOthers) // or else a head's own link may crawl
}

// noteRace is told who has delivered f's item.
func (r *Router) noteRace(f *flight, from topology.Node) {
	if from == f.parent {
		f.tree.deliveredAt = r.Health.Now()
	}
	if s := f.tree; f.stage == asked && from == f.hedge && from != f.parent && s.overtaken == nil {
		s.overtaken = &race{f.id, f.parent, r.Health.Now() + health.Hesitation}
	}
}

// excuse is told of every answer, in case it comes from a parent that was overtaken.
func (r *Router) excuse(id item.ID, from topology.Node) {
	for _, s := range r.trees {
		if s.overtaken != nil && s.overtaken.id == id && s.overtaken.parent == from {
			s.overtaken = nil
		}
	}
}

func (r *Router) tickTree(s *tree) {
	if lost := s.overtaken; lost != nil && r.Health.Now() >= lost.ends {
		s.overtaken = nil
		r.Health.Shun(lost.parent)
	}
	if s.line.Len() == 0 {
		s.stranded, s.detoured = 0, 0
		return
	}
	if waiting := s.line.Waiting(); waiting > 0 && s.line.Len()-waiting < mostStuck && r.Health.Now() >= s.startedAt+stuckAfter {
		s.startedAt = r.Health.Now()
		s.line.Waive()
	}
	s.orphaned++ // until a parent is found up
	parent := r.upstream(s)
	if r.isDetour(s, parent) && r.Health.Now() > s.deliveredAt+health.Doubt {
		r.doubtDetour(s, parent)
		parent = topology.None // it seems to have no root either
	} else {
		s.detoured = 0
	}
	if r.pump(s); parent != topology.None && r.Health.Verdict(parent) == health.Up {
		s.stranded = 0
		return
	}
	if len(s.parents) <= r.Topology.FanOut() || s.orphaned > desperateAfter {
		r.seekNews(s)
	}
	if s.stranded++; s.stranded > strandedAfter && parent == topology.None && r.Health.Now() >= s.reportAt {
		m := protocol.Stranded{Node: r.Self, Tree: s.number}
		r.Stranded(m)
		r.PassStranded(m)
		r.seekCopies(s)
	}
}

// seekCopies looks once among their replicas for the items that ranks want of a stranded tree.
func (r *Router) seekCopies(s *tree) {
	for _, f := range r.flights.All() {
		if f.tree == s && (f.stage == queued || f.stage == asked) && f.need&protocol.Demand != 0 && !f.sought && r.searches.Len() < treeWindow {
			f.sought = true
			r.Find(f.id, r.Topology.Replicas(f.id), f.need, func(bool) {})
		}
	}
}

// seekNews dials nodes that may know of a new root, since every link carries the news.
func (r *Router) seekNews(s *tree) {
	if r.Health.Now() < lateStart*health.Beats(len(s.parents)) || s.stranded%health.Hesitation != 0 {
		return
	}
	nodes := r.lead.Members
	if s.stranded > desperateAfter {
		const largePrime = 1_000_003
		stranger := (int64(r.Self) + int64(r.Health.Now())*largePrime) % int64(r.Topology.Nodes())
		nodes = append(slices.Clip(nodes), topology.Node(stranger))
	}
	for _, node := range nodes {
		if node != r.Self {
			r.Health.Probe(node)
		}
	}
}

// PassStranded tells all who wait for a tree's items why, so that a rank's error can
// name the cause. Nothing fails for it: a root may yet appear in time.
func (r *Router) PassStranded(m protocol.Stranded) {
	s := r.trees[m.Tree]
	if r.Health.Now() < s.reportAt {
		return
	}
	s.reportAt = r.Health.Now() + health.Patience
	told := map[topology.Node]bool{}
	for _, f := range r.flights.All() {
		for _, a := range f.askers {
			if f.tree == s && !told[a.node] {
				told[a.node] = true
				r.Network.Answer(a.node, protocol.OpStranded, m.Encode())
			}
		}
	}
}
