package peer

import (
	"sync"
	"sync/atomic"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/transport/link"
	"kestrel.example/treecache/internal/peer/transport/mesh"
)

const (
	// maxQueuedPushes is how far a follower may fall behind before it misses
	// pushes, and has to ask.
	maxQueuedPushes = 4096
	// recentPushes is how many sent pushes are remembered, at least.
	recentPushes = 256
)

// A follower is a peer as the target of pushes. Ranks in step all ask for an
// item just as it is pushed, and this account keeps it from being sent twice.
type follower struct {
	*mesh.Peer
	notices atomic.Int32 // that are queued

	mu           sync.Mutex // guards the sets
	queued       idSet
	sent, before idSet
}

type idSet map[item.ID]struct{}

func (s *idSet) add(id item.ID) {
	if *s == nil {
		*s = idSet{}
	}
	(*s)[id] = struct{}{}
}

// take removes id, and reports whether it was there.
func (s idSet) take(id item.ID) bool {
	_, ok := s[id]
	delete(s, id)
	return ok
}

// notify sends a short message ahead of any item, unless the follower is too far behind.
func (f *follower) notify(op link.Op, body []byte) {
	if f.notices.Load() >= maxQueuedPushes {
		return
	}
	f.notices.Add(1)
	f.SendLater(link.Urgent, op, func(dst []byte) []byte {
		f.notices.Add(-1)
		return append(dst, body...)
	})
}

// queue reports whether there is room to push id.
func (f *follower) queue(id item.ID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	room := len(f.queued) < maxQueuedPushes
	if room {
		f.queued.add(id)
	}
	return room
}

// dequeue reports whether id, whose turn has come, is still to be pushed.
func (f *follower) dequeue(id item.ID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.queued.take(id) {
		return false
	}
	if len(f.sent) == recentPushes {
		f.sent, f.before = f.before, f.sent
		clear(f.sent)
	}
	f.sent.add(id)
	return true
}

// crossed notes that the follower has asked for id. It reports, once, whether
// the item has just been sent. A push that is still queued is called off.
func (f *follower) crossed(id item.ID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.queued.take(id)
	return f.sent.take(id) || f.before.take(id)
}
