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

// A hold outlasts the reading of its chunk by a moment, in which a quick rank gets through several more.
func TestALastFetchWaitsForAReadChunksFrameRatherThanEvictOneThatIsBeingRead(t *testing.T) {
	f := newFixture(t, 16<<20, 16<<20, nil) // which keeps four frames for items in transit
	f.put(Last, 0, 100)
	fetch := func(n int) (release func(), err error) {
		return f.PutHeld(idOf(n), f.salt.Seal(nil, idOf(n), item.Answer{Body: bodyOf(n), Last: true}), nil)
	}
	f.put(Transit, 1000, 1003)
	for n := 1000; n < 1003; n++ {
		require.NoError(t, f.ReadAt(idOf(n), make([]byte, 100), 0))
	}
	release, err := fetch(1003)
	require.NoError(t, err)
	require.Equal(t, 1, f.count(1003, 1004))

	_, err = fetch(1004)
	require.ErrorIs(t, err, ErrClogged)
	release()
	_, err = fetch(1004)
	require.NoError(t, err)
	require.Equal(t, 3, f.count(1000, 1003))
}

// The kernel's requests are answered in any order.
func TestAChunkWhoseEndWasReadFirstOutlastsTheYoungestThatWasReadWhole(t *testing.T) {
	f := inMemoryOnly(t)
	f.put(Last, 0, 100)
	f.put(Transit, 1000, 1002)
	for _, a := range f.tiers[inMemory].members[Transit] {
		if a.age(f.clock.Load()) > 1 {
			f.hold(a, 1)
		}
	}
	require.NoError(t, f.ReadAt(idOf(1000), make([]byte, 100), item.ChunkSize-100))
	require.Equal(t, 1, f.count(1001, 1002))
	f.put(Transit, 1002, 1003)
	require.True(t, f.InMemory(idOf(1000)))
}
