package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyALaunchersLineRunsOnAMachineThatIsNoneOfTheHosts(t *testing.T) {
	c := inCentre(t, `echo n1 n2 >hosts
cat >job <<'END'
treecache run -q -- sh -c 'echo script'; echo $?
treecache run -q --hosts hosts -- echo process; echo $?
(eval "$(treecache start -q)"; echo went on); echo $?
treecache run -q -- sh -c 'echo farm' {treecache-exec} cat; echo $?
treecache run -q -- srun -N1 cat {treecache}/shared/storage/env/data
treecache run -q -- timeout 600 ssh n1 {treecache-exec} cat {treecache}/shared/storage/env/data
END
as-user salloc -Q -N2 -w n1,n2 sh job`)
	assert.Equal(t, "1\n1\n1\n1\ncached\ncached\n", c.stdout)
	assert.Equal(t, 4, strings.Count(c.stderr, "none of the job's hosts, so this command would find no files under the prefix; run it on one of them"))
}

func TestAFarmThatIsGivenTheMarkRunsOnlyWhereItSeesThePrefix(t *testing.T) {
	const farm = `treecache run -q --tmp-dir /dev/shm -- sh -c 'cat {treecache}/shared/storage/env/data; true' {treecache-exec}; echo $?`
	for name, c := range map[string]struct{ fault, quirk, output, says string }{
		"all is well":           {"", "", "cached\n0\n", ""},
		"its host has no cache": {"on n1 mount -o remount,size=1m /dev/shm", "", "1\n", "n1 was up without its cache"},
		"steps have own mounts": {"", "private-tmp", "cached\n0\n", ""},
	} {
		t.Run(name, func(t *testing.T) {
			centre := inCentre(t, c.fault+"\nbatch --nodes=4 <<'END'\n#!/bin/sh\n"+farm+"\nEND", c.quirk)
			assert.Equal(t, c.output, centre.stdout)
			assert.Contains(t, centre.stderr, c.says)
		})
	}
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
