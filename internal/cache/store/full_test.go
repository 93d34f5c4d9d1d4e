package store

import (
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

// All of this is done under the node's lock, and each compaction walks a segment's list of items.
func TestAFullCacheOfSmallFilesDoesBoundedWorkForEachCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, label, image = 3 * testSize / 2, 1500, 150_000
		f := newFixture(t, size, testSize, &fakeDisk{bytes: make([]byte, size-testSize)})
		random, body := rand.New(rand.NewPCG(1, 2)), make([]byte, 2*image)
		var kept []int
		keep := func(n int) bool {
			defer synctest.Wait()
			return f.SetClass(idOf(n), Last)
		}
		refused := 0
		for n := range 8000 {
			mean := label
			if n%17 == 0 {
				mean = image
			}
			f.Put(idOf(n), f.salt.Seal(nil, idOf(n), item.Answer{Body: body[:mean/2+random.IntN(mean)]}))
			ok := keep(n)
			for tries := 0; !ok && tries < 20; tries++ { // a replica gives up old copies for a new one
				refused++
				at := random.IntN(len(kept))
				f.SetClass(idOf(kept[at]), Transit)
				kept[at], kept = kept[len(kept)-1], kept[:len(kept)-1]
				ok = keep(n)
			}
			if ok {
				kept = append(kept, n)
			}
			f.mu.Lock()
			longest := 0
			for _, a := range f.accounts {
				if a != nil {
					longest = max(longest, len(a.kept))
				}
			}
			f.mu.Unlock()
			require.Less(t, longest, segmentSize/(label/2), "a segment lists more items than fit in it, after %d", n)
		}
		require.Positive(t, refused, "the cache was never full")
		for _, n := range kept {
			require.Equal(t, Last, f.Class(idOf(n)))
		}
	})
}

// Mending keeps each copy again, after any pause of a peer.
func TestACopyThatIsKeptAgainIsListedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testSize, testSize, nil)
		for n, size := range []int{100, item.ChunkSize} {
			f.Put(idOf(n), f.salt.Seal(nil, idOf(n), item.Answer{Body: make([]byte, size)}))
			for range 5 {
				require.True(t, f.SetClass(idOf(n), Last))
			}
		}
		for range 5 {
			require.True(t, f.SetClass(idOf(1), Transit))
			require.True(t, f.SetClass(idOf(1), Last))
		}
		for _, a := range f.accounts {
			require.LessOrEqual(t, len(a.kept), 1)
		}
	})
}

// Second copies lie between first ones, so those that give way leave gaps, and most of those are on disk.
func TestMidsizeCopiesFillTheGapsThatOthersHaveLeft(t *testing.T) {
	for _, length := range []int{150_000, 350_000, 600_000, 850_000} {
		for seed := range uint64(2) {
			synctest.Test(t, func(t *testing.T) {
				const size, memory = 32 << 20, 16 << 20
				f := newFixture(t, size, memory, &fakeDisk{bytes: make([]byte, size-memory)})
				keep := func(n int) bool {
					f.Put(idOf(n), f.salt.Seal(nil, idOf(n), item.Answer{Body: make([]byte, length)}))
					return f.Keep(t.Context(), idOf(n))
				}
				full := 0
				for ; int64((full+1)*(length+100)) <= f.Keepable(); full++ {
					require.True(t, keep(full))
				}
				for _, n := range rand.New(rand.NewPCG(seed, 2)).Perm(full)[:full/2] {
					f.SetClass(idOf(n), Transit)
				}
				for held := full - full/2; int64(held*length) < f.Keepable()*9/10; held++ {
					require.True(t, keep(full+held), "beside %d of %d copies of %d bytes", held, full, length)
				}
			})
		}
	}
}

// The root's holds end only once their items are kept, and they may leave one frame for all else.
func TestNothingWaitsForEverForACopyInTwoSegmentsWhileOneFrameIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, memory, length = 32 << 20, 16 << 20, 600_000
		f := newFixture(t, size, memory, &fakeDisk{bytes: make([]byte, size-memory)})
		full := 0
		for kept := true; kept; full++ {
			f.Put(idOf(full), f.salt.Seal(nil, idOf(full), item.Answer{Body: make([]byte, length)}))
			kept = f.Keep(t.Context(), idOf(full))
		}
		full--
		for n := 0; n < full; n += 2 {
			f.SetClass(idOf(n), Transit)
		}
		synctest.Wait()
		f.mu.Lock()
		frames := &f.tiers[inMemory]
		for _, a := range frames.members[Transit][1:] {
			f.hold(a, 1)
		}
		require.False(t, frames.canSpare())
		f.mu.Unlock()
		stalled := 0
		for n := 1; n < full; n += 2 {
			require.True(t, f.Keep(t.Context(), idOf(n)))
			if errors.Is(f.Load(t.Context(), idOf(n)), ErrStalled) {
				stalled++
			}
		}
		require.Positive(t, stalled)
	})
}
