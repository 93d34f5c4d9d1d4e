package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// threadedNodes gives n1 to n3 two cores of two threads, and n4 four such cores.
const threadedNodes = `CENTRE_PREPARE=sed -i '/^NodeName=/d; s/CR_CPU_/CR_Core_/' /etc/slurm/slurm.conf
printf 'NodeName=%s Sockets=1 CoresPerSocket=%d ThreadsPerCore=2 RealMemory=8192\n' 'n[1-3]' 2 n4 4 >>/etc/slurm/slurm.conf`

// placement defines `compare OPTIONS...`, which adds where srun puts its ranks to the files plain and cached.
const placement = `cat >bin/place <<'END'
#!/bin/sh
echo $SLURM_PROCID/$SLURM_NTASKS@$SLURMD_NODENAME${SLURM_NTASKS_PER_NODE+:$SLURM_NTASKS_PER_NODE}
END
cat >bin/compare <<'END'
#!/bin/sh
echo "$*:" $(srun "$@" place | sort) >>plain
echo "$*:" $(treecache run -q -- srun "$@" place | sort) >>cached
END
chmod +x bin/place bin/compare
`

func TestAStepWithNoCountOfTasksGetsTheRanksOfThePlainLine(t *testing.T) {
	onBothSlurms(t, func(t *testing.T, release string) {
		c := inCentre(t, placement+`batch -N2 -c2 --wrap 'compare; compare -c1; compare -n2 -c1; compare --ntasks-per-node=1'
batch -w n1,n2 -c2 --exclusive --wrap 'compare -N1; compare -m cyclic; compare --threads-per-core=1'
batch -w n3,n4 -c2 --exclusive --wrap compare`, threadedNodes, release)
		assert.Contains(t, c.file(t, "plain"), "-c1: 0/4@n1 1/4@n1 2/4@n2 3/4@n2\n")
		assert.NotContains(t, c.file(t, "plain"), ":\n", "a line started no ranks")
		assert.Equal(t, c.file(t, "plain"), c.file(t, "cached"))
	})
}

func TestStepsWithNoCountOfTasksStillTakeTurns(t *testing.T) {
	c := inCentre(t, `cat >steps <<'END'
srun -c2 sh -c 'touch begun; until [ -e go ]; do sleep 0.05; done' &
until [ -e begun ]; do sleep 0.05; done
srun -c2 --immediate=1 true || echo busy
touch go; wait
srun -c2 hostname
END
batch -N2 -c2 --wrap 'treecache run -q -- sh steps'`)
	assert.Equal(t, []string{"busy", "n1", "n2"}, c.lines())
}

// stackPlugin has Slurm mount $STACK on /run/stack in each step that sets it, as uenv does.
const stackPlugin = `gcc -shared -fPIC -I"${CENTRE_SLURM:-/usr}/include" -o /run/cluster/stack.so -xc - <<'END'
#define _GNU_SOURCE
#include <limits.h>
#include <sched.h>
#include <slurm/spank.h>
#include <stddef.h>
#include <sys/mount.h>
SPANK_PLUGIN(stack, 1);
int slurm_spank_init_post_opt(spank_t spank, int argc, char *argv[]) {
	char image[PATH_MAX];
	if (spank_context() != S_CTX_REMOTE) return 0;
	if (unshare(CLONE_NEWNS) || mount(NULL, "/", NULL, MS_REC | MS_SLAVE, NULL)) return -1;
	if (mount("scratch", "/dev/shm", "tmpfs", 0, NULL)) return -1;
	if (spank_getenv(spank, "STACK", image, sizeof image) != ESPANK_SUCCESS) return 0;
	return mount(image, "/run/stack", NULL, MS_BIND, NULL);
}
END
mkdir /run/stack /run/image
echo stack >/run/image/name
echo required /run/cluster/stack.so >/etc/slurm/plugstack.conf
`

func TestARankIsRefusedIfATreeInPlaceWouldCostItAMountOfItsStep(t *testing.T) {
	c := inCentre(t, `batch --nodes=2 <<'END'
#!/bin/sh
in_place="treecache run -q --in-place /shared/storage/env --"
$in_place srun /shared/storage/env/show
export STACK=/run/image
treecache run -q -- srun cat /run/stack/name
$in_place srun echo started || echo refused
END`, "CENTRE_PREPARE="+stackPlugin)
	assert.Equal(t, []string{"n1 cached", "n2 cached", "refused", "stack", "stack"}, c.lines())
	assert.Contains(t, c.stderr, `it would lose its step's mount on "/run/stack"`)
}

// From Slurm 26.11, an srun that gets SIGPIPE kills its step.
func TestTheCachesStepsCanWriteAfterRunHasEnded(t *testing.T) {
	c := inCentre(t, `cat >steps <<'END'
srun sh -c 'touch begun-$(hostname); until [ -e go ]; do sleep 0.05; done; cat $TREECACHE_PREFIX/shared/storage/env/data' &
until [ -e begun-n1 -a -e begun-n2 ]; do sleep 0.05; done
END
batch --nodes=2 --wrap 'treecache run -q -- sh steps; touch ended; until [ -e over ]; do sleep 0.05; done' &
await test -e ended
for srun in $(pgrep -f '^/usr/bin/srun --job-name=treecache'); do
	for stream in 1 2; do head -c 1M /dev/zero >/proc/$srun/fd/$stream; done
	touch written
done
touch go
await sh -c '! pgrep -x "srun|tee" >/dev/null'
touch over
wait $!
ls written`)
	assert.Equal(t, []string{"cached", "cached", "written"}, c.lines())
}

func TestEveryPartOfAHeterogeneousJobHasTheCache(t *testing.T) {
	ownCores(t, 8)
	onBothSlurms(t, func(t *testing.T, release string) {
		// Only the backfill scheduler starts such jobs.
		c := inCentre(t, placement+`batch -N1 : -N3 -c2 <<'END'
#!/bin/sh -e
treecache run --in-place /shared/storage/env -- srun : /shared/storage/env/show
compare --het-group=1
compare --het-group=0,1
END`, "CENTRE_PREPARE=sed -i '/^SchedulerParameters=/s/$/,bf_interval=1/' /etc/slurm/slurm.conf", release)
		assert.Equal(t, everyNode, c.lines())
		assert.Equal(t, 1, c.counts(t).Files["env/data"])
		assert.Equal(t, 2, strings.Count(c.file(t, "plain"), "@n4"))
		assert.Equal(t, c.file(t, "plain"), c.file(t, "cached"))
	})
}

func TestOneNodeThatRunsOutOfMemoryWouldNotEndTheCachesStep(t *testing.T) {
	// This centre has no control groups. But it is srun that reads the setting, and Slurm tells each task what it chose.
	c := inCentre(t, `srun --help | grep -q oom-kill-step || { echo too old; touch counts leftovers; exit; }
{ cat /etc/slurm/slurm.conf; echo TaskPlugin=task/cgroup; echo TaskPluginParam=OOMKillStep; } >oom.conf
cat >rank <<'END'
echo rank $SLURM_OOM_KILL_STEP
for agent in $(pgrep -f "^[^ ]*treecache agent .* $SLURMD_NODENAME$"); do
	echo cache $(sed -zn s/^SLURM_OOM_KILL_STEP=//p /proc/$agent/environ)
done
END
batch --nodes=4 --wrap 'unset SLURM_OOM_KILL_STEP; SLURM_CONF=/shared/oom.conf treecache run -q -- srun sh rank'`)
	if c.stdout == "too old\n" {
		t.Skip("needs Slurm 24.11")
	}
	assert.Equal(t, slices.Concat(repeated([]string{"cache 0"}, 4), repeated([]string{"rank 1"}, 4)), c.lines())
}

func TestTheCachesStepsLeaveEveryReservedPortToRanks(t *testing.T) {
	onBothSlurms(t, func(t *testing.T, release string) {
		c := inCentre(t, `batch --nodes=2 --wrap 'treecache run -q -- srun --immediate=20 printenv SLURM_STEP_RESV_PORTS'`,
			"CENTRE_CONF=MpiParams=ports=12000-12001", release)
		assert.Equal(t, repeated([]string{"12000-12001"}, 2), c.lines())
	})
}

func TestACentresInstallationLeavesSlurmToCountTasks(t *testing.T) {
	c := inCentre(t, `batch -N2 -c2 <<'END'
#!/bin/sh -e
eval "$(treecache start -q)"
srun hostname
treecache run -- srun --exclusive --threads-per-core=1 --cpu-bind=none hostname
treecache stop
END`, "treecache")
	assert.Equal(t, []string{"n1", "n1", "n2", "n2"}, c.lines())
	assert.NotContains(t, c.file(t, "errors"), "treecache:")
}
