package root

import (
	"slices"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/storage"
)

// On FUSE storage the names of a huge directory are looked up one at a time, until it has been listed. If storage is
// distant, the threads of one rank are then too many, and by the time that they have come a listing is too late.

const (
	// From farOp on, storage looks up no more than 2,500 such names while a read may wait.
	farOp = 10 * time.Millisecond
	// A directory of over largestListed bytes has too many names for every node's ledger to hold on a guess.
	largestListed = 8 << 20
)

// listFlatInput returns once the huge directories that a sample of the input meets on such storage are listed, or that has taken too long.
func (r *Root) listFlatInput() {
	if r.queueFigures().PerOperation < farOp || !slices.ContainsFunc(r.Spec.Paths, r.Storage.ValidatesInTurn) {
		return
	}
	var met []sampled
	sample := func() error { _, met = r.sampleWithEntries(r.inputs()); return nil }
	if r.within(r.ctx, r.Spec.Patience()/5, sample) != nil {
		return
	}
	met = slices.DeleteFunc(met, func(s sampled) bool {
		return !s.IsDir() || !storage.IsHuge(s.Entry) || s.Size > largestListed || !r.Storage.ValidatesInTurn(s.path)
	})
	_ = r.within(r.ctx, 4*r.Spec.Patience(), func() error { // what fails is left to the rank that wants it
		return r.forEach(len(met), len(met), func(i int) error {
			_, err := r.items(item.Idle).Listing(r.ctx, met[i].path)
			return err
		})
	})
}
