package store

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

// A peer that found a last copy absent, even for an instant, would have it fetched again.
func TestALastCopyIsNeverAbsentWhileItIsMoved(t *testing.T) {
	const size, apart = 100_000, 8
	f, survivors := inMemoryOnly(t), 0
	body := item.Answer{Body: make([]byte, size)}
	keep := func(n int) bool {
		f.Put(idOf(n), f.salt.Seal(nil, idOf(n), body))
		return f.SetClass(idOf(n), Last)
	}
	var kept atomic.Int64
	var over atomic.Bool
	var peers sync.WaitGroup
	peers.Go(func() {
		for !over.Load() {
			for i := range int(kept.Load()) {
				if !assert.True(t, f.Has(idOf(i*apart)), i) {
					return
				}
			}
		}
	})
	defer peers.Wait()
	defer over.Store(true)
	for ; survivors < int(f.Keepable())/size/2; survivors++ {
		for n := survivors * apart; n < (survivors+1)*apart; n++ {
			require.True(t, keep(n), n)
		}
		for n := survivors*apart + 1; n < (survivors+1)*apart; n++ {
			f.SetClass(idOf(n), Transit)
		}
		kept.Add(1)
	}
}

// Such an item often lies in two segments, which must not pass for full on its account.
func TestGapsBetweenItemsOfHalfASegmentAreClosed(t *testing.T) {
	for _, size := range []int{330_000, 480_000, 600_000} {
		f := inMemoryOnly(t)
		keep := func(n int) bool {
			f.Put(idOf(n), f.salt.Seal(nil, idOf(n), item.Answer{Body: make([]byte, size)}))
			return f.SetClass(idOf(n), Last)
		}
		var kept []int
		for n := range int(f.Keepable()) * 4 / 5 / size {
			require.True(t, keep(n))
			kept = append(kept, n)
		}
		random := rand.New(rand.NewPCG(1, 1))
		for n := len(kept); n < 8*len(kept); n++ {
			at := random.IntN(len(kept))
			f.SetClass(idOf(kept[at]), Transit)
			require.True(t, keep(n), "item %d of %d bytes", n, size)
			kept[at] = n
		}
	}
}
