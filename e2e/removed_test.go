package e2e

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

func TestARemovedDirectoryIsLookedUpOnceByAllRootsTogether(t *testing.T) {
	ownCores(t, 4)
	const roots, size = 4, 3 << 20 // a stat of so large a file brings none of its content
	file := func(i int) string { return fmt.Sprintf("removed/%d/file", i) }
	sizes := map[string]int{"kept": 1}
	for i := range roots {
		sizes[file(i)] = size
	}
	disk := writeTree(t, sizes)
	server := serveStandin(t, standin.Config{Dir: disk})
	top := mountStandin(t, server, "all")
	c := startCluster(t, 3)
	for i := range roots {
		_, err := os.Stat(c.prefix(0) + top + "/" + file(i))
		require.NoError(t, err)
	}

	require.NoError(t, os.RemoveAll(disk+"/removed"))
	for i := range roots {
		c.killRoot(t) // the next has no descriptor of anything below, and must walk there
		_, err := os.ReadFile(c.prefix(0) + top + "/" + file(i))
		require.ErrorIs(t, err, syscall.ESTALE)
	}
	assert.LessOrEqual(t, server.Counts().MostFetches, 2, "a client asks twice about a name that it had")
	assert.Equal(t, "x", readText(t, c.prefix(1)+top, "kept"))
}
