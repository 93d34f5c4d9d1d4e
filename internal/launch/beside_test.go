package launch

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/launch/hosts"
)

func TestTheCacheOfOneNodeKeepsItsStepIfTheJobsPluginsLetThatServe(t *testing.T) {
	srun := filepath.Join(t.TempDir(), "srun")
	const script = `#!/bin/sh
[ "$SLURM_SPANK_image" = "$NEEDED" ] || exit 1
until [ "$1" = /bin/sh ]; do shift; done
exec "$@"`
	require.NoError(t, os.WriteFile(srun, []byte(script), 0o700))
	for name, value := range map[string]string{"SLURMD_NODENAME": "n1", stepVariable: "", "SLURM_JOB_UID": "", "SLURM_SPANK_image": "given"} {
		t.Setenv(name, value)
	}
	for needed, want := range map[string][2]bool{"": {false, false}, "given": {false, true}, "other": {true, true}} {
		t.Setenv("NEEDED", needed)
		s := &hosts.Slurm{Srun: srun}
		f := &Fleet{allocation: Allocation{Slurm: s}, transport: shells{}, hosts: []string{"n1"}, steps: new(ownSteps)}
		f.command = []string{"python"}
		f.stayBesideScript(t.Context())
		assert.Equal(t, want, [2]bool{s.Alone, s.WithPlugins}, needed)
	}
}
