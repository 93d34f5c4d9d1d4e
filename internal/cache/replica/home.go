package replica

import (
	"kestrel.example/treecache/internal/cache/protocol"
	"kestrel.example/treecache/internal/item"
)

// No fetched byte is dropped before a rank has read it. A chunk's home is its first replica, which cuts all
// its slices, and so knows how much of it has been read. It fetches a chunk only if it has room to hold it until then.

// Admit sets room aside for a chunk, and reports whether it could. A quarter is left for pieces and streams.
func (k *Replica) Admit(id item.ID) bool {
	r := &k.room
	for _, c := range r.queues[unread].All() {
		if !k.Cache.Unfinished(c.id) {
			r.put(c, sole)
		}
	}
	if r.bytes[unread]+int64(len(k.admitted)+1)*k.Cache.Footprint(item.MaxSealed) <= k.Cache.Keepable()/4*3 {
		k.admitted[id] = true
	}
	return k.admitted[id]
}

// Hold keeps an admitted chunk that has come, until all of it has been read.
func (k *Replica) Hold(id item.ID) {
	admitted := k.admitted[id]
	delete(k.admitted, id)
	o := protocol.Offer{ID: id, Size: k.Cache.Size(id), Worth: protocol.Worth{Stake: protocol.Replaceable}, Force: true, Displace: true, Insist: true}
	if !admitted || o.Size == 0 || k.room.copies[id] == nil && !k.room.reserve(o) {
		return
	}
	k.Cache.Expect(id)
	k.room.file(k.room.copies[id], unread)
	k.room.secure(o, func(bool) {})
}
