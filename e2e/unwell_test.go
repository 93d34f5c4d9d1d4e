package e2e

import (
	"bytes"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/testbed/standin"
)

// limitWrites makes a node's cache process fail to write past size in any file.
func (c *cluster) limitWrites(t *testing.T, node int, size uint64) {
	require.NoError(t, unix.Prlimit(c.child(t, node, "cache"), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil))
}

func TestTheOtherOfTwoNodesTakesOverFromARootThatCannotWrite(t *testing.T) {
	t.Parallel()
	dir := filesNamed(t, "a", "b")
	c := startCluster(t, 2)
	c.limitWrites(t, 0, 0)
	for _, name := range []string{"a", "b"} {
		assert.Equal(t, name, cat(t, c.prefix(1)+dir+"/"+name).ok(t))
	}
	assert.True(t, c.status(t).Nodes[1].Root)
}

func TestALoneRootThatCannotWriteSpendsNoFileForGood(t *testing.T) {
	t.Parallel()
	dir := filesNamed(t, "a", "b")
	c := startCluster(t, 1)
	cat(t, c.prefix(0)+dir+"/a").ok(t)
	c.limitWrites(t, 0, 0)
	for range 4 {
		_, err := os.ReadFile(c.prefix(0) + dir + "/b")
		require.ErrorIs(t, err, syscall.EIO)
		time.Sleep(1100 * time.Millisecond) // a failure is remembered for a second
	}
	c.limitWrites(t, 0, unix.RLIM_INFINITY)
	assert.Eventually(t, func() bool { return cat(t, c.prefix(0)+dir+"/b").stdout == "b" }, 20*time.Second, 100*time.Millisecond)
}

func TestARootThatCannotWriteLosesNothingThatItHasRead(t *testing.T) {
	t.Parallel()
	server := serveStandin(t, standin.Config{Dir: filesNamed(t, "a")})
	top := mountStandin(t, server, "job")
	c := startCluster(t, 3, "--path", top)
	root := slices.IndexFunc(c.status(t).Nodes, func(n status.Node) bool { return n.Root })
	c.limitWrites(t, root, 8<<20) // the ledger's files are smaller
	assert.Equal(t, "a", cat(t, c.prefix((root+1)%3)+top+"/a").ok(t))
	assert.Equal(t, 1, server.Counts().MostFetches)
}

func TestARootWhoseSmallWritesSucceedSpendsNoFetchOnLargeOnes(t *testing.T) {
	t.Parallel()
	disk := filesNamed(t, "a")
	require.NoError(t, os.WriteFile(disk+"/filler", bytes.Repeat([]byte("x"), 10<<20), 0o644))
	sparse(t, disk+"/large", 1<<20)
	server := serveStandin(t, standin.Config{Dir: disk})
	top := mountStandin(t, server, "job")
	c := startCluster(t, 1, "--path", top)
	read := func(name string) bool { return startProgram(t, "cksum", c.prefix(0)+top+name).wait(t).code == 0 }
	// A first failure has the node check its cache, which takes a place early in the file for such writes.
	c.limitWrites(t, 0, 0)
	require.False(t, read("/a"))
	c.limitWrites(t, 0, unix.RLIM_INFINITY)
	require.Eventually(t, func() bool { return read("/filler") }, patience, 100*time.Millisecond)
	cache, err := os.ReadFile(c.state + "/0/cache")
	require.NoError(t, err)
	c.limitWrites(t, 0, uint64(len(bytes.TrimRight(cache, "\x00")))+64<<10)

	for range 4 {
		require.False(t, read("/large"))
		time.Sleep(1100 * time.Millisecond) // a failure is remembered for a second
	}
	c.limitWrites(t, 0, unix.RLIM_INFINITY)
	assert.Eventually(t, func() bool { return read("/large") }, 20*time.Second, 100*time.Millisecond)
	assert.Equal(t, 1, server.Counts().MostFetches, "%s\n%s", server.Counts().MostFetched, &c.stderr)
}
