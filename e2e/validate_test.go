package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

func TestWhatOneRootHasProvedHoldsOnEveryNodeUnderTheNext(t *testing.T) {
	t.Parallel()
	const nodes, files = 3, 300
	sizes := map[string]int{}
	for i := range files {
		sizes[fmt.Sprintf("sw/%02d/%03d", i/10, i)] = 1
	}
	disk, memory := writeTree(t, sizes), t.TempDir()
	server := serveStandin(t, standin.Config{Dir: disk, Age: time.Hour})
	tree, want := mountStandin(t, server, "root")+"/sw", strings.Repeat("x", files)
	launch := func() *cluster {
		c := &cluster{state: t.TempDir()}
		c.process = remembering(t, memory, "local", "--nodes", fmt.Sprint(nodes), "--dir", c.state, "--cache-size", "64MiB", "--software", tree, "--in-place", tree,
			"--", "sh", "-c", "echo ready; exec cat")
		c.awaitOutput(t, "ready\n", nodes)
		return c
	}
	read := func(c *cluster, node int) string {
		return startProgram(t, "sh", "-c", "cat "+c.prefix(node)+tree+"/*/*").wait(t).ok(t)
	}
	first := launch()
	require.Equal(t, want, read(first, 0))
	first.wait(t).ok(t)

	second := launch()
	require.Equal(t, want, read(second, 1))
	require.NoError(t, os.WriteFile(disk+"/sw/00/001", []byte("y"), 0o644))
	require.NoError(t, os.Remove(disk+"/sw/00/002"))
	second.killRoot(t)
	for node := range nodes {
		assert.Equal(t, want, read(second, node))
	}
	second.wait(t).ok(t)
}

func TestARecordHasWhatWasProvedAheadThoughItLiesInTheInput(t *testing.T) {
	t.Parallel()
	const files = 300
	sizes := map[string]int{"venv/pyvenv.cfg": 0}
	for i := range files {
		sizes[fmt.Sprintf("venv/%d/file%d", i/10, i)] = 1
	}
	top := mountStandin(t, serveStandin(t, standin.Config{Dir: writeTree(t, sizes), Age: time.Hour}), "root")
	memory, order := t.TempDir(), t.TempDir()+"/order"
	for range 2 {
		remembering(t, memory, "local", "--nodes", "1", "--path", top, "--path", top+"/venv", "--record", order,
			"--", "sh", "-c", "sleep 1; cat $TREECACHE_PREFIX"+top+"/venv/*/*").wait(t).ok(t)
		recorded := readText(t, "/", order)
		for i := range files {
			require.True(t, strings.Contains(recorded, fmt.Sprintf(`/file%d"`, i)), i)
		}
	}
}
