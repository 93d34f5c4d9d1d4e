package cache

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/core"
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/cache/route"
	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/cache/transport/link"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/topology"
)

const laggard topology.Node = 1

// A backedUp node has a link to the laggard that is stuck in a chunk. Its router takes
// every item to be back in memory, and what it then delivers is noted in retried.
type backedUp struct {
	route.Cache
	protocol.Network
	links   network
	far     *link.Link
	retried map[item.ID]item.Urgency
}

func (*backedUp) InMemory(item.ID) bool     { return true }
func (*backedUp) Marks(item.ID) store.Marks { return 0 }

func (b *backedUp) Deliver(_ topology.Node, _ link.Op, id item.ID, need protocol.Need) {
	b.retried[id] = need.Urgency()
}

func withBackedUpLink(t *testing.T, test func(*testing.T, *backedUp)) {
	arena, err := store.NewArena(store.MinSize, store.MinSize)
	require.NoError(t, err)
	defer arena.Close()
	synctest.Test(t, func(t *testing.T) {
		spec := &job.Spec{Key: job.NewKey()}
		cache, err := store.Open(job.Local{Spec: spec, CacheSize: store.MinSize}, arena)
		require.NoError(t, err)
		near, far := net.Pipe()
		b := &backedUp{far: link.New(t.Context(), far), retried: map[item.ID]item.Urgency{}}
		b.links.node = &node{
			store: cache, salt: spec.Key.Salt(), accepted: map[topology.Node]*link.Link{laggard: link.New(t.Context(), near)},
			ctx: t.Context(), timer: time.NewTimer(time.Hour),
		}
		n := b.links.node
		n.core = core.New(core.Config{Topology: topology.New([]string{"a"}, 2, 1, n.salt), Network: b.links, Cache: coreCache{cache, n}, Host: host{n}})
		n.core.Router.Cache, n.core.Router.Network = b, b
		b.deliver("/stuck", item.ChunkSize, protocol.Demand)
		synctest.Wait()
		test(t, b)
	})
}

func (b *backedUp) put(key item.Key, size int) item.ID {
	id := b.links.salt.ID(key)
	b.links.store.Put(id, b.links.salt.Seal(nil, id, item.Answer{Body: make([]byte, size)}))
	return id
}

func (b *backedUp) deliver(file string, size int, need protocol.Need) item.ID {
	id := b.put(item.EntryOf(file), size)
	b.links.Deliver(laggard, protocol.OpHave, id, need)
	return id
}

// drain has the laggard read on, and returns the items that it gets.
func (b *backedUp) drain() (ids []item.ID) {
	go func() {
		_ = b.far.Serve(func(_ *link.Link, m link.Message) error {
			id, _, err := protocol.ReadHave(m.Body)
			ids = append(ids, id)
			return err
		})
	}()
	synctest.Wait()
	return ids
}

func TestAnItemThatLeftMemoryWhileItWasQueuedStaysHurried(t *testing.T) {
	withBackedUpLink(t, func(t *testing.T, b *backedUp) {
		hurried, guess := b.deliver("/hurried", item.ChunkSize, protocol.Ahead), b.deliver("/guess", item.ChunkSize, protocol.Ahead)
		for i := uint32(0); b.links.store.InMemory(hurried) || b.links.store.InMemory(guess); i++ {
			b.put(item.ChunkOf("/input", i), item.ChunkSize)
		}
		b.links.Hurry(laggard, hurried, protocol.Demand)
		b.drain()
		require.Equal(t, map[item.ID]item.Urgency{hurried: item.Demand, guess: item.Ahead}, b.retried)
	})
}

func TestATinyItemWaitsForNoChunk(t *testing.T) {
	withBackedUpLink(t, func(t *testing.T, b *backedUp) {
		b.deliver("/next", item.ChunkSize, protocol.Demand)
		tiny := b.deliver("/tiny", 100, protocol.Demand)
		got := b.drain()
		require.Len(t, got, 3)
		require.Equal(t, tiny, got[0])
	})
}
