package peer

import (
	"context"
	"slices"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/topology"
	"kestrel.example/treecache/internal/peer/transport/mesh"
	"kestrel.example/treecache/internal/root/ledger"
)

const (
	// doubtAfter is how long a rank waits on a live parent before another is
	// asked whether it has the item already. If it has, the parent is slow.
	doubtAfter = 2 * time.Second
	// insistAfter is when the other is asked to get the item too, in case the
	// parent is cut off from above.
	insistAfter = 3 * doubtAfter
	pauseFor    = 25 * time.Millisecond
)

// pause waits a moment before something is tried again.
func pause(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-time.After(pauseFor):
	}
}

// fly tries one source after another until f has ended.
func (n *node) fly(f *flight) {
	var lost time.Time // since when there has been nobody to ask
	err := n.store.Load(n.ctx, f.id)
	if err == nil {
		n.land(protocol.Have{ID: f.id}, f.itself, nil)
	} else if (n.store.Evicted(f.id) || n.store.Lists(f.id)) && !n.council.Leading() {
		n.search(f.id)
	}
	for n.ctx.Err() == nil {
		ctx, need, ok := n.attempt(f)
		if !ok {
			return
		}
		switch {
		case n.council.Leading():
			lost = time.Time{}
			if !n.asRoot(ctx, f, need) {
				return
			}
		case need == protocol.Idle: // the guess of a root that no longer is one
			n.fail(f.id, f.stillFor(need), ledger.ErrNotRoot)
		case n.fromParent(ctx, f, need):
			lost = time.Time{}
		case lost.IsZero():
			lost = time.Now()
		case time.Since(lost) > strandedAfter:
			n.strand(f.stripe)
		}
	}
}

// search asks the keepers for an item, whose arrival ends its flight.
func (n *node) search(id item.ID) {
	found := n.askKeepers(n.ctx, id)
	n.mu.Lock()
	defer n.mu.Unlock()
	if f := n.flights[id]; f != nil && !found {
		f.searched = true
	}
}

// attempt returns f's need and a context that ends when f should be looked at
// again, or false if f has ended.
func (n *node) attempt(f *flight) (ctx context.Context, _ protocol.Need, ok bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f.reroute()
	if n.flights[f.id] != f {
		return nil, 0, false
	}
	ctx, f.reroute = context.WithCancel(n.ctx)
	return ctx, f.need, true
}

// stillFor approves of f unless somebody has found another reason to want it.
func (f *flight) stillFor(need protocol.Need) func(*flight) bool {
	return func(other *flight) bool { return other == f && f.need == need }
}

// fromParent asks upstream for f's item, and waits until there is reason to
// choose again. It returns false if there was nobody to ask.
func (n *node) fromParent(ctx context.Context, f *flight, need protocol.Need) bool {
	// The root fetches no more until keepers have their copies, so those must
	// not queue behind items that it has yet to fetch.
	if need&protocol.Keeping == 0 {
		window := f.stripe.windows[need.Urgency()]
		select {
		case window <- struct{}{}:
			defer func() { <-window }()
		case <-ctx.Done():
			return true
		}
	}
	parent := n.upstream(ctx, f.stripe)
	if parent == nil {
		pause(ctx)
		return false
	}
	defer parent.Watch()()

	n.mu.Lock()
	want := protocol.Want{Key: f.key, Need: need, Repeat: f.parent == parent, Searched: f.searched}
	f.parent = parent
	n.mu.Unlock()
	parent.Send(protocol.OpWant, want.Encode())

	doubt := time.NewTimer(doubtAfter)
	defer doubt.Stop()
	for waited := doubtAfter; ; waited += doubtAfter {
		select {
		case <-ctx.Done():
			return true
		case <-parent.Done():
			return true
		case <-doubt.C:
			// The start takes as long as the preload, so slowness tells nothing of it.
			if need&protocol.Demand != 0 && (f.key != item.Start || f.stripe.isStranded()) {
				go n.secondOpinion(f, parent, waited%insistAfter == 0)
			}
			doubt.Reset(doubtAfter)
		}
	}
}

// secondOpinion asks the next best node for f's item, and shuns parent if that
// one delivers first.
func (n *node) secondOpinion(f *flight, parent *mesh.Peer, insist bool) {
	others := f.stripe.choices()
	others = others[slices.Index(others, parent.Node)+1:]
	if news, _ := n.council.News(); insist && len(others) == 0 && news.Root != topology.None && news.Root != n.self {
		others = []topology.Node{news.Root}
	}
	other := n.firstUp(n.ctx, others)
	if other == nil || other == parent {
		return
	}
	if insist {
		defer other.Watch()()
		other.Send(protocol.OpWant, protocol.Want{Key: f.key, Need: protocol.Demand, Searched: true}.Encode())
	} else {
		other.Send(protocol.OpPeek, protocol.EncodeID(f.id))
	}
	select {
	case <-f.done:
		if f.from == other {
			f.stripe.shun(parent.Node)
			n.rerouteAll()
		}
	case <-time.After(doubtAfter):
	}
}
