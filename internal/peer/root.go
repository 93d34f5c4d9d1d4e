package peer

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/buffer"
	"kestrel.example/treecache/internal/peer/call"
	"kestrel.example/treecache/internal/peer/core"
	"kestrel.example/treecache/internal/peer/keep"
	"kestrel.example/treecache/internal/peer/protocol"
	"kestrel.example/treecache/internal/peer/store"
	"kestrel.example/treecache/internal/peer/topology"
	"kestrel.example/treecache/internal/peer/transport/link"
	"kestrel.example/treecache/internal/root"
	"kestrel.example/treecache/internal/root/ledger"
)

// host is the node as the core's way to all that must wait. Its methods run under the node's lock.
type host struct{ *node }

func (h host) Fetch(key item.Key, urgency item.Urgency) {
	ctx, interrupt := context.WithCancel(h.ctx)
	id := key.ID()
	h.interrupts[id] = interrupt
	select {
	case h.fetchBegan <- struct{}{}:
	default:
	}
	go func() {
		defer interrupt()
		var fail *protocol.Fail
		switch err := h.root().Fetch(ctx, key, urgency); {
		case err == nil, errors.Is(err, context.Canceled), errors.Is(err, ledger.ErrNotLeader):
		case errors.Is(err, root.ErrUnwanted):
			fail = &protocol.Fail{Reason: err.Error(), Scope: protocol.Unwanted}
		default:
			fail = &protocol.Fail{Reason: err.Error()}
		}
		h.do(func() {
			delete(h.interrupts, id)
			h.core.Router.Fetched(id, ctx.Err() != nil, fail)
		})
	}()
}

func (h host) HasFetched(id item.ID) bool { return h.ledger.Fetches(id) > 0 }

func (h host) Interrupt(id item.ID) {
	if interrupt := h.interrupts[id]; interrupt != nil {
		interrupt()
	}
}

func (h host) Serve(op link.Op, request []byte, reply call.Reply) {
	go func() {
		outcome, body := call.Done, []byte(nil)
		switch op {
		case protocol.OpSurvey:
			body = h.statusLine()
		case protocol.OpOrder:
			body = h.root().Order()
		case protocol.OpCheckup:
			outcome = call.If(h.checkMount(string(request)))
		}
		h.do(func() { reply(outcome, body) })
	}()
}

func (h host) Stranded(why protocol.Stranded) {
	h.complain.Do(func() { go slog.Error("reads of uncached files are waiting, and will fail", "why", why) })
}

// rootCache is the node as its root sees it.
type rootCache struct{ *node }

func (c rootCache) Await(ctx context.Context, key item.Key, urgency item.Urgency) error {
	err, ended := await(ctx, c.node, func(done func(error)) { c.core.Router.Await(key, protocol.NeedOf(urgency), done) })
	if fail, ok := errors.AsType[*protocol.Fail](err); ok && fail.Scope == protocol.Unwanted {
		return root.ErrUnwanted
	}
	if ended != nil {
		return ended
	}
	return err
}

func (c rootCache) Capacity() int64 { return c.store.Capacity() }

func (c rootCache) Has(key item.Key) bool { return c.store.Load(c.ctx, key.ID()) == nil }

func (c rootCache) Read(key item.Key) (_ item.Answer, ok bool, _ error) {
	buf := buffer.Get()
	defer buf.Release()
	if !c.store.InMemory(key.ID()) && !c.Has(key) {
		return item.Answer{}, false, nil
	}
	sealed, err := c.store.Append(buf[:0], key.ID())
	answer, _ := c.salt.Open(key.ID(), slices.Clone(sealed)) // Append has checked it
	return answer, err == nil, nil
}

func (c rootCache) Keep(ctx context.Context, key item.Key) bool {
	id, worth := key.ID(), c.worth(key)
	isKept := func(done func(bool)) { c.core.IsKept(id, done) }
	kept, _ := await(ctx, c.node, isKept)
	if !kept && (c.Has(key) || c.Recover(ctx, key)) {
		kept, _ = await(ctx, c.node, func(done func(bool)) {
			c.core.Keeper.Entrust(key, c.store.Size(id), worth, func() { isKept(done) })
		})
	}
	return kept
}

func (c rootCache) Crowded() (crowded bool) {
	c.do(func() { crowded = c.core.Keeper.Crowded })
	return crowded
}

func (c rootCache) worth(key item.Key) protocol.Worth {
	return keep.WorthOf(c.ledger.Fetches(key.ID()), c.root().Left(key))
}

func (c rootCache) Recover(ctx context.Context, key item.Key) bool {
	worth := c.worth(key)
	found, _ := await(ctx, c.node, func(done func(bool)) { c.core.Recover(key, worth, done) })
	return found
}

func (c rootCache) Search(ctx context.Context, key item.Key) (found bool, silent int, canKeep bool) {
	worth := c.worth(key)
	f, _ := await(ctx, c.node, func(done func(core.Finding)) { c.core.Search(key, worth, done) })
	return f.Found, f.Silent, f.CanKeep
}

// Add waits until the root is not too far ahead of the keepers.
func (c rootCache) Add(key item.Key, answer item.Answer) error {
	buf := buffer.Get()
	defer buf.Release()
	id, worth := key.ID(), c.worth(key)
	sealed := c.salt.Seal(buf[:0], id, answer)
	if worth == protocol.Irreplaceable {
		c.scatter(id, sealed)
	}
	weight := keep.Weight(len(sealed))
	if err := c.unkept.Acquire(c.ctx, weight); err != nil {
		return err
	}
	release, err := c.hold(id, sealed)
	if err != nil {
		return err
	}
	c.do(func() {
		c.core.Router.Arrived(id, c.self)
		c.core.Keeper.Entrust(key, len(sealed), worth, func() {
			release()
			c.unkept.Release(weight)
		})
	})
	return nil
}

// hold caches an item and shields it, once that costs no other held item. Small items
// share segments, so one slow stripe can leave a hold in every segment.
func (c rootCache) hold(id item.ID, sealed item.Sealed) (release func(), err error) {
	for ; ; time.Sleep(time.Millisecond) {
		if release, err = c.store.PutHeld(id, sealed); !errors.Is(err, store.ErrClogged) || c.ctx.Err() != nil {
			return release, err
		}
	}
}

// scatter sends an item that must not be lost with this root straight to the
// ledger's members, whose links are open and among whom the next root looks, and
// to its usual keepers. One paused node on the way through the tree would leave
// the root with the only copy for a second.
func (c rootCache) scatter(id item.ID, sealed item.Sealed) {
	body := append(protocol.AppendHave(nil, id), sealed...)
	keepers := c.topology.Keepers(id)
	nodes := append(c.otherMembers(), keepers[:min(2, len(keepers))]...)
	slices.Sort(nodes)
	for _, node := range slices.Compact(nodes) {
		if node != c.self {
			c.post(node, protocol.OpHave, body)
		}
	}
}

func (n *node) otherMembers() []topology.Node {
	view, _ := n.ledger.View()
	return slices.DeleteFunc(slices.Clone(view.Members), func(m topology.Node) bool { return m == n.self })
}
