package route

import (
	"slices"

	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/topology"
)

// Received reports that a peer's item is now in memory, and with which message it came.
func (r *Router) Received(from topology.Node, op link.Op, id item.ID) {
	if op == protocol.OpPopular {
		r.Cache.Mark(id, store.Popular)
	}
	size := max(r.Cache.Size(id), smallItem)
	r.hedges.earn(size / hedgeShare)
	if s := r.searches.Get(id); s != nil && s.slice != nil { // it has spared a chunk, which is what a hedge for it costs
		r.hedges.earn(item.ChunkSize / hedgeShare)
	}
	r.receivedAt = r.Health.Now()
	r.recent.now.arrived += size
	if f := r.flights.Get(id); f != nil && f.isForMountProcess() {
		r.recent.now.forMountProcess += size
	}
	r.Arrived(id, from)
}

// Arrived reports that an item is now in memory.
func (r *Router) Arrived(id item.ID, from topology.Node) {
	r.excuse(id, from)
	if f := r.flights.Get(id); f != nil {
		r.noteRace(f, from)
		// Other nodes do well to save what they pass on, since their own ranks may only be late.
		if r.lead.Leading && !f.isForMountProcess() {
			r.Cache.Pass(id)
		}
		for _, a := range f.askers[min(1, len(f.askers)):] { // the first was counted when it came
			r.noteRequest(a, id)
		}
		r.end(f)
		if f.key.Kind == item.KindChunk && r.Cache.Marks(id)&store.Popular != 0 {
			r.noteDebt(r.handouts.of(id), f.tree)
		}
		r.noteSource(f, from)
		r.idlestFirst(f.askers)
		for _, a := range f.askers {
			r.offer(a, f.key, id)
		}
		for _, b := range f.borrowers {
			r.answer(b.asker, id)
		}
		for _, done := range f.waiters {
			done(nil)
		}
	}
	if s := r.searches.Get(id); s != nil {
		if !s.peek.Relay {
			r.Found++
		}
		r.conclude(s, true)
	}
}

func (r *Router) answer(a asker, id item.ID) {
	switch {
	case protocol.IsLocal(a.node):
		r.Network.Answer(a.node, protocol.OpReady, protocol.EncodeID(id))
	case r.Cache.Marks(id)&store.Popular != 0:
		r.Network.Deliver(a.node, protocol.OpPopular, id, a.need)
	default:
		r.Network.Deliver(a.node, protocol.OpHave, id, a.need)
	}
}

// Failed takes a peer's word that it cannot give an item.
func (r *Router) Failed(from topology.Node, fail *protocol.Fail) {
	r.excuse(fail.ID, from)
	f, s := r.flights.Get(fail.ID), r.searches.Get(fail.ID)
	if f != nil && f.parent == from {
		f.tree.deliveredAt = r.Health.Now()
	}
	isReferral := fail.Scope == protocol.AskReplicas || fail.Scope == protocol.AskProxy
	if f != nil && f.stage == asked && f.hedge == from && isReferral {
		r.noteRace(f, from)
		f.parent = from
	}
	switch {
	case s != nil && (fail.Scope == protocol.Absent || s.slice != nil) && slices.Contains(s.pending, from):
		r.denied(s, from) // if it was sent a Want too, that has an answer of its own
	case f == nil || f.stage != asked || f.parent != from:
	case fail.Scope == protocol.Everywhere, fail.Scope == protocol.Unwanted:
		r.fail(f, fail)
	case len(f.askers) == 1 && len(f.waiters) == 0 && f.askers[0].maySearch():
		r.fail(f, fail) // a referral goes down as far as there is only one who asked
	default:
		r.askReplicas(f, fail.Scope == protocol.AskReplicas)
	}
}

// Fetched ends a Fetch. If its flight is left and there is no failure, it is tried
// again: at once if it was interrupted, and otherwise after a moment.
func (r *Router) Fetched(id item.ID, interrupted bool, fail *protocol.Fail) {
	delete(r.fetching, id)
	switch f := r.flights.Get(id); {
	case f == nil || f.stage != atStorage:
	case fail != nil && fail.Scope == protocol.AskReplicas:
		r.referAll(f)
	case fail != nil:
		r.fail(f, fail)
	case r.Cache.InMemory(id):
		r.Arrived(id, r.Self)
	case interrupted:
		r.advance(f)
	default:
		f.stage, f.loaded = unsent, false
	}
}
