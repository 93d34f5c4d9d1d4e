package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// stepsScript has a venv on mock storage, and a step that prints its module's version. The job goes between the two.
const stepsScript = `install -d -o scientist backing/me{,/work}; cd backing/me/work
` + smallVenv + `cp train.py /shared; cd /shared; sleep 1.1
package=/shared/backing/me/work/$package
cat >job <<'END'
#!/bin/bash
export PATH=/shared/storage/me/env/bin:$PATH PYTHONDONTWRITEBYTECODE=1
storage() { /shared/bin/standin mode --server 10.1.0.254:7000 $1; /bin/sleep 2; } # until the kernel has forgotten its names
step() { /shared/bin/treecache run -q -- $1python train.py $2; }
`

func TestAStepKeepsItsCachedEnvironmentWhileStorageFailsOrStalls(t *testing.T) {
	c := inCentre(t, stepsScript+`eval "$(treecache start -q --no-remember)"
step '' up; storage fail; step '' failing; storage stall; PATH=/usr/bin step $TREECACHE_PREFIX/shared/storage/me/env/bin/ stalled; storage up; treecache stop
END
batch --nodes=2 job`)
	assert.Equal(t, "1 up\n1 failing\n1 stalled\n", c.stdout, c.stderr)
}

func TestAStepIsRefusedAfterAnInstallInASnapshotThatOnlyThePrefixServes(t *testing.T) {
	c := inCentre(t, stepsScript+`eval "$(treecache start -q --snapshot /shared/storage/me/env.snap)"
step '' before; echo 'version = 2' >$1.new; mv $1.new $1; step '' after || echo refused; treecache stop
END
as-user treecache snapshot save /shared/storage/me/env --out backing/me/env.snap >&2
batch --nodes=2 job $package`)
	assert.Equal(t, "1 before\nrefused\n", c.stdout, c.stderr)
	assert.Contains(t, c.stderr, "would run the new code beside the saved")
}
