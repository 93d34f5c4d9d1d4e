package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
)

// A job gives up on a centre's snapshot after a short stall, but cannot do without its own.
func TestAJobsOwnSnapshotIsNotAlsoTakenForACentres(t *testing.T) {
	t.Parallel()
	top := writeTree(t, map[string]int{"sw/stack/a": 1, "sw/other/b": 1})
	saved := t.TempDir()
	time.Sleep(2 * job.DefaultSkew)
	for _, name := range []string{"stack", "other"} {
		treecache(t, "snapshot", "save", top+"/sw/"+name, "--out", saved+"/"+name).ok(t)
	}
	plan, file, _ := planOnLoopback(t, 1)
	startProgram(t, "env", append([]string{"TREECACHE_SNAPSHOTS=" + saved + "/stack:" + saved + "/other", treecachePath},
		append(plan, "--software", top+"/sw", "--snapshot", saved+"/stack", "--in-place", top+"/sw")...)...).wait(t).ok(t)
	spec, err := job.Load(file)
	require.NoError(t, err)
	require.Len(t, spec.Memory.Snapshots, 1)
	assert.NotContains(t, spec.Snapshots, spec.Memory.Snapshots[0])
}
