package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// These tests check that the start of a job's own cache fails no right job.

// The plan waits for twice the skew, which is all of a site helper's patience.
func TestAStartThatIsGettingOnIsNeitherOutbidNorCancelled(t *testing.T) {
	c := inCentre(t, `batch -N3 --export=ALL,TREECACHE_CLOCK_SKEW=10s --wrap 'srun cat /treecache/shared/storage/env/data'`, "treecache")
	assert.Equal(t, "cached\ncached\ncached\n", c.stdout)
}

func TestAScriptDoesNotUseThePrefixBeforeAllPrologsHaveEnded(t *testing.T) {
	const prepare = `printf '#!/bin/sh\n/usr/libexec/treecache/prolog && { [ $SLURMD_NODENAME = n1 ] || { /bin/sleep 5; echo ended >/shared/prolog; }; }\n' >/etc/slurm/prolog
chmod +x /etc/slurm/prolog; sed -i s,^Prolog=.*,Prolog=/etc/slurm/prolog, /etc/slurm/slurm.conf`
	c := inCentre(t, `batch -N2 --wrap 'cat prolog /treecache/shared/storage/env/data'`, "treecache", "CENTRE_PREPARE="+prepare)
	assert.Equal(t, "ended\ncached\n", c.stdout)
}

func TestAJobMayWriteInItsWorkingDirectoryWhereverItsFirstUseCameFrom(t *testing.T) {
	c := inCentre(t, mountWork+`as-user sh -c 'mkdir -p work/a/job; echo code >work/a/job/train'
batch -N2 --chdir=/shared/work/a/job --output=/shared/out --error=/shared/errors <<'JOB'
#!/bin/bash -e
(cd /tmp; env -i /bin/cat /treecache/shared/storage/env/data)
mkdir logs
srun -N1 ls /treecache$PWD
JOB`, "treecache")
	assert.Equal(t, "cached\ntrain\n", c.stdout)
}
