package mesh

import (
	"crypto/rand"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/transport/link"
)

// A parcel is a part of an item, sealed once for all of a node's children. Its key is drawn by the
// process, which tells it to each peer over their own connection, and its nonce counts parcels.
type parcel struct {
	source
	nonce  [nonceSize]byte
	sealed []byte
	// ready is held while it is sealed.
	ready sync.Mutex
	// users counts the connections that are writing it.
	users atomic.Int32
}

// A source says which bytes a parcel was made from.
type source struct {
	id     item.ID
	start  *byte
	length int
}

const (
	// Parcels take a share of the cache's size, up to mostParcels. A parent in one of eight stripes
	// then serves children that are 256 MiB apart.
	parcelShare, mostParcels = 32, 128
	parcelSize               = maxContent + tagSize
)

// parcels holds the latest, in a ring. It is safe for concurrent use.
type parcels struct {
	key key

	mu sync.Mutex // guards the fields below, and all of each parcel but its bytes
	direction
	ring     []parcel
	hand     int
	bySource map[source]*parcel
}

// newParcels maps their memory outside the heap, where the collector would let as much garbage grow.
func newParcels(cacheSize int64) (*parcels, error) {
	all := &parcels{ring: make([]parcel, min(max(cacheSize/parcelShare/parcelSize, 1), mostParcels)), bySource: map[source]*parcel{}}
	memory, err := unix.Mmap(-1, 0, len(all.ring)*parcelSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return all, err
	}
	for i := range all.ring {
		all.ring[i].sealed = memory[i*parcelSize:][:0:parcelSize]
	}
	_, _ = rand.Read(all.key[:]) // never fails
	all.AEAD, err = newGCM(all.key[:])
	return all, err
}

// borrow returns the parcel of a part, and counts the caller among its users. It returns nil
// if the item is not popular, or a slow peer still has the oldest parcel.
func (all *parcels) borrow(d *link.Delivery, part []byte) *parcel {
	if !d.Popular || len(part) == 0 {
		return nil
	}
	from := source{d.ID, &part[0], len(part)}
	all.mu.Lock()
	if p := all.bySource[from]; p != nil {
		p.users.Add(1)
		all.mu.Unlock()
		p.ready.Lock()
		defer p.ready.Unlock()
		return p
	}
	all.hand = (all.hand + 1) % len(all.ring)
	p := &all.ring[all.hand]
	if !p.users.CompareAndSwap(0, 1) {
		all.mu.Unlock()
		return nil
	}
	delete(all.bySource, p.source)
	p.source, p.nonce, all.bySource[from] = from, [nonceSize]byte(all.nextNonce()), p
	p.ready.Lock()
	defer p.ready.Unlock()
	all.mu.Unlock()
	p.sealed = all.Seal(p.sealed[:0], p.nonce[:], part, nil)
	return p
}
