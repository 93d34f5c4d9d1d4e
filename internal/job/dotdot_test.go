package job

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The opener checks who made each link on the way to a version, so it must be given the first.
func TestPlanKeepsASnapshotsOwnNameAfterDotDot(t *testing.T) {
	top := workIn(t, "scratch/run", "scratch/env.snap.versions/1")
	require.NoError(t, os.Symlink("env.snap.versions/1", "scratch/env.snap"))
	require.NoError(t, os.Symlink("scratch/run", "link"))
	for cwd, name := range map[string]string{
		"/scratch/run": "../env.snap", "/link": "../env.snap", "": "link/../env.snap", "/scratch": top + "/link/../env.snap",
	} {
		t.Chdir(top + cwd)
		o := options(1)
		o.Snapshots = []string{name}
		s, err := Plan(o, nil, nil, openSnapshot)
		require.NoError(t, err)
		assert.Equal(t, []string{top + "/scratch/env.snap.1"}, s.Snapshots, "%s from %s", name, cwd)
	}
}
