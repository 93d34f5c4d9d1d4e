package hosts

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEachReleaseOfSlurmShowsWhetherNodesAreShared(t *testing.T) {
	bin := t.TempDir()
	t.Setenv("PATH", bin)
	for name, script := range map[string]string{
		"squeue": `if [ "$1" = --version ]; then echo slurm $RELEASE; else echo 7 n[1-2] $ROW 7; fi`,
		"sinfo":  "echo n1 n1 8; echo n2 n2 8",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(bin, name), []byte("#!/bin/sh\n"+script), 0o700))
	}
	for _, c := range []struct {
		release, row, variable string
		shared                 bool
	}{
		{"25.11.2", "4 OK", "", true},
		{"25.11.2", "14 NO", "", false}, // some cores are kept for the system
		{"26.05.1", "4 NO", "NO", true},
		{"26.05.1", "4 NO", "USER", true},
		{"26.05.1", "4 NO", "", true},
		{"26.05.1", "14 NO", "NODE", false},
		{"26.05.1", "16 NO", "NO", false},
	} {
		t.Setenv("RELEASE", c.release)
		t.Setenv("ROW", c.row)
		if t.Setenv("SLURM_JOB_EXCLUSIVE", c.variable); c.variable == "" {
			require.NoError(t, os.Unsetenv("SLURM_JOB_EXCLUSIVE"))
		}
		a, err := slurmAllocation(t.Context(), "7")
		require.NoError(t, err)
		assert.Equal(t, c.shared, a.Shared, c)
	}
}

func TestAnAllocationOnAnotherClusterIsAskedForThere(t *testing.T) {
	bin := t.TempDir()
	t.Setenv("PATH", bin)
	require.NoError(t, os.WriteFile(filepath.Join(bin, "squeue"), []byte("#!/bin/sh\necho 7 ${SLURM_CLUSTERS:-own}1 4 OK 7"), 0o700))
	t.Setenv("SLURM_CLUSTERS", "")
	t.Setenv("SLURM_WORKING_CLUSTER", "other:[ctl]:6817:0")
	for node, host := range map[string]string{"": "other1", "own1": "own1"} { // before 23.11 every batch script has that variable
		t.Setenv("SLURMD_NODENAME", node)
		a, err := slurmAllocation(t.Context(), "7")
		require.NoError(t, err)
		assert.Equal(t, []string{host}, a.Names())
	}
}
