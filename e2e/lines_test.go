package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLinesThatWorkWithoutTheCacheWorkWithIt(t *testing.T) {
	c := inCentre(t, `batch --nodes=2 <<'END'
#!/bin/sh -e
mkdir work
echo 'echo solved $1' >work/solve
chmod +x work/solve
treecache run -q -- srun -n1 -N1 --chdir work solve by-srun
treecache run -q -- mpirun -n 1 --wdir work solve by-mpirun
treecache run -q --in-place /shared/storage/env -- srun --tasks-per-node 1 --chdir work solve in-place
treecache run -q -- work/solve alone
SLURM_DEBUG=1 SLURM_STDOUTMODE=lost SRUN_OUTPUT=lost SRUN_INPUT=/dev/null treecache run -q -- work/solve with-settings
END`)
	assert.Equal(t, []string{"solved alone", "solved by-mpirun", "solved by-srun", "solved in-place", "solved in-place", "solved with-settings"}, c.lines())
}

func TestACacheForEachRankIsRefusedWithTheRightLine(t *testing.T) {
	// When a task fails, srun ends the step, and can drop output that is still on its way.
	c := inCentre(t, `as-user salloc -Q -N2 srun sh -c 'exec treecache run -- true 2>said-$SLURM_PROCID' || echo refused; cat said-* >&2`)
	assert.Equal(t, []string{"refused"}, c.lines())
	assert.Contains(t, c.stderr, "treecache run -- srun PROGRAM")
}

func TestACentreSetsDefaultsThroughVariables(t *testing.T) {
	c := inCentre(t, `batch --nodes=2 <<'END'
#!/bin/sh
export TREECACHE_INTERFACE=ib0 TREECACHE_TMP_DIR=/tmp
treecache run -q -- true || echo refused
treecache run -q --interface 'fast*' -- echo overridden
TREECACHE_STORAGE_OPS=many treecache run -- true || echo mistyped
END`)
	assert.Equal(t, []string{"mistyped", "overridden", "refused"}, c.lines())
	assert.Contains(t, c.stderr, `--interface "ib0" matches none`)
	assert.Contains(t, c.stderr, `TREECACHE_STORAGE_OPS="many" is no value for --storage-ops`)
}
