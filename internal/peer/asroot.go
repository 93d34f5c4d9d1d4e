package peer

import (
	"context"
	"errors"

	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/root"
	"kestrel.example/treecache/internal/root/ledger"
)

// asRoot has this node, as the root, fetch f's item. A call to storage cannot
// be broken off, so another goroutine may take f over, and then it returns false.
func (n *node) asRoot(ctx context.Context, f *flight, need protocol.Need) (flying bool) {
	n.mu.Lock()
	f.parent = nil // a failure that it reports now must not end this fetch
	n.mu.Unlock()
	stop := n.fitness.onRescue(func() { n.fly(f) })
	err := n.root().Fetch(ctx, f.key, need.Urgency())
	if !stop() {
		return false
	}
	switch fail, _ := errors.AsType[*protocol.Fail](err); {
	case err == nil:
		n.land(protocol.Have{ID: f.id}, f.itself, nil)
	case fail != nil && fail.Scope == protocol.Local, errors.Is(err, ledger.ErrNotRoot):
		pause(ctx)
	case errors.Is(err, root.ErrUnwanted):
		n.fail(f.id, f.stillFor(need), err)
	case !errors.Is(err, context.Canceled):
		n.fail(f.id, f.itself, err)
	}
	return true
}
