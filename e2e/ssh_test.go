package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAPBSNodeFileIsReachedOverSSH(t *testing.T) {
	ownCores(t, 4)
	c := inCentre(t, gather+`printf '%s\n' n1.centre.test n1 n2.centre.test n2.centre.test n3 n4 >nodes
on n1 as-user PBS_NODEFILE=nodes treecache run --in-place /shared/storage/env -- \
	mpiexec --host n1,n2,n3,n4 --bind-to none python3 gather.py`)
	assert.Equal(t, everyNode, c.lines())
	assert.Contains(t, c.stderr, "4 nodes, start")
	assert.Equal(t, 1, c.counts(t).Files["env/data"])
}

func TestAHostFileMayListAHostThatIsSilent(t *testing.T) {
	c := inCentre(t, `echo 'n[1-4]  # the whole rack' >hosts
ip link set n1-eth0 down
on n2 as-user treecache run --hosts hosts -- ssh n4 cat {treecache}/shared/storage/env/data`)
	assert.Equal(t, "cached\n", c.stdout)
	assert.Contains(t, c.stderr, "going on without 1 of 4 hosts")
}

func TestAKilledLauncherTakesItsCacheWithIt(t *testing.T) {
	c := inCentre(t, `echo n1 n2 n3 n4 >hosts
as-user treecache run --hosts hosts -- aprun sh -c 'touch started; exec sleep 600' {treecache-exec} &
await test -e started
leftovers >running
kill -KILL $(head -n1 /tmp/treecache-job-*-launcher/owner)
alone() { [ "$(leftovers)" = "$(ls -d /tmp/treecache-* /tmp/treecache4242/*/)" ] && ! pgrep -f 'sleep 600$'; }
await alone >/dev/null
as-user treecache run -q -- true`)
	assert.Contains(t, c.file(t, "running"), "fuse.treecache")
}

// cutOffFromLauncher runs a rank on n3, which reads once the launcher has lost touch with that host, and meanwhile has run.
func cutOffFromLauncher(t *testing.T, meanwhile string) centre {
	return inCentre(t, `echo n1 n2 n3 n4 >hosts
printf '#!/bin/sh\necho $$ >ssh-$1; exec ssh "$@"' >bin/noted-ssh
chmod +x bin/noted-ssh
echo 'touch started; until [ -e go ]; do sleep 0.05; done; cat $TREECACHE_PREFIX/shared/storage/env/data; true' >rank
as-user treecache run --hosts hosts --remote-shell noted-ssh -- ssh n3 {treecache-exec} sh rank 2>errors &
await test -e started
kill -KILL $(cat ssh-n3)
await grep -q 'lost touch with n3' errors
`+meanwhile+`
sleep 1.5
touch go
wait $! || echo status $?
await clean`)
}

func TestRanksKeepTheirCacheWhenOnlyTheWayToTheLauncherIsLost(t *testing.T) {
	assert.Equal(t, "cached\n", cutOffFromLauncher(t, "").stdout)
}

func TestAnErrorFailsTheJobThoughTheWayToTheLauncherIsLost(t *testing.T) {
	c := cutOffFromLauncher(t, "echo changed >backing/env/data")
	assert.Equal(t, "status 255\n", c.stdout, "which ssh gives for a rank that was killed")
	assert.Regexp(t, `killed process \d+ \(".*/cat"\), since no .treecache run. can report`, c.file(t, "errors"))
	assert.Contains(t, c.file(t, "errors"), "n3: the job has failed")
	assert.Contains(t, c.file(t, "errors"), `a rank could not read "/shared/storage/env/data"`)
}

func TestARunThatComesBySSHStartsNoSecondCacheBesideAScripts(t *testing.T) {
	c := inCentre(t, `batch -N2 <<'END'
#!/bin/sh
eval "$(treecache start -q)"
ssh n2 bin/treecache run -q -- echo second view; echo $?
treecache run -- ssh n2 {treecache-exec} cat {treecache}/shared/storage/env/data
ssh n2 'bash -c "bin/treecache run -q --hosts <(hostname) -- echo its own"'
treecache stop
ssh n2 bin/treecache run -q -- echo afterwards
END`)
	assert.Equal(t, "1\ncached\nits own\nafterwards\n", c.stdout)
	assert.Contains(t, c.stderr, "a script's cache is running on this machine")
}
