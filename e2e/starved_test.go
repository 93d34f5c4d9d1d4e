package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

// On a machine that is overloaded, the supervisor can take that long to start a process.
func TestANodeThatIsStartingOutlastsALongTimeWithNoMountProcess(t *testing.T) {
	ownCores(t, 4)
	needRoot(t)
	t.Parallel()
	storage := mountStandin(t, serveStandin(t, standin.Config{Dir: filesNamed(t, "a")}), "all")
	plan, file, _ := planOnLoopback(t, 3)
	treecache(t, plan...).ok(t)
	c := startNodes(t, file, 1)[0] // which alone is no majority
	require.Eventually(t, func() bool {
		return len(processesMentioning("-process "+c.state+"/")) == 3
	}, patience, 100*time.Millisecond)
	mountProcess := c.child(t, 0, "front")
	thaw := freezeByV1(t, c.cmd.Process.Pid)
	kill(t, mountProcess)
	time.Sleep(28 * time.Second)
	thaw()

	startProgram(t, treecachePath, "node", "--job", file, "--dir", t.TempDir(), "--host", "127.0.0.2", "--cache-size", "64MiB")
	c.awaitOutput(t, "ready", 1)
	assert.Equal(t, "a", cat(t, c.prefix(0)+storage+"/a").ok(t))
	assert.NotContains(t, c.stderr.String(), "hung")
}
