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

func TestLookingAtAttributesLeavesContentOnStorageUntilItIsRead(t *testing.T) {
	t.Parallel()
	const dirs, files = 10, 20
	disk := t.TempDir()
	var names []string
	for i := range dirs * files {
		name := fmt.Sprintf("d%d/f%02d", i/files, i%files)
		require.NoError(t, os.MkdirAll(filepath.Join(disk, filepath.Dir(name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(disk, name), []byte(name), 0o644))
		names = append(names, name)
	}
	server := serveStandin(t, standin.Config{Dir: disk})
	top := mountStandin(t, server, "root")
	c := startCluster(t, 2)

	for _, name := range names {
		require.FileExists(t, filepath.Join(c.prefix(1), top, name))
	}
	assert.Less(t, server.Counts().Ops.Reads, int64(files))

	for node := range 2 {
		for _, name := range names {
			assert.Equal(t, name, readText(t, c.prefix(node)+top, name))
		}
	}
	assert.Equal(t, 1, server.Counts().MostFetches)
}
