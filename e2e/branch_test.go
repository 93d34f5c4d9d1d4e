package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// tenHosts has a PBS host file, though no PBS server runs: the hosts are reached by their real sshd.
// With so few open files the launcher can start only one host besides its seeds, so it needs a branch.
const tenHosts = `seq -f n%g 10 >nodes
launch() { as-user PBS_NODEFILE=nodes sh -c 'ulimit -n 64; exec treecache run -q --cache-size 16MiB -- "$@"' - "$@"; }
`

func TestAPBSJobsHostsStartEachOtherAndOutliveTheirHead(t *testing.T) {
	ownCores(t, 8)
	c := inCentre(t, tenHosts+`
echo 'cat $TREECACHE_PREFIX/shared/storage/env/data' >rank
allReady() { for node in $(cat nodes); do on $node sh -c 'test -e /tmp/treecache-job-*/ready' || return; done; }
# lose sends the head's spawner a signal. It then has a rank read on a host that has been taken over.
lose() {
	rm -f taken
	launch aprun sh -c 'until [ -s taken ]; do sleep 0.05; done; exec ssh $(cat taken) "$@"' - \
		{treecache-exec} sh rank 2>>errors & launcher=$!
	await allReady
	spawner=$(pgrep -f '^/tmp/.*/treecache branch ')
	kill -$1 $spawner
	attached=$(await pgrep --oldest -f '^/tmp/.*/treecache rejoin .* attach')
	eval "$2"
	nsenter --target $attached --uts hostname >taken
	wait $launcher || echo status $?
	[ $1 = KILL ] || kill -CONT $spawner
	await clean
}
lose KILL 'echo changed >backing/env/data'
lose STOP :`, "NODES=10")
	assert.Equal(t, "status 1\nchanged\n", c.stdout, "a rank that cannot be heard of would have been killed")
	assert.Contains(t, c.file(t, "errors"), `a rank could not read "/shared/storage/env/data"`)
	assert.NotContains(t, c.file(t, "errors"), "lost touch")
}
