package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The launcher is real. Slurm and the agents are mocks.
func TestOfThousandsOfHostsARackThatNeverHadARankMayFallSilent(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	mock, err := filepath.Abs("testdata/silent_slurm.py")
	require.NoError(t, err)
	for _, command := range []string{"srun", "squeue", "sinfo"} {
		require.NoError(t, os.Symlink(mock, dir+"/"+command))
	}
	require.NoError(t, os.WriteFile(dir+"/silent", []byte("257"), 0o644))
	startProgram(t, "env", "-i", "HOME="+dir, "PATH="+dir+":/usr/bin:/bin", "SLURM_JOB_ID=7",
		treecachePath, "run", "--quiet", "--tmp-dir", dir, "--no-find", "--no-remember", "--", "srun", "/bin/true").wait(t).ok(t)
	asked, err := os.ReadFile(dir + "/asked")
	require.NoError(t, err)
	assert.Subset(t, strings.Fields(string(asked)), []string{"n11", "n267"}, "the first and last of the silent hosts")
}
