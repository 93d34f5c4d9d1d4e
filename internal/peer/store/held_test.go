package store

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

// A root holds each item until it is kept, so a SetClass that waited for a hold to end would wait for ever.
func TestKeepingACopyNeverWaitsForAHoldToEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 400 << 10
		f, kept := inMemoryOnly(t), 0
		for f.Put(idOf(0), f.sealed(0, size)); f.SetClass(idOf(kept), Last); f.Put(idOf(kept), f.sealed(kept, size)) {
			kept++
		}
		for n := 0; n < kept; n += 5 { // which leaves gaps, and frees no segment
			f.SetClass(idOf(n), Transit)
		}
		for n := 1000; n < 1010; n++ {
			f.Put(idOf(n), f.sealed(n, size))
		}
		f.mu.Lock()
		for _, a := range f.tiers[inMemory].members[Transit] {
			f.hold(a, 1)
		}
		f.mu.Unlock()
		for n := 1005; n < 1010; n++ {
			f.SetClass(idOf(n), Last)
		}
		for n := 1; n < kept; n += 5 {
			require.Equal(t, Last, f.Class(idOf(n)))
		}
	})
}

func TestNothingIsHeldInTheLastFrameThatCanBeEvicted(t *testing.T) {
	f := inMemoryOnly(t)
	f.put(Last, 0, 100)
	memory := &f.tiers[inMemory]
	borrowed := memory.members[Transit][0] // as compaction does
	f.update(borrowed, func() { borrowed.items[Last]++ })
	var err error
	for n := 1000; err == nil; n++ {
		_, err = f.PutHeld(idOf(n), f.sealed(n, item.ChunkSize), nil)
	}
	require.ErrorIs(t, err, ErrClogged)
	require.NotNil(t, memory.victim(f.clock.Load()))

	f.Put(idOf(2000), f.sealed(2000, 100))
	f.markCopying(f.open[Transit], Transit, 1) // another Put is under way, which holds the frame only for a moment
	_, err = f.PutHeld(idOf(2001), f.sealed(2001, 100), nil)
	require.ErrorIs(t, err, ErrClogged)
}
