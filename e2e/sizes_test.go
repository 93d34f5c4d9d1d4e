package e2e

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

// All of it would fit in a quarter of the cache.
func TestTakingTheSizesOfImagesFetchesLittleOfTheirContentHoweverLargeTheCache(t *testing.T) {
	ownCores(t, 4)
	const files, size = 800, 256 << 10
	disk := t.TempDir()
	nameOf := func(i int) string { return fmt.Sprintf("/%02d/%02d.jpg", i/20, i%20) }
	for i := range files {
		require.NoError(t, os.MkdirAll(disk+nameOf(i)[:3], 0o755))
		require.NoError(t, os.WriteFile(disk+nameOf(i), nil, 0o644))
		require.NoError(t, os.Truncate(disk+nameOf(i), size))
	}
	server := serveStandin(t, standin.Config{Dir: disk})
	top := mountStandin(t, server, "root")
	top = startCluster(t, 1, "--cache-size", "2GiB").prefix(0) + top
	for i := range files {
		info, err := os.Stat(top + nameOf(i))
		require.NoError(t, err)
		require.EqualValues(t, size, info.Size())
	}
	t.Log(len(server.Counts().Files), "files took operations for their content")
	assert.Less(t, len(server.Counts().Files), files/2, "files whose content was read")
}
