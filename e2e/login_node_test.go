package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAUseOfThePrefixOnALoginNodeIsNoticedWithoutAccessTimes(t *testing.T) {
	c := inCentre(t, `mount -o remount,bind,noatime /tmp
for share in --exclusive --oversubscribe; do
	for script in 'srun -N1 -n1 cat $0' 'test -e $0; true'; do
		as-user salloc -Q -N2 $share treecache run -q -- sh -c "$script" {treecache}/shared/storage/env/data || echo failed
	done
done
ls -A /dev/shm/treecache4242`)
	assert.Equal(t, "cached\nfailed\ncached\nfailed\n", c.stdout)
}

const (
	testExec      = "CENTRE_CONF=LaunchParameters=test_exec"
	fromLoginNode = "as-user salloc -Q -N2 --exclusive treecache run -q -- srun cat {treecache}/shared/storage/env/data"
)

func TestSrunFindsTheWrapperOnALoginNode(t *testing.T) {
	assert.Equal(t, "cached\ncached\n", inCentre(t, fromLoginNode, testExec).stdout)
}

func TestWithAnInstallationSrunFindsTheWrapperOnALoginNode(t *testing.T) {
	assert.Equal(t, "cached\ncached\n", inCentre(t, fromLoginNode+"; await clean", testExec).stdout)
}

func TestMpirunsSrunFindsTheWrapperOnALoginNode(t *testing.T) {
	c := inCentre(t, `install -D /usr/bin/orted backing/env/bin/orted
for share in --exclusive --oversubscribe; do
	as-user salloc -Q -N2 $share sh -c 'PATH=/shared/storage/env/bin:$PATH treecache run -q --in-place /shared/storage/env -- mpirun -n 1 cat /shared/storage/env/data'
done`, testExec)
	assert.Equal(t, "cached\ncached\n", c.stdout)
}
