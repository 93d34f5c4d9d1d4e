package item

import (
	"github.com/dchest/siphash"

	"kestrel.example/treecache/internal/item/wire"
)

// A Salt is one job's secret, which keys its IDs and so its digests. Whoever
// names files does not know it, and so cannot make two paths one item.
type Salt [2]uint64

// An ID is a key's hash, short enough to index caches and the ledger.
type ID [16]byte

const placeAt = 12

// ID returns k's SipHash: 12 bytes that depend on all of k, and then its Place.
func (s Salt) ID(k Key) (id ID) {
	// The path's hash is the key of the second, so that the path is read once.
	ofPath, place := siphash.Hash128(s[0], s[1], []byte(k.Path))
	var question [8]byte
	le.PutUint64(question[:], uint64(k.Kind)<<32|uint64(k.Index))
	low, high := siphash.Hash128(ofPath, place, question[:])
	le.PutUint64(id[:], low)
	le.PutUint32(id[8:], uint32(high))
	le.PutUint32(id[placeAt:], uint32(place)+k.Index)
	return id
}

// Place returns a number that is random for each path, and counts up along a file. It
// lets a file's chunks take turns on trees and replicas, which is more even than hashing.
func (id ID) Place() uint32 { return le.Uint32(id[placeAt:]) }

// ReadID decodes an ID that was written with Bytes.
func ReadID(r *wire.Reader) (id ID) {
	if b := r.Bytes(); copy(id[:], b) != len(id) || len(b) != len(id) {
		r.Fail()
	}
	return id
}
