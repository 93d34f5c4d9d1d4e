package e2e

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The cache process of a node that has just been killed holds the port until its memory is freed.
func TestANodeWaitsForAPortThatIsAboutToBeFree(t *testing.T) {
	t.Parallel()
	plan, job, addresses := planOnLoopback(t, 1)
	dying, err := net.Listen("tcp", addresses[0])
	require.NoError(t, err)
	defer dying.Close()
	treecache(t, plan...).ok(t)
	c := &cluster{state: t.TempDir()}
	c.process = startProgram(t, treecachePath, "node", "--host", "127.0.0.1", "--job", job, "--dir", c.state, "--cache-size", "64MiB")
	require.Eventually(t, func() bool {
		_, err := os.Stat(c.state + "/0")
		return err == nil
	}, patience, time.Millisecond)
	require.NoError(t, dying.Close())
	c.awaitOutput(t, "ready", 1)
	conn, err := net.Dial("tcp", addresses[0])
	require.NoError(t, err)
	require.NoError(t, conn.Close())
	c.end(t).ok(t)
}
