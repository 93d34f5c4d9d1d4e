package cache

import (
	"context"

	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/buffer"
	"kestrel.example/treecache/internal/topology"
	"kestrel.example/treecache/internal/view"
)

// Software is compressed once, by the node that gets it from the root. So the heads of the trees share that work,
// all later links and caches hold a third of the bytes, and the memory is made of the same frames. See journal/compressed-items.md.

// mostCompressing is how many items a node compresses at a time. Others pass as they are, so that busy cores never hold up a link.
const mostCompressing = 16

// compress stores a compressed copy of an item that has just come, and then calls stored. If the item should rather
// pass as it is, it does neither and reports false. It does not keep the answer.
func (n *node) compress(from topology.Node, id item.ID, answer item.Answer, stored func()) (ok bool) {
	if !answer.Compressible || !n.isRoot(from) {
		return false
	}
	n.do(func() {
		if ok = n.compressing < mostCompressing && !n.core.Router.IsDemanded(id); ok {
			n.compressing++
		}
	})
	if !ok {
		return false
	}
	buf := buffer.Get()
	meta, body := copy(buf[:], answer.Meta), copy(buf[len(answer.Meta):], answer.Body)
	go func() {
		defer buf.Release()
		answer := item.Answer{Meta: buf[:meta], Body: buf[meta:][:body]}
		if compressed, smaller := pack.Compress(answer); smaller {
			answer = compressed
		}
		sealed := buffer.Get()
		defer sealed.Release()
		n.store.Put(id, n.salt.Seal(sealed[:], id, answer))
		n.do(func() {
			n.compressing--
			stored()
		})
	}()
	return true
}

// writerCache is the job's items, as the memory writer gets them.
type writerCache struct {
	view.Items
	cache rootCache
}

func (c writerCache) Stored(ctx context.Context, key item.Key) (item.Answer, error) {
	for { // it may be evicted again before it is read
		if err := c.cache.Await(ctx, key, item.Idle); err != nil {
			return item.Answer{}, err
		}
		if answer, ok := c.cache.stored(key); ok {
			return answer, nil
		}
	}
}
