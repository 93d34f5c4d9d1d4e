package e2e

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

func TestAnEarlierLaunchsMissesAreMadeAheadButNeverServedStale(t *testing.T) {
	ownCores(t, 4)
	const misses = 5000
	disk, memory := writeTree(t, map[string]int{"sw/lib/present": 1}), t.TempDir()
	top := mountStandin(t, serveStandin(t, standin.Config{Dir: disk, Age: time.Hour}), "root")
	// Each rank waits for the test's word, and then prints the names that it finds.
	search := python(fmt.Sprintf(`import os; print('ready', flush=True); os.read(0, 1); print([i for i in range(%d) if os.path.exists('$TREECACHE_PREFIX%s/sw/lib/%%d' %% i)], flush=True)`, misses, top))
	launch := func(idle time.Duration) (out string, ranksMisses int64) {
		c := &cluster{state: t.TempDir()}
		c.process = remembering(t, memory, "local", "--nodes", "1", "--dir", c.state, "--software", top+"/sw", "--", "sh", "-c", search+"; cat")
		c.awaitOutput(t, "ready\n", 1)
		time.Sleep(idle)
		_, err := c.stdin.Write([]byte("x"))
		require.NoError(t, err)
		c.awaitOutput(t, "]\n", 1)
		ranksMisses = c.status(t).Nodes[0].Mount.Misses
		return c.wait(t).ok(t), ranksMisses
	}

	out, made := launch(0)
	assert.Equal(t, "ready\n[]\n", out)
	assert.GreaterOrEqual(t, made, int64(misses))

	require.NoError(t, os.WriteFile(disk+"/sw/lib/4321", nil, 0o644))
	time.Sleep(100 * time.Millisecond) // past the clocks' skew
	out, made = launch(10 * time.Second)
	assert.Equal(t, "ready\n[4321]\n", out)
	assert.Less(t, made, int64(misses/10))
}
