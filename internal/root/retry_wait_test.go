package root

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestALongDeadlinePutsOffOnlyTheLastFetch(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.root.Spec.Deadline = time.Hour
		g, began := &grant{root: f.root, fetch: &fetch{key: chunk, basePath: chunk.Path}}, time.Now()
		require.NoError(f, g.await())
		require.NoError(f, g.renew(true))
		require.Less(f, time.Since(began), 6*time.Second)
		require.NoError(f, g.renew(true))
		require.GreaterOrEqual(f, time.Since(began), 40*time.Minute)
	})
}
