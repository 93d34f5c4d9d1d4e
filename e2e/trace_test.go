package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
)

func TestEachNewSnapshotFollowsALiveLaunchsTraceButGivesItsOwnAnswers(t *testing.T) {
	ownCores(t, 4)
	const misses = 500
	top, memories := writeTree(t, map[string]int{"env/lib/first": 1, "env/lib/old": 2, "env/lib/kept": 3, "a/run": 1, "b/run": 1}), t.TempDir()
	lib := top + "/env/lib/"
	script := `echo ready; cat; cd "$TREECACHE_PREFIX$LIB"; cat first; for i in $(seq 500); do [ ! -e no$i ] || exit; done
		for name in old new kept; do [ -e $name ] && echo " $name $(cat $name)"; done; true`
	// With a trace, the kernel is taught the misses before the rank asks for any.
	launch := func(project string, traced bool, flags ...string) string {
		c := &cluster{state: t.TempDir()}
		c.process = startProgram(t, "env", slices.Concat([]string{"-C", top + project, "LIB=" + lib, "TREECACHE_MEMORY=" + memories, treecachePath,
			"local", "--nodes", "1", "--cache-size", "64MiB", "--dir", c.state, "--software", "."}, alsoInPlace(flags...), []string{"--", "sh", "-c", script})...)
		c.awaitOutput(t, "ready\n", 1)
		for limit := time.Now().Add(patience); traced && c.status(t).Nodes[0].Mount.Requests < misses; time.Sleep(20 * time.Millisecond) {
			require.True(t, time.Now().Before(limit), "the trace is not followed")
		}
		require.Equal(t, traced, c.status(t).Nodes[0].Mount.Requests >= misses)
		return c.wait(t).ok(t)
	}
	saveWith := func(removed, added, content string) {
		require.NoError(t, os.Remove(lib+removed))
		for _, name := range []string{added, "kept"} {
			require.NoError(t, os.WriteFile(lib+name, []byte(content), 0o644))
		}
		time.Sleep(2 * job.DefaultSkew)
		treecache(t, "snapshot", "save", top+"/env", "--out", top+"/env.snap").ok(t)
	}

	assert.Equal(t, "ready\nx old xx\n kept xxx\n", launch("/a", false, "--software", top+"/env"))
	saveWith("old", "new", "longer")
	assert.Equal(t, "ready\nx new longer\n kept longer\n", launch("/b", true, "--snapshot", top+"/env.snap"))
	saveWith("new", "old", "y")
	assert.Equal(t, "ready\nx old y\n kept y\n", launch("/b", true, "--snapshot", top+"/env.snap"))
	traces, err := filepath.Glob(memories + "/*/*.trace")
	require.NoError(t, err)
	assert.Len(t, traces, 1)
}
