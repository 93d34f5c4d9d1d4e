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

func TestLaunchesRememberTheirSoftwareButNeverServeItStale(t *testing.T) {
	t.Parallel()
	disk, memory := t.TempDir(), t.TempDir()+"/memory"
	require.NoError(t, os.MkdirAll(disk+"/venv/lib", 0o755))
	files := map[string]string{"venv/pyvenv.cfg": "", "venv/lib/z": "old", "input": "input"}
	for i := range 200 {
		files[fmt.Sprint("venv/lib/", i)] = "."
	}
	for name, text := range files {
		require.NoError(t, os.WriteFile(disk+"/"+name, []byte(text), 0o644))
	}
	server := serveStandin(t, standin.Config{Dir: disk})
	top, dots := mountStandin(t, server, "root"), strings.Repeat(".", 200)
	remembering := func(args ...string) string {
		return startProgram(t, "env", append([]string{"TREECACHE_MEMORY=" + memory, treecachePath}, args...)...).wait(t).ok(t)
	}
	launch := func(want string, flags ...string) (bytes int64) {
		before := server.Counts().Ops.Bytes
		args := append([]string{"local", "--nodes", "2", "--cache-size", "64MiB", "--path", top, "--path", top + "/venv"}, flags...)
		script := `[ $TREECACHE_RANK = 0 ] || exit 0; cd $TREECACHE_PREFIX` + top + `; cat venv/lib/* input; echo`
		assert.Equal(t, dots+want+"input\n", remembering(append(args, "--", "sh", "-c", script)...))
		return server.Counts().Ops.Bytes - before
	}

	cold := launch("old", "--no-remember")
	assert.NoDirExists(t, memory)
	assert.Equal(t, cold, launch("old"))
	assert.EqualValues(t, len("input"), launch("old"))

	was, err := os.Stat(disk + "/venv/lib/z")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(disk+"/venv/lib/z", []byte("new"), 0o644))
	require.NoError(t, os.Chtimes(disk+"/venv/lib/z", time.Time{}, was.ModTime()))
	assert.EqualValues(t, len("new"+"input"), launch("new"))

	assert.Contains(t, remembering("memory"), top+"/venv")
	remembering("memory", "--clear")
	assert.Equal(t, cold, launch("new"))
}
