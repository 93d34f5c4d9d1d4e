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
	"kestrel.example/treecache/internal/peer/topology"
	"kestrel.example/treecache/internal/root/ledger"
)

// keepLimit is how long the root shields an item that no keeper has confirmed.
const keepLimit = 20 * time.Second

// rootCache is the node as its root sees it.
type rootCache struct{ *node }

func (c rootCache) Await(ctx context.Context, key item.Key, urgency item.Urgency) error {
	return c.await(ctx, key, protocol.NeedOf(urgency))
}

func (c rootCache) Capacity() int64 { return c.store.Capacity() }

func (c rootCache) Has(key item.Key) bool { return c.store.Load(c.ctx, key.ID()) == nil }

func (c rootCache) Read(key item.Key) (answer item.Answer, ok bool, err error) {
	err = c.load(key.ID(), func(sealed item.Sealed) {
		answer, _ = c.salt.Open(key.ID(), slices.Clone(sealed)) // load has checked it
	})
	return answer, err == nil, nil
}

// Recover also asks the council, where an earlier root may hold what it had no
// time to have kept.
func (c rootCache) Recover(ctx context.Context, key item.Key) bool {
	news, _ := c.council.News()
	return c.askKeepers(ctx, key.ID()) || c.rescue(ctx, key, news.Members)
}

func (c rootCache) Kept(ctx context.Context, key item.Key) bool {
	return c.Has(key) || c.Recover(ctx, key)
}

// rescue gets an item that its keepers lack from one of nodes, and has it kept.
func (c rootCache) rescue(ctx context.Context, key item.Key, nodes []topology.Node) bool {
	found := c.peek(ctx, key.ID(), nodes)
	if found {
		go c.entrustFor(key, func() {})
	}
	return found
}

func (c rootCache) Search(ctx context.Context, key item.Key) (found bool, silent int) {
	id := key.ID()
	if c.askKeepers(ctx, id) {
		return true, 0
	}
	holders, answered := c.holders(ctx, id)
	return c.rescue(ctx, key, holders), c.topology.Nodes() - answered
}

func (c rootCache) Add(key item.Key, answer item.Answer) error {
	buf := buffer.Get()
	defer buf.Release()
	id := key.ID()
	sealed := c.salt.Seal(buf[:0], id, answer)
	if c.council.Fetches(id) == ledger.MaxFetches {
		c.scatter(id, sealed)
	}
	return c.add(key, sealed)
}

// add waits until the root is not too far ahead of the keepers, caches an item, and has it kept.
func (c rootCache) add(key item.Key, sealed item.Sealed) error {
	const leastWeight = 16 << 10 // also bounds how many tiny items wait for keepers
	id, weight := key.ID(), int64(max(len(sealed), leastWeight))
	if err := c.unkept.Acquire(c.ctx, weight); err != nil {
		return err
	}
	release, err := c.hold(id, sealed, c.classOf(id))
	if err != nil {
		c.unkept.Release(weight)
		return err
	}
	c.land(protocol.Have{ID: id}, anyFlight, nil)
	go c.entrustFor(key, func() {
		release()
		c.unkept.Release(weight)
	})
	return nil
}

// hold caches an item and shields it, once that costs no other held item. Chunks
// take turns among the stripes, so one slow stripe leaves a hold in every segment.
func (c rootCache) hold(id item.ID, sealed item.Sealed, class store.Class) (release func(), err error) {
	for {
		release, err = c.store.PutHeld(id, sealed, class, store.Unused|store.Unshared)
		if !errors.Is(err, store.ErrClogged) || c.ctx.Err() != nil {
			return release, err
		}
		pause(c.ctx)
	}
}

// scatter sends an item that must not be lost with this root straight to the
// ledger's members, whose links are open and among whom the next root looks, and
// to its usual keepers. One paused node on the way through the tree would leave
// the root with the only copy for seconds.
func (c rootCache) scatter(id item.ID, sealed item.Sealed) {
	body := append(protocol.Have{ID: id}.AppendHeader(nil), sealed...)
	nodes, keepers := c.otherMembers(), c.topology.Keepers(id)
	for _, keeper := range keepers[:min(2, len(keepers))] {
		if keeper != c.self && !slices.Contains(nodes, keeper) {
			nodes = append(nodes, keeper)
		}
	}
	for _, node := range nodes {
		c.mesh.Post(node, protocol.OpHave, body)
	}
}

func (c rootCache) entrustFor(key item.Key, done func()) {
	defer done()
	ctx, cancel := context.WithTimeout(c.ctx, keepLimit)
	defer cancel()
	if !c.entrust(ctx, key) {
		// The root keeps it, if it has room. It is a member, so later roots look here too.
		_ = c.adopt(c.ctx, protocol.Offer{ID: key.ID(), Last: true}, c.self)
	}
}
