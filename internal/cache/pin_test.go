package cache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

func TestABurstOfLastFetchesEvictsNoneBeforeItIsRead(t *testing.T) {
	arena, err := store.NewArena(store.MinSize, store.MinSize)
	require.NoError(t, err)
	defer arena.Close()
	synctest.Test(t, func(t *testing.T) {
		spec := &job.Spec{Key: job.NewKey()}
		cache, err := store.Open(job.Local{Spec: spec, CacheSize: store.MinSize}, arena)
		require.NoError(t, err)
		n, salt, body := &node{spec: spec, store: cache}, spec.Key.Salt(), make([]byte, item.ChunkSize)
		const burst = 4 * store.MinSize / item.ChunkSize
		read := make(chan error)
		for i := range uint32(burst) {
			id := salt.ID(item.ChunkOf("/input", i))
			go func() {
				release := n.pin(id, salt.Seal(nil, id, item.Answer{Body: body, Last: true}))
				go n.unpinOnceRead(id, release)
				time.Sleep(pinFor / 2)
				read <- cache.ReadAt(id, make([]byte, 1), item.ChunkSize-1)
			}()
		}
		for range burst {
			require.NoError(t, <-read)
		}
		time.Sleep(pinFor)
	})
}
