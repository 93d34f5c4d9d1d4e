package route

import (
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/health"
	"kestrel.example/treecache/internal/peer/ordered"
	"kestrel.example/treecache/internal/window"
)

// A rank that reads slices soon asks every node, so any chunk that fills any link stops all such ranks.
// While the root cuts many, it therefore postpones the keepers' copies of its newest chunks. Only those
// on their first fetch wait, so to lose the root costs each one more. See journal/cold-slices.md.

const (
	// The root cuts many slices if it has lately cut over fewSlices, and another for each so many chunks that were kept.
	fewSlices = 8
	// postponeFor is the longest that copies wait for slices.
	postponeFor = 4 * health.Doubt
	// copiesAtOnce is how many of those chunks are then on their way at a time.
	copiesAtOnce = 32
)

// A postponed chunk has no copy but the root's.
type postponed struct {
	id      item.ID
	entrust func()
	due     health.Beats
	slices  int
}

// postponements holds the chunks that wait for slices, oldest first, and those that are being copied or are next.
type postponements struct {
	waiting ordered.Map[item.ID, *postponed]
	copying window.Queue[item.ID, *postponed]
}

func (r *Router) cutsMany() bool {
	now, before := &r.recent.now, &r.recent.before
	return r.lead.Leading && now.slices+before.slices > fewSlices+(now.kept+before.kept)/item.ChunkSize/fewSlices
}

// MayPostpone reports whether the copies of an item that the root has just fetched can wait for slices. It comes before Arrived.
func (r *Router) MayPostpone(id item.ID) bool {
	f := r.flights.Get(id)
	return f != nil && f.key.Kind == item.KindChunk && len(f.askers) == 0 && r.cutsMany()
}

// Postpone calls entrust when it is time for a chunk's copies. Kept must follow.
func (r *Router) Postpone(id item.ID, entrust func()) {
	waiting := &r.postponed.waiting
	r.resume(waiting.Get(id))
	waiting.Push(id, &postponed{id: id, entrust: entrust, due: r.Health.Now() + postponeFor})
	r.resumeDue()
	r.pumpCopies()
}

// noteCut counts a slice that the root cuts for a peer.
func (r *Router) noteCut(chunk item.ID) {
	r.recent.now.slices++
	if p := r.postponed.waiting.Get(chunk); p != nil {
		if p.slices++; p.slices > item.SlicesPerChunk {
			r.resume(p)
		}
	}
}

// resume ends the wait of p, which may be nil.
func (r *Router) resume(p *postponed) {
	if p != nil {
		r.postponed.waiting.Delete(p.id)
		r.postponed.copying.Push(p.id, p, window.Exempt+1, 1)
		r.pumpCopies()
	}
}

func (r *Router) pumpCopies() {
	copying := &r.postponed.copying
	for p, ok := copying.Start(copiesAtOnce); ok; p, ok = copying.Start(copiesAtOnce) {
		p.entrust()
	}
	r.Storage.Postponed(int64(r.postponed.waiting.Len()+copying.Waiting())*item.ChunkSize, int64(r.Cache.Holdable())*item.ChunkSize/8*7)
}

// noteCopied is told of each item that keepers are done with.
func (r *Router) noteCopied(id item.ID) {
	if r.postponed.copying.Started(id) {
		r.postponed.copying.Leave(id)
		r.pumpCopies()
	}
}

// resumeDue also leaves the root room to go on fetching.
func (r *Router) resumeDue() {
	waiting := &r.postponed.waiting
	for p := waiting.Oldest(); p != nil && (r.Health.Now() >= p.due || !r.cutsMany() || waiting.Len() > r.Cache.Holdable()/4*3); p = waiting.Oldest() {
		r.resume(p)
	}
}
