package peer

import (
	"context"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/transport/link"
)

const (
	// keeperLag is how long a keeper's copy gives way to reading ahead. The
	// keeper's own ranks mostly come to it meanwhile. It cannot give way for
	// ever, or a link that stays full would starve it until the root had evicted it.
	keeperLag = 2 * time.Second
	// spareLag is how long a spare copy may take to come through the tree.
	spareLag = keepLimit / 2
)

// dueFor returns when an item is due that is asked for now.
func dueFor(need protocol.Need) time.Time {
	switch need.Urgency() {
	case item.Demand:
		return time.Time{}
	case item.Ahead:
		return time.Now()
	default:
		return time.Now().Add(keeperLag)
	}
}

// also adds a later Want's reasons to a.
func (a *asker) also(need protocol.Need) {
	a.need |= need
	if due := dueFor(need); due.Before(a.due) {
		a.due = due
	}
}

// send queues an item for a peer that asked for it.
func (a *asker) send(id item.ID, load link.Loader) {
	if a.need.Urgency() == item.Demand {
		a.link.SendLater(link.Urgent, protocol.OpHave, load)
	} else {
		a.link.SendBy(a.due, id, protocol.OpHave, load)
	}
}

// awaitSpare waits for an item that is on its way through the tree. A copy from
// its holder would cross the network twice, and slow that link's stripe, which
// would make more copies late.
func (n *node) awaitSpare(ctx context.Context, id item.ID) {
	n.mu.Lock()
	f := n.flights[id]
	n.mu.Unlock()
	if f == nil {
		return
	}
	select {
	case <-f.done:
	case <-ctx.Done():
	case <-time.After(spareLag):
	}
}
