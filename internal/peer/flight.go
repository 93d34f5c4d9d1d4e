package peer

import (
	"context"
	"errors"
	"slices"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/buffer"
	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/store"
	"kestrel.example/treecache/internal/peer/transport/link"
	"kestrel.example/treecache/internal/peer/transport/mesh"
	"kestrel.example/treecache/internal/root"
)

// A flight is the one effort to get an item that is not cached. It goes on
// until the item arrives or fails, whoever loses interest.
type flight struct {
	key    item.Key
	id     item.ID
	stripe *stripe
	done   chan struct{}

	// These are guarded by node.mu, and fixed once done is closed.
	need    protocol.Need
	askers  []asker
	parent  *mesh.Peer         // the one that has been asked
	reroute context.CancelFunc // ends the current attempt
	from    *mesh.Peer         // the one that delivered
	err     error
	// searched is set once the keepers have been asked in vain.
	searched bool
}

// An asker is a link that waits for a flight.
type asker struct {
	link  *link.Link
	front bool
	need  protocol.Need
	due   time.Time
}

// ask answers a Want, now or when its flight ends.
func (n *node) ask(w protocol.Want, a asker) {
	a.need, a.due = w.Need, dueFor(w.Need)
	id := w.Key.ID()
	// What the front could not read may be damaged, and is then forgotten.
	if a.front && !w.Repeat {
		n.store.Check(id)
	}

	n.mu.Lock()
	at := -1
	if f := n.flights[id]; f != nil {
		at = slices.IndexFunc(f.askers, func(b asker) bool { return b.link == a.link })
	} else if !a.front && n.tooLate(w, id) {
		n.mu.Unlock()
		a.link.Send(protocol.OpFail, (&protocol.Fail{ID: id, Scope: protocol.Evicted}).Encode())
		return
	}
	if at < 0 && w.Repeat {
		n.mu.Unlock()
		a.link.Hurry(a.due, id)
		return
	}
	f := n.join(w.Key, w.Need)
	switch {
	case at >= 0:
		f.askers[at].also(w.Need)
	case f != nil:
		f.askers = append(f.askers, a)
	}
	n.mu.Unlock()

	if f == nil {
		n.deliver(w.Key, w.Need, []asker{a}, protocol.Have{ID: id})
	}
	if a.front {
		n.launch(protocol.Ahead, n.trail.take(id)...)
	}
}

// tooLate reports whether a child is better sent to the keepers. To relay what it
// has evicted, a parent would fetch it again for each child that is out of step.
// For less than a chunk, a new link would cost the child more than that.
func (n *node) tooLate(w protocol.Want, id item.ID) bool {
	return w.Key.Kind == item.KindChunk && !w.Repeat && !w.Searched && w.Need&protocol.Keeping == 0 && n.store.Evicted(id)
}

// await returns once key is cached, for a caller in this process.
func (n *node) await(ctx context.Context, key item.Key, need protocol.Need) error {
	n.mu.Lock()
	f := n.join(key, need)
	n.mu.Unlock()
	if f == nil {
		n.deliver(key, need, nil, protocol.Have{ID: key.ID()})
		return nil
	}
	select {
	case <-f.done:
		return f.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// launch starts flights that nobody waits for.
func (n *node) launch(need protocol.Need, keys ...item.Key) {
	for _, key := range keys {
		n.mu.Lock()
		n.join(key, need)
		n.mu.Unlock()
	}
}

// join returns key's flight, which it starts or hurries if need be, or nil if
// the item is cached. The caller holds n.mu.
func (n *node) join(key item.Key, need protocol.Need) *flight {
	id := key.ID()
	f := n.flights[id]
	if f == nil {
		if n.store.InMemory(id) {
			return nil
		}
		f = &flight{key: key, id: id, stripe: n.stripes[n.topology.StripeOf(key)], done: make(chan struct{}), reroute: func() {}}
		n.flights[id] = f
		go n.fly(f)
	}
	if need.Urgency() < f.need.Urgency() || need&^f.need&protocol.Keeping != 0 {
		f.reroute()
	}
	f.need |= need
	return f
}

// rerouteAll has every flight choose its source again.
func (n *node) rerouteAll() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, f := range n.flights {
		f.reroute()
	}
}

// end takes id's flight off the books if there is one that is approved of, and
// returns it or nil.
func (n *node) end(id item.ID, approve func(*flight) bool, from *mesh.Peer, err error) *flight {
	n.mu.Lock()
	defer n.mu.Unlock()
	f := n.flights[id]
	if f == nil || !approve(f) {
		return nil
	}
	delete(n.flights, id)
	f.from, f.err = from, err
	close(f.done)
	f.reroute()
	return f
}

func anyFlight(*flight) bool { return true }

func (f *flight) itself(other *flight) bool { return other == f }

// arrive stores an item that a peer sent.
func (n *node) arrive(have protocol.Have, from *mesh.Peer) error {
	if _, err := n.salt.Open(have.ID, have.Sealed); err != nil {
		return err
	}
	n.received.Add(int64(len(have.Sealed)))
	n.store.Put(have.ID, have.Sealed, n.classOf(have.ID), 0)
	if len(have.Sealed) > maxPushed {
		n.store.Mark(have.ID, store.Unread) // it may be a step of the trail
	}
	have.Sealed = nil
	have.Hops = n.hopsLeft(have.Hops, have.Stripe)
	n.land(have, anyFlight, from)
	return nil
}

// land ends the flight of an item that is now cached, and passes the item on.
func (n *node) land(have protocol.Have, approve func(*flight) bool, from *mesh.Peer) {
	if f := n.end(have.ID, approve, from, nil); f != nil {
		n.deliver(f.key, f.need, f.askers, have)
	} else {
		n.push(have, nil)
	}
}

// fail ends id's flight with a passing failure.
func (n *node) fail(id item.ID, approve func(*flight) bool, err error) {
	f := n.end(id, approve, nil, err)
	if f == nil {
		return
	}
	fail := &protocol.Fail{ID: id, Reason: err.Error()}
	if cause, ok := errors.AsType[*protocol.Fail](err); ok {
		fail.Scope = cause.Scope
	} else if errors.Is(err, root.ErrUnwanted) {
		fail.Scope = protocol.Unwanted
	}
	for _, a := range f.askers {
		a.link.Send(protocol.OpFail, fail.Encode())
	}
}

// failed handles a peer's word that it cannot get an item.
func (n *node) failed(fail *protocol.Fail, from *mesh.Peer) {
	switch fail.Scope {
	case protocol.Everywhere:
		n.fail(fail.ID, func(f *flight) bool { return f.parent == from }, fail)
	case protocol.Unwanted: // a rank's wish may have crossed it on the way
		n.fail(fail.ID, func(f *flight) bool { return f.parent == from && f.need.Urgency() != item.Demand }, root.ErrUnwanted)
	case protocol.Local:
		for _, s := range n.stripes {
			s.shun(from.Node)
		}
	case protocol.Evicted: // meanwhile the flight waits, and takes second opinions, as for a slow parent
		go func() {
			n.search(fail.ID)
			n.askAgain(fail.ID, from)
		}()
		return
	}
	n.askAgain(fail.ID, from)
}

// askAgain starts id's flight afresh if it still waits for parent, which has
// nothing more to say about it.
func (n *node) askAgain(id item.ID, parent *mesh.Peer) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if f := n.flights[id]; f != nil && f.parent == parent {
		f.parent = nil
		f.reroute()
	}
}

// load calls use with a checked copy of id, or returns store.ErrAbsent or store.ErrStalled.
func (n *node) load(id item.ID, use func(item.Sealed)) error {
	if err := n.store.Load(n.ctx, id); err != nil {
		return err
	}
	buf := buffer.Get()
	defer buf.Release()
	sealed, err := n.store.Append(buf[:0], id)
	if err == nil {
		use(sealed)
	}
	return err
}

// verify returns nil if id is cached and undamaged.
func (n *node) verify(id item.ID) error { return n.load(id, func(item.Sealed) {}) }
