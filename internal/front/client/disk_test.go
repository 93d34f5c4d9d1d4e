package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/peer/store"
	"kestrel.example/treecache/internal/peer/store/storetest"
)

func TestARankWaitsForAStalledDiskUntilItsDeadline(t *testing.T) {
	withClient(t, func(t *testing.T, f *fixture) {
		disk := storetest.Wrap(f.cache)
		f.deliver()
		resume, began := disk.Stall(), time.Now()
		defer resume()
		err := <-f.rank()
		require.ErrorIs(t, err, store.ErrStalled)
		require.False(t, item.IsRefusal(err), "only a refusal can be anything but EIO")
		require.Equal(t, Deadline, time.Since(began))

		patient := f.rank()
		time.Sleep(Deadline - time.Second)
		resume()
		require.NoError(t, <-patient)
		require.EqualValues(t, 1, disk.Held.Load())
		require.Empty(t, f.asked())
	})
}
