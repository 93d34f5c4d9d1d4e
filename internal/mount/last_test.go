package mount

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

type allItems struct{ view.Items }

func (allItems) ReadAt(context.Context, item.Key, []byte, int) error { return nil }

func TestASmallFilesLastFetchGoesWholeIntoThePageCache(t *testing.T) {
	var paged []string
	items := lastFetches{allItems{}, func(key item.Key) bool { return key.Path != "/spare" }, func(path string, _, _ int64) { paged = append(paged, path) }}
	for _, key := range []item.Key{item.EntryOf("/spare"), item.EntryOf("/last"), item.ChunkOf("/large", 0)} {
		require.NoError(t, items.ReadAt(t.Context(), key, make([]byte, 100), 0))
		require.NoError(t, items.ReadAt(context.WithValue(t.Context(), view.WarmerKey{}, true), key, make([]byte, 100), 100))
	}
	require.Equal(t, []string{"/last"}, paged)
}
