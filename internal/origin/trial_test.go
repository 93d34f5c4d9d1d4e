package origin

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestNoTrialIsMadeThatCouldCostAnItemItsLastFetch(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		first, second, last := item.ChunkOf(large.Path, 1), item.ChunkOf(large.Path, 2), item.ChunkOf(large.Path, 3)
		for i, key := range []item.Key{first, second, last} {
			f.lose(key, i+1)
		}
		assert.True(f, f.root.MayTryAnother([]item.Key{first}, 0))
		assert.True(f, f.root.MayTryAnother([]item.Key{first, second}, 0))
		assert.False(f, f.root.MayTryAnother([]item.Key{first, last}, time.Hour))

		require.NoError(f, f.root.NoteTrial(0))
		require.NoError(f, f.root.NoteTrial(0))
		assert.False(f, f.root.MayTryAnother([]item.Key{first}, 30*time.Second))
		assert.True(f, f.root.MayTryAnother([]item.Key{first}, 32*time.Second))

		assert.False(f, f.root.MayTryAnother([]item.Key{first, second}, time.Hour))

		began := time.Now()
		require.NoError(f, f.demand(first))
		assert.Less(f, time.Since(began), time.Second)
		require.NoError(f, f.demand(second))
		assert.Greater(f, time.Since(began), 10*time.Second, "storage itself may be failing")
	})
}

func TestLastFetchesThatArePutOffHoldUpNoOther(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		require.NoError(f, f.root.NoteTrial(0))
		var putOff sync.WaitGroup
		defer putOff.Wait()
		for i := range 2 * f.root.Spec.StorageCalls {
			key := item.ChunkOf(large.Path, uint32(i))
			f.lose(key, 2)
			putOff.Go(func() { assert.NoError(f, f.demand(key)) })
		}
		time.Sleep(time.Second)
		began := time.Now()
		require.NoError(f, f.demand(item.ChunkOf(large.Path, largeChunks-1)))
		assert.Less(f, time.Since(began), time.Second)
	})
}

func TestASecondTrialDoesNotPutALastFetchOffAgain(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.lose(chunk, 2)
		began := time.Now()
		require.NoError(f, f.root.NoteTrial(0))
		time.Sleep(12 * time.Second)
		require.NoError(f, f.root.NoteTrial(0))
		require.NoError(f, f.demand(chunk))
		assert.Equal(f, f.root.lastFetchWait(), time.Since(began).Round(time.Second))
	})
}

func TestAnHeirKeepsASlowReadThatWouldOtherwiseNeedItsLastFetch(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.lose(chunk, 2)
		require.NoError(f, f.root.NoteTrial(0))
		time.Sleep(7 * time.Second)
		assert.False(f, f.root.MayTryAnother([]item.Key{chunk}, 7*time.Second))
	})
}

func TestALateTrialPutsALastFetchOffOnlyForWhatIsLeftOfARanksPatience(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.lose(chunk, 2)
		began := time.Now()
		time.Sleep(12 * time.Second)
		require.NoError(f, f.root.NoteTrial(time.Since(began)))
		require.NoError(f, f.demand(chunk))
		assert.Equal(f, 19*time.Second, time.Since(began).Round(time.Second))
	})
}

func TestTrialsOfLongAgoHoldUpNoOther(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		for range trialsThatLengthen {
			require.NoError(f, f.root.NoteTrial(0))
		}
		time.Sleep(59 * time.Minute)
		assert.False(f, f.root.MayTryAnother([]item.Key{chunk}, time.Minute))
		time.Sleep(2 * time.Minute)
		assert.True(f, f.root.MayTryAnother([]item.Key{chunk}, 0))
	})
}
