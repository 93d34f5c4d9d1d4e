package cache

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/root"
)

func TestAReaderKeepsOtherNodesChunksOffItsDisk(t *testing.T) {
	const chunks = 8 * testCacheSize / item.ChunkSize
	j := planJob(t, 1, 1)
	disk, err := os.Create(filepath.Join(t.TempDir(), "disk"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = disk.Close() })
	n := j.nodes[0]
	n.local.Disk, n.local.CacheSize, n.memory = disk, 16*testCacheSize, testCacheSize
	j.start()

	for i := range chunks {
		require.NoError(t, rootCache{n.node}.Add(j.chunk(i), item.Answer{Body: j.content}, root.Budget{Spent: 1, Left: 2, Delegated: true}, nil))
		time.Sleep(2 * time.Millisecond) // a disk that lagged would not be given them either
	}
	used, _ := n.store.Used()
	require.Less(t, used, int64(2*testCacheSize))
}
