package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

// The second launch has a launch memory, which must not have grown by what the first only secured.
func TestALongJobSurvivesChangesBesideItsEnvironment(t *testing.T) {
	t.Parallel()
	disk, memory := t.TempDir(), t.TempDir()
	shell(t, disk, "mkdir -p env/conda-meta env/lib/package other; echo used >env/lib/used")
	server := serveStandin(t, standin.Config{Dir: disk})
	for _, launch := range []string{"first", "second"} {
		shell(t, disk, `rm -rf other/* env/lib/package/__pycache__; cd env/lib
			echo old | tee linked overwritten >package/module; { head -c 3M /dev/urandom; echo old; } >large`)
		top := mountStandin(t, server, launch)
		p := startProgram(t, "env", "TREECACHE_LOG=info", "TREECACHE_MEMORY="+memory, treecachePath, "local", "--nodes", "2", "--cache-size", "256MiB",
			"--secure-after", "1s", "--software", top+"/env", "--in-place", top+"/env", "--", "sh", "-c", `cd `+top+`/env/lib
			cat used >/dev/null; echo ready; read go || [ $TREECACHE_NODE = 0 ] || exit 0
			cat linked overwritten; tail -c4 large; ls package; test -e package/missing || echo missing`)
		p.awaitOutput(t, "ready\n", 2)
		require.Eventually(t, func() bool { return strings.Contains(p.stderr.String(), "environments are secured") }, patience, 10*time.Millisecond)
		shell(t, disk, "cd env/lib; ln linked large ../../other; echo new >overwritten; mkdir package/__pycache__")
		assert.Equal(t, "ready\nready\nold\nold\nold\nmodule\nmissing\n", p.wait(t).ok(t), launch)
	}
	assert.NotEmpty(t, shell(t, memory, "find . -type f"))
	assert.Empty(t, shell(t, memory, "find . -size +1M"))
}
