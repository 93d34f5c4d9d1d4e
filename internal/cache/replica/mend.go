package replica

import (
	"slices"

	"kestrel.example/treecache/internal/cache/health"
	"kestrel.example/treecache/internal/cache/ordered"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// To mend an item is to place it again from its first replica on. That makes the copies
// that are missing, and gives up those that are no longer needed.

const (
	// mendAtOnce is how many items are placed again at a time.
	mendAtOnce = 16
	// retryPatrols is for how many patrols short items are tried again, while none finds room.
	retryPatrols = 3
	// sweptPerBeat bounds a node's pause. A terabyte of copies would take two seconds, and its peers would give it up.
	sweptPerBeat = 1 << 15
)

type sweep struct {
	left  []*kept
	visit func(*kept)
}

type mending struct {
	// sweeps are under way, and swept counts the copies that they have visited in this beat.
	sweeps []sweep
	swept  int
	// partners are the nodes that have or should have copies of the same items, each with
	// its count of health.Monitor.Changes. Due says that one has changed since.
	partners ordered.Map[topology.Node, *int]
	due      bool
	// againAt, unless it is 0, is when all is mended once more. Nodes hear of a change at different times.
	againAt health.Beats
	todo    ordered.Map[item.ID, *kept]
	running int
	looping bool
	// short holds the items for whose next copy this node found no taker.
	short   [protocol.Stakes]ordered.Map[item.ID, *kept]
	retries int
	// declined holds the items that a replica has passed over only for now, as one with a slow
	// link does. Nothing says when that ends, so those still short at declinedUntil are mended then.
	declined      ordered.Map[item.ID, *kept]
	declinedUntil health.Beats
}

func (k *Replica) watch(node topology.Node) {
	if node != k.Self && node != topology.None && k.mending.partners.Get(node) == nil {
		k.mending.partners.Push(node, new(k.Health.Changes(node)))
		k.Health.Post(node) // which opens a link, whose end will be noticed
	}
}

// Judged takes news of a peer. If the link to a partner has ended, it finds out why.
func (k *Replica) Judged(node topology.Node, lost bool) {
	if changes := k.mending.partners.Get(node); changes != nil {
		if now := k.Health.Changes(node); *changes != now {
			*changes, k.mending.due = now, true
			for _, rank := range seconds {
				k.sweep(rank, func(c *kept) { k.room.promote(c, node) })
			}
		}
		if lost {
			k.Health.Expect(node)
		}
	}
}

// Patrol asks each partner for a sign of life, and sees whether there is room for short items.
func (k *Replica) Patrol() {
	clear(k.full)
	m := &k.mending
	for node := range m.partners.All() {
		k.Health.Probe(node)
	}
	if m.retries > 0 {
		m.retries--
		for stake := range protocol.Stakes {
			k.retry(stake)
		}
	}
}

// noteShort says whether an item is short of copies.
func (k *Replica) noteShort(id item.ID, short bool) {
	c := k.room.copies[id]
	if c == nil {
		return
	}
	m := &k.mending
	if !short {
		m.declined.Delete(id)
	}
	queue := &m.short[c.stake]
	switch was := queue.Get(id) != nil; {
	case short:
		if queue.Push(id, c); !was {
			m.retries = retryPatrols
			k.noteDeclined(id) // as the replicas before this one may have, when no holder could note it
		}
	case was: // so there may be room for others
		queue.Delete(id)
		m.retries = retryPatrols
		k.retry(c.stake)
		k.retry(c.stake)
	}
}

// noteDeclined is told of an item that a replica which is up has not taken, though it may have room.
func (k *Replica) noteDeclined(id item.ID) {
	if m, c := &k.mending, k.room.copies[id]; c != nil {
		if m.declined.Len() == 0 {
			m.declinedUntil = k.Health.Now() + health.ShunFor + health.Doubt
		}
		m.declined.Push(id, c)
	}
}

// retry mends the item that has waited longest for another copy.
func (k *Replica) retry(stake protocol.Stake) {
	queue := &k.mending.short[stake]
	for c := queue.Oldest(); c != nil; c = queue.Oldest() {
		if queue.Delete(c.id); k.room.copies[c.id] == c {
			queue.Push(c.id, c)
			k.mend(c)
			return
		}
	}
}

// mend has an item placed again, from the next tick on.
func (k *Replica) mend(c *kept) { k.mending.todo.Push(c.id, c) }

// sweep visits the copies of a rank. Those beyond this beat's share wait for later ones.
func (k *Replica) sweep(rank rank, visit func(*kept)) {
	k.mending.sweeps = append(k.mending.sweeps, sweep{k.room.queues[rank].Values(), visit})
	k.sweepMore()
}

func (k *Replica) sweepMore() {
	for m := &k.mending; len(m.sweeps) > 0; m.sweeps = m.sweeps[1:] {
		for s := &m.sweeps[0]; len(s.left) > 0; s.left = s.left[1:] {
			if m.swept == sweptPerBeat {
				return
			}
			m.swept++
			if c := s.left[0]; k.room.copies[c.id] == c {
				s.visit(c)
			}
		}
	}
}

func (k *Replica) tickMending() {
	k.mending.swept = 0
	k.sweepMore()
	if m, now := &k.mending, k.Health.Now(); m.due || now == m.againAt {
		if m.againAt = 0; m.due {
			m.againAt = now + health.Doubt
		}
		m.due, m.partners = false, ordered.Map[topology.Node, *int]{}
		for i := range slices.Backward(k.room.queues[:]) {
			k.sweep(rank(i), k.mend)
		}
	}
	if m := &k.mending; k.Health.Now() >= m.declinedUntil {
		for id, c := range m.declined.All() {
			if m.declined.Delete(id); k.room.copies[id] == c && m.short[c.stake].Get(id) != nil {
				k.mend(c)
			}
		}
	}
	k.mendMore()
}

func (k *Replica) mendMore() {
	m := &k.mending
	if m.looping { // a placement has ended with no wait
		return
	}
	for m.looping = true; m.todo.Len() > 0 && m.running < mendAtOnce; {
		c := m.todo.Oldest()
		m.todo.Delete(c.id)
		o := protocol.Offer{ID: c.id, Size: c.size, Worth: protocol.Worth{Stake: c.stake, InUse: c.rank == soleInUse}, Holder: k.Self, Shaky: k.distrusted}
		if o.Rest = k.Topology.Replicas(c.id); !slices.Contains(o.Rest, k.Self) {
			o.Rest = append(o.Rest, k.Self)
		}
		m.running++
		all := passes(o)
		k.place(o, all[:len(all)-1], func(p protocol.Placed) { // the item has a holder, so it needs no last resort
			if len(p.Holders) > 0 && !slices.Contains(p.Holders, k.Self) && k.room.copies[c.id] == c && c.stake == o.Stake {
				k.room.giveUp(c.id)
			}
			m.running--
			k.mendMore()
		})
	}
	m.looping = false
}
