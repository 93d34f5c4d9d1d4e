package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/testbed/standin"
)

// awaitStatus returns the first node's status once that is as wanted.
func (c *cluster) awaitStatus(t *testing.T, wanted func(status.Node) bool) status.Node {
	for end := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		n := c.status(t).Nodes[0]
		if wanted(n) {
			return n
		}
		require.True(t, time.Now().Before(end), "%+v", n)
	}
}

func TestTheReportOutlivesItsMountProcess(t *testing.T) {
	t.Parallel()
	top := mountStandin(t, serveStandin(t, standin.Config{Dir: writeTree(t, map[string]int{"deep/data": 2 << 20})}), "job")
	c := startCluster(t, 1)
	rank := c.startRank(t, "sh", "-c", `exec 3<$0; read _; true`, top+"/deep/data")
	before := c.awaitStatus(t, func(n status.Node) bool { return len(n.Mount.Bypassed) > 0 })
	rank.wait(t).ok(t)
	for kills := range int64(2) {
		c.replaceMountProcess(t)
		after := c.awaitStatus(t, func(n status.Node) bool { return n.Mount.Takeovers > kills && n.Mount.Requests > 0 })
		assert.Equal(t, before.Mount.Bypassed, after.Mount.Bypassed)
	}
	r := c.wait(t)
	r.ok(t)
	assert.Contains(t, r.stderr, "2 mount restarts")
}
