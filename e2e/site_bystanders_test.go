package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSrunsHooksCheckAStepWhateverItsLimitsAndVariables(t *testing.T) {
	c := inCentre(t, `cat >step <<'END'
try() { (eval "$1"; srun "${@:2}" echo ran >/dev/null 2>said; echo "$1: $(($? != 0)) $(grep -c -m1 'fatal error' said)"); }
try 'ulimit -v 2000000'
try 'ulimit -Sv 500000'
try 'export GOMEMLIMIT=lots'
try 'ulimit -v 500000' --chdir=/treecache/shared
try 'ulimit -v 500000' --chdir=/shared/link
try 'ulimit -v 2000000' --chdir=/shared/link
END
ln -s /treecache/shared link; batch --wrap 'bash step'`, "treecache", withTaskProlog)
	assert.Equal(t, "ulimit -v 2000000: 0 0\nulimit -Sv 500000: 0 0\nexport GOMEMLIMIT=lots: 0 0\n"+
		"ulimit -v 500000: 1 1\nulimit -v 500000: 1 1\nulimit -v 2000000: 1 0\n", c.stdout, "a step that cannot be checked must not run in /tmp")
}

func TestAUserWhoseIDIsInASubordinateRangeGetsAPrefix(t *testing.T) {
	c := inCentre(t, `echo 'ldap:*:120000:120000::/tmp:/bin/bash' >>/etc/passwd; echo 'ldap:x:120000:' >>/etc/group
echo admin:100000:65536 >/etc/subuid
AS=ldap as-user treecache run -q -- echo ran
setpriv --reuid=120001 --regid=120001 --clear-groups treecache run -q -- echo ran 2>&1 | grep -o 'user 120001 is in a range'`, "treecache")
	assert.Equal(t, "ran\nuser 120001 is in a range\n", c.stdout)
}

func TestAStepInTmpWaitsForNoOtherNode(t *testing.T) {
	onBothSlurms(t, func(t *testing.T, release string) {
		c := inCentre(t, `as-user salloc -Q --no-shell --nodelist=n1,n2 -n2; as-user srun --jobid=1 true
kill -STOP $(</run/cluster/n2.slurmd.pid)
as-user env --chdir=/treecache/shared srun --jobid=1 -N1 -n1 -w n1 --chdir=/tmp pwd
kill -CONT $(</run/cluster/n2.slurmd.pid)
scancel 1; await idle; await clean`, "treecache", "CENTRE_CONF=MessageTimeout=100", release) // a wait for n2 would outlast the step's credential
		assert.Equal(t, "/tmp\n", c.stdout)
	})
}

func TestARefusedScriptWhoseOutputIsUnderThePrefixFreesItsNodes(t *testing.T) {
	c := inCentre(t, `as-user sbatch --quiet --wait --chdir=/treecache/shared --wrap 'touch /shared/ran' || echo failed
await idle; await clean
[ ! -e ran ] && [ ! -e slurm-1.out ]`, "treecache")
	assert.Equal(t, "failed\n", c.stdout)
}

func TestMpirunStartsRanksInADirectoryUnderThePrefix(t *testing.T) {
	c := inCentre(t, `batch --nodes=2 --ntasks-per-node=1 --wrap 'cd /treecache/shared/storage/env; mpirun --bind-to none cat data'; await clean`,
		"treecache", "work-on-storage", withTaskProlog)
	assert.Equal(t, "cached\ncached\n", c.stdout)
}
