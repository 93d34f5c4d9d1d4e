package e2e

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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
