package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

const readOnN2 = ` -- ssh n2 {treecache-exec} cat {treecache}/shared/storage/env/data`

func TestNoOneHostCanStopTheStart(t *testing.T) {
	c := inCentre(t, `echo n1 n2 n3 >hosts
on n1 ip rule add ipproto tcp sport 12000-12199 prohibit
as-user treecache run --port 12000 --hosts hosts`+readOnN2+`
await clean`)
	assert.Equal(t, "cached\n", c.stdout)
}

func TestAHostFileMayNameAnyOfTheJobsPorts(t *testing.T) {
	c := inCentre(t, `echo 'n[1-3]:12099' >hosts; as-user treecache run --port 12000 --hosts hosts`+readOnN2)
	assert.Equal(t, "cached\n", c.stdout)
}

func TestAHostFileMayCallThisMachineLocalhost(t *testing.T) {
	c := inCentre(t, `printf '%s slots=2\n' localhost n2 >hosts; on n1 as-user treecache run --start-timeout 1m --hosts hosts`+readOnN2)
	assert.Equal(t, "cached\n", c.stdout)
	assert.Contains(t, c.stderr, "2 nodes, start")
}

func TestNodesGoByTheLaunchersLogLevel(t *testing.T) {
	for name, launch := range map[string]string{"slurm": "salloc -Q -N2 treecache run", "ssh": "treecache run --hosts hosts"} {
		t.Run(name, func(t *testing.T) {
			c := inCentre(t, `echo n1 n2 >hosts
on n1 as-user TREECACHE_LOG=debug `+launch+` -- sh -c 'touch started; until [ -e go ]; do sleep 0.05; done' 2>log &
await test -e started
kill -KILL $(pgrep --ns $(cat /run/cluster/n2.pid) --nslist net -f '^treecache cache-process')
await grep -q 'lost a peer' log
touch go; wait $!`)
			assert.Contains(t, c.file(t, "log"), "DEBUG lost a peer")
		})
	}
}

func TestRanksOnOtherHostsOfAPBSJobHaveItsShim(t *testing.T) {
	c := inCentre(t, `echo n1 n2 >hosts
as-user PBS_JOBID=7.pbs treecache run --hosts hosts --in-place /shared/storage/env -- ssh n2 {treecache-exec} which qsub`)
	assert.Contains(t, c.stdout, "/.treecache-rank/qsub")
}

func TestPlanRefusesACacheThatNodesWould(t *testing.T) {
	dir := t.TempDir()
	shell(t, dir, "echo localhost >hosts")
	r := treecache(t, "plan", "--hosts", dir+"/hosts", "--out", dir+"/job", "--cache-memory", "1MiB")
	assert.Equal(t, 1, r.code)
	assert.Contains(t, r.stderr, "--cache-memory must be at least")
	assert.NoFileExists(t, dir+"/job")
}

func TestASearchPathThatThePrefixMakesTooLongIsNamed(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	shell(t, dir, "mkdir lib")
	path := fmt.Sprint("PYTHONPATH=", strings.Repeat(dir+"/lib:", 120_000/len(dir+"/lib:")))
	r := startProgram(t, "env", path, treecachePath, "local", "-q", "--nodes", "1", "--software", dir, "--", systemPython, "-V").wait(t)
	assert.Equal(t, 126, r.code)
	assert.Regexp(t, "PYTHONPATH has .* bytes.*--in-place", r.stderr)
}
