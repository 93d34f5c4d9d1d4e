package e2e

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Of four nodes, n1 and n2 are seeds, and the others fetch from them.

func TestANodeWithAFullDiskIsNamedAndRefusesTheLaunch(t *testing.T) {
	for _, bad := range []string{"n1", "n3"} {
		t.Run(bad, func(t *testing.T) {
			c := inCentre(t, `on `+bad+` mount -o remount,size=1m /tmp
launch() { as-user salloc -Q "$@" treecache run --in-place /shared/storage/env -- srun -N3 -x `+bad+` sh -c '`+untilHeard+`; /shared/storage/env/show'; }
launch -N4 &>errors && exit 1
launch -N3 --exclude `+bad)
			assert.Equal(t, slices.DeleteFunc(slices.Clone(everyNode), func(line string) bool { return line[:2] == bad }), c.lines())
			assert.Contains(t, c.file(t, "errors"), bad+" was up without its cache (--tmp-dir cannot hold treecache: No space left on device)")
		})
	}
}

func TestASeedThatCannotBeStartedCostsOnlyItsNode(t *testing.T) {
	c := inCentre(t, `printf '#!/bin/sh\ncase "$*" in *--nodelist=n1*) exit 1; esac; exec /usr/bin/srun "$@"' >bin/srun; chmod +x bin/srun
as-user salloc -Q -N4 --no-kill treecache run --in-place /shared/storage/env -- srun -N3 -x n1 /shared/storage/env/show`)
	assert.Equal(t, everyNode[1:], c.lines())
	assert.Regexp(t, "going on without 1 of 4 hosts.*: n1", c.stderr)
}

func TestALinkThatDropsDuringTheStartCostsOnlyItsNode(t *testing.T) {
	// The cache must outlast the time in which Slurm gives up on a step that n4 never answered.
	c := inCentre(t, `printf '#!/bin/sh\ncase "$*" in */hosts-*|*--nodelist=n4*) touch begun; until [ -e dropped ]; do sleep 0.05; done; esac; exec /usr/bin/srun "$@"' >bin/srun
chmod +x bin/srun
on n1 as-user salloc -Q -N4 --no-kill sh -ec 'eval "$(treecache start)"
	until ! pgrep -f "^/usr/bin/srun.*ntasks=[2]" >/dev/null; do sleep 0.05; done
	treecache run -- /usr/bin/srun -N3 -x n4 show-by-prefix
	treecache stop' &
await test -e begun
ip link set n4-eth0 down
touch dropped
wait $!`)
	assert.Equal(t, everyNode[:3], c.lines())
	assert.Regexp(t, "going on without 1 of 4 hosts.*: n4", c.stderr)
}

func TestTheLauncherSendsTheProgramOnlyToSeeds(t *testing.T) {
	ownCores(t, 8)
	for name, launch := range map[string]string{"slurm": "salloc -Q -N4 treecache run", "ssh": "treecache run --hosts hosts"} {
		t.Run(name, func(t *testing.T) {
			c := inCentre(t, `echo 'n[1-4]' >hosts
as-user `+launch+` -- aprun true {treecache-exec} true
awk '$1 == "eth0:" { print $10 }' /proc/net/dev`, "private-tmp")
			_, summary, _ := strings.Cut(c.stderr, "4 nodes, start ")
			whole, _, _ := strings.Cut(summary, ".")
			seconds, err := strconv.ParseInt(whole, 10, 64)
			require.NoError(t, err, c.stderr)
			seeds := 2 + seconds/2 // the launcher tries one more for each 2 s in which none has started
			program, err := os.Stat(treecachePath)
			require.NoError(t, err)
			sent, err := strconv.ParseInt(strings.TrimSpace(c.stdout), 10, 64)
			require.NoError(t, err)
			assert.Less(t, sent, program.Size()*seeds+program.Size()/4)
		})
	}
}

func TestAStepThatWouldOutliveTheCacheIsRefused(t *testing.T) {
	r := treecache(t, "run", "--", "env", "srun", "--async", "true")
	assert.Equal(t, result{"", r.stderr, 1}, r)
	assert.Contains(t, r.stderr, "srun --async returns at once")
}

func TestNodesTakeTheFastestNetworkThatWorks(t *testing.T) {
	c := inCentre(t, `echo 200000 >speed
for node in n1 n2 n3 n4; do on $node mount --bind speed /sys/class/net/fast0/speed; done
launch() { as-user salloc -Q -N4 treecache run -- srun -N1 -w n1 treecache status --json >$1 2>$1.errors; }
launch fast
ip link set n3-fast0 nomaster
launch slow`)
	assert.Contains(t, c.file(t, "fast"), `"host":"10.2.0.4"`)
	assert.Contains(t, c.file(t, "fast.errors"), "nodes talk over fast0 (200 Gbit/s)")
	assert.Contains(t, c.file(t, "slow"), `"host":"n4"`)
	assert.Contains(t, c.file(t, "slow.errors"), "the faster fast0 does not work on n3")
}
