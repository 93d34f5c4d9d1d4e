package root

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestDemandGoesFirstAndThenTheOldest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue(1)
		leave, err := q.enter(t.Context(), likely)
		require.NoError(t, err)

		var served []int
		quitter, quit := context.WithCancel(t.Context())
		for i, l := range []lane{likely, imminent, demanded, demanded, demanded} {
			ctx := t.Context()
			if i == 3 {
				ctx = quitter
			}
			go func() {
				if leave, err := q.enter(ctx, l); err == nil {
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

func TestReadingAheadLeavesRoomForDemand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue(32)
		for range 40 {
			go func() { _, _ = q.enter(t.Context(), imminent) }()
		}
		synctest.Wait()
		require.Equal(t, 12, q.length())
		_, err := q.enter(t.Context(), demanded)
		require.NoError(t, err)
	})
}
