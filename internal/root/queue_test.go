package root

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestDemandGoesFirstAndThenTheOldest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue(1)
		leave, err := q.enter(t.Context(), item.Guess, operations)
		require.NoError(t, err)

		var served []int
		quitter, quit := context.WithCancel(t.Context())
		for i, u := range []item.Urgency{item.Guess, item.Ahead, item.Demand, item.Demand, item.Demand} {
			ctx := t.Context()
			if i == 3 {
				ctx = quitter
			}
			go func() {
				if leave, err := q.enter(ctx, u, operations); err == nil {
					served = append(served, i)
					leave()
				}
			}()
			synctest.Wait()
		}
		quit()
		synctest.Wait()
		leave()
		synctest.Wait()
		require.Equal(t, []int{2, 4, 1, 0}, served)
	})
}

// crowd has 40 fetches enter q and stay, and returns how many were admitted.
func crowd(t *testing.T, q *queue, u item.Urgency, l load) int {
	const fetches = 40
	before := q.length()
	for range fetches {
		go func() { _, _ = q.enter(t.Context(), u, l) }()
	}
	synctest.Wait()
	return fetches - (q.length() - before)
}

func TestFetchingAheadLeavesRoomForDemand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue(32)
		q.inflow.depth = 32
		require.Equal(t, 28, crowd(t, q, item.Ahead, bandwidth))
		require.Zero(t, crowd(t, q, item.Guess, operations))
		require.Equal(t, 4, crowd(t, q, item.Demand, operations))
	})
}

func TestSlowChunksDoNotKeepSmallItemsFromStorage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue(32)
		require.Equal(t, 12, crowd(t, q, item.Guess, bandwidth))
		require.Equal(t, q.pace.limit(), crowd(t, q, item.Ahead, operations))
	})
}
