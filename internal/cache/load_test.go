package cache

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job/restart"
	"kestrel.example/treecache/internal/status"
)

func TestTheLoadOnStorageOutlivesACacheProcess(t *testing.T) {
	file, err := restart.NewFile()
	require.NoError(t, err)
	defer file.Close()
	synctest.Test(t, func(t *testing.T) {
		for range 3 {
			life, end := context.WithTimeout(t.Context(), time.Second)
			inheritLoad(file).bequeath(life, func() status.Storage { return status.Storage{Calls: 2, Bytes: 10, Queued: 5, Holding: 1} })
			end()
		}
	})
	assert.Equal(t, status.Storage{Calls: 6, Bytes: 30}, inheritLoad(file).earlier)
}

func TestAnIdleNodeDoesNotWakeToSaveItsLoad(t *testing.T) {
	file, err := restart.NewFile()
	require.NoError(t, err)
	defer file.Close()
	synctest.Test(t, func(t *testing.T) {
		var calls, looks atomic.Int64
		l := inheritLoad(file)
		go l.bequeath(t.Context(), func() status.Storage {
			looks.Add(1)
			return status.Storage{Calls: calls.Load()}
		})
		for work := range int64(3) {
			looks.Store(0)
			calls.Add(1)
			wake(l.working)
			time.Sleep(2 * loadInterval)
			synctest.Wait()
			assert.Equal(t, work+1, inheritLoad(file).earlier.Calls)
			time.Sleep(time.Hour)
			assert.LessOrEqual(t, looks.Load(), int64(3))
		}
	})
}

func TestARootSavesTheLoadOfAFetchThatFollowsAPause(t *testing.T) {
	j := planJob(t, 1, 2)
	file, err := restart.NewFile()
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	j.nodes[0].local.RestartState = file
	j.start()
	for chunk := range 2 {
		time.Sleep(3 * loadInterval) // so that it is likely to sleep
		require.NoError(t, j.read(j.root(), chunk))
		j.eventually("the chunk is counted", func() bool { return inheritLoad(file).earlier.Bytes >= int64(chunk+1)*item.ChunkSize })
	}
}
