package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

func TestALaterJobOnANodeReadsNoPackAgainAndACentresSnapshotSparesListings(t *testing.T) {
	ownCores(t, 4)
	disk, packs := t.TempDir(), t.TempDir()
	const site = "/venv/lib/python3.12/site-packages"
	for i := range 30 {
		dir := fmt.Sprint(disk, site, "/p", i)
		require.NoError(t, os.MkdirAll(dir+"/__pycache__", 0o755))
		require.NoError(t, os.WriteFile(dir+"/__init__.py", fmt.Append(nil, "p", i), 0o644))
	}
	server := serveStandin(t, standin.Config{Dir: disk, Age: time.Hour})
	top := mountStandin(t, server, "root")
	startProgram(t, treecachePath, "snapshot", "save", top+"/venv", "--out", disk+"/snap").wait(t).ok(t)
	task := func(variable string, args ...string) result {
		return startProgram(t, "env", append([]string{"TREECACHE_MEMORY=" + t.TempDir(), "TREECACHE_PACKS_DIR=" + packs, variable, treecachePath}, args...)...).wait(t)
	}
	reads := func(variable string, flags ...string) int64 {
		before := server.Counts().Ops.Reads
		args := append(append([]string{"local", "--nodes", "1"}, flags...), "--", "cat", "{treecache}"+top+site+"/p7/__init__.py")
		assert.Equal(t, "p7", task(variable, args...).ok(t))
		return server.Counts().Ops.Reads - before
	}
	assert.Positive(t, reads("TREECACHE_SNAPSHOTS="+top+"/snap", "--software", top+"/venv"))
	for dir, times := range server.Counts().Listings {
		assert.False(t, times > 1 && strings.Contains(dir, "site-packages/") && !strings.Contains(dir, "/p7"), "%s was listed after the save", dir)
	}
	assert.EqualValues(t, 1, reads("TREECACHE_PACKS_SIZE=1GiB", "--snapshot", top+"/snap"), "only the label")

	kept, err := filepath.Glob(packs + "/*/*/*.pack")
	require.NoError(t, err)
	require.Len(t, kept, 1)
	assert.Contains(t, task("A=", "memory", "--clear").ok(t), "of packs cleared")
	assert.NoFileExists(t, kept[0])
	assert.Contains(t, task("TREECACHE_PACKS_DIR=here", "local", "--nodes", "1", "--", "true").stderr, "not an absolute path")
}
