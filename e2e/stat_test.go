package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

// Each node in turn looks at a tree of small files that is three times the job's caches.
func TestLookingAtALargeTreeNeitherFillsTheCachesNorSpendsFetches(t *testing.T) {
	ownCores(t, 4)
	const nodes, files, size = 4, 800, 256 << 10
	disk := t.TempDir()
	var names []string
	for i := range files {
		name := fmt.Sprintf("d%02d/f%02d", i/20, i%20)
		require.NoError(t, os.MkdirAll(filepath.Join(disk, filepath.Dir(name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(disk, name), []byte(name), 0o644))
		require.NoError(t, os.Truncate(filepath.Join(disk, name), size))
		names = append(names, name)
	}
	server := serveStandin(t, standin.Config{Dir: disk})
	top := mountStandin(t, server, "root")
	c := startCluster(t, nodes, "--cache-size", "16M")

	for node := range nodes {
		for _, name := range names {
			info, err := os.Stat(filepath.Join(c.prefix(node), top, name))
			require.NoError(t, err)
			require.EqualValues(t, size, info.Size())
		}
	}
	assert.Less(t, len(server.Counts().Files), files/4, "files whose content was read")
	assert.Equal(t, 1, server.Counts().MostFetches)

	for _, name := range names {
		require.Equal(t, name, readText(t, c.prefix(1)+top, name)[:len(name)])
	}
	assert.LessOrEqual(t, server.Counts().MostFetches, 2)
}
