package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

var everyNode = []string{"n1 cached", "n2 cached", "n3 cached", "n4 cached"}

func TestOneLineMakesABatchJobReadStorageOnce(t *testing.T) {
	ownCores(t, 8)
	onBothSlurms(t, func(t *testing.T, release string) {
		c := inCentre(t, `batch --nodes=4 --ntasks-per-node=2 --mem=4096 <<'END'
#!/bin/sh
treecache run --in-place /shared/storage/env -- srun /shared/storage/env/show
treecache run -q -- srun -N1 -n1 sh -c 'exit 7'; echo status $?
END`, release)
		assert.Equal(t, append(slices.Sorted(slices.Values(slices.Repeat(everyNode, 2))), "status 7"), c.lines())
		assert.Contains(t, c.stderr, "4 nodes, start")
		assert.Equal(t, map[string]int{"env/data": 1, "env/show": 1}, c.counts(t).Files)
	})
}

func TestALoginNodeRunsJobsOverTheChosenInterface(t *testing.T) {
	c := inCentre(t, `as-user salloc -Q -N4 treecache run --interface 'fast*' --record order -- srun sh -c '
	echo $(hostname) $(cat {treecache}/shared/storage/env/data)
	treecache status --dir $TREECACHE_DIR --json >status-$(hostname)'
as-user salloc -Q -N4 treecache run --interface ib0 -- true || echo refused`)
	assert.Equal(t, append(slices.Clone(everyNode), "refused"), c.lines())
	assert.Contains(t, c.file(t, "status-n1"), `"host":"10.2.0.4"`)
	assert.NotEmpty(t, c.file(t, "order"))
	assert.Contains(t, c.stderr, "4 nodes, start")
	assert.Contains(t, c.stderr, `--interface "ib0" matches none of the working interfaces`)
}

func TestSrunOutsideAJobIsToldWhyItFails(t *testing.T) {
	c := inCentre(t, `as-user treecache run -- srun -N2 true || echo failed; await idle`)
	assert.Equal(t, []string{"failed"}, c.lines())
	assert.Contains(t, c.stderr, "this shell is in no Slurm job")
}

func TestStepsShareTheCacheBetweenStartAndStop(t *testing.T) {
	ownCores(t, 8)
	onBothSlurms(t, func(t *testing.T, release string) {
		c := inCentre(t, `batch --nodes=4 <<'END'
#!/bin/sh -e
eval "$(treecache start)"
treecache run -- srun show-by-prefix
srun -N1 -w n3 cat "$TREECACHE_PREFIX/shared/storage/env/data"
treecache run --preload /shared -- true || echo refused
treecache stop
treecache stop || echo stopped
END`, release)
		assert.Equal(t, slices.Concat([]string{"cached"}, everyNode, []string{"refused", "stopped"}), c.lines())
		assert.Contains(t, c.stderr, "4 nodes, start")
		assert.Equal(t, 1, c.counts(t).Files["env/data"])
	})
}

func TestTwoJobsShareNodesAndEvenAskForOnePort(t *testing.T) {
	ownCores(t, 4)
	c := inCentre(t, `for job in a b; do
	as-user salloc -Q -N4 treecache run --port 12000 --in-place /shared/storage/env -- srun sh -c "
		touch $job; until [ -e a -a -e b ]; do sleep 0.05; done; /shared/storage/env/show" &
	jobs+=($!)
done
wait "${jobs[@]}"`)
	assert.Equal(t, slices.Sorted(slices.Values(slices.Repeat(everyNode, 2))), c.lines())
	assert.Equal(t, 2, c.counts(t).Files["env/data"])
}

func TestADeadNodeDoesNotHoldUpTheStart(t *testing.T) {
	c := inCentre(t, `as-user salloc -Q -N4 --no-kill sh -c 'touch granted; until [ -e go ]; do sleep 0.05; done
	treecache run --in-place /shared/storage/env -- srun -N3 -x n1 /shared/storage/env/show' &
await test -e granted
kill -KILL $(cat /run/cluster/n1.slurmd.pid)
touch go
wait $!`)
	assert.Equal(t, everyNode[1:], c.lines())
	assert.Contains(t, c.stderr, "going on without 1 of 4 hosts")
}

func TestRanksOfASlowNodeWaitForItsCache(t *testing.T) {
	ownCores(t, 4)
	c := inCentre(t, `as-user salloc -Q -N4 sh -c 'touch granted; until [ -e go ]; do sleep 0.05; done
	treecache run --in-place /shared/storage/env -- srun sh -c "touch started; /shared/storage/env/show"' &
await test -e granted
kill -STOP $(cat /run/cluster/n2.slurmd.pid)
touch go
await test -e started
kill -CONT $(cat /run/cluster/n2.slurmd.pid)
wait $!`)
	assert.Equal(t, everyNode, c.lines())
	assert.Equal(t, 1, c.counts(t).Files["env/data"])
}

func TestTheCacheOutlivesANodeThatSlurmTakesAway(t *testing.T) {
	onBothSlurms(t, func(t *testing.T, release string) {
		c := inCentre(t, `on n2 as-user salloc -Q -N4 --no-kill sh -ec 'eval "$(treecache start)"
	touch started; until [ -e go ]; do sleep 0.05; done
	treecache run -- srun -N3 show-by-prefix
	treecache stop
	treecache run -- srun -N3 true' &
await test -e started
scontrol update nodename=n1 state=down reason=test
touch go
wait $!
scontrol update nodename=n1 state=resume
on n1 as-user treecache run -q -- true`, release)
		assert.Equal(t, everyNode[1:], c.lines())
		assert.Contains(t, c.stderr, "3 nodes, start")
	})
}

func TestRanksKeepTheCacheWhileTheyHandleScancel(t *testing.T) {
	c := inCentre(t, `as-user sbatch --quiet --nodes=4 --output=out --error=errors <<'END'
#!/bin/sh
treecache run --in-place /shared/storage/env -- srun sh -c '
	trap "sleep 1; /shared/storage/env/show >>saved; exit" TERM
	touch started-$(hostname); while :; do sleep 0.05; done'
END
for node in n1 n2 n3 n4; do await test -e started-$node; done
scancel 1
await idle
cat saved; cat errors >&2`)
	assert.Equal(t, everyNode, c.lines())
}

func TestWhatSIGKILLLeavesIsSweptByTheNextJob(t *testing.T) {
	c := inCentre(t, `as-user sbatch --quiet --nodes=4 <<'END'
#!/bin/sh
treecache run -- srun sh -c 'touch started; sleep 600'
END
await test -e started
owners=$(for node in n1 n2 n3 n4; do on $node sh -c 'grep -h . /tmp/treecache-job-*/owner'; done)
kill -STOP $owners
kill -KILL $owners
await idle
leftovers >killed
batch --nodes=4 <<'END'
#!/bin/sh
treecache run --in-place /shared/storage/env -- srun /shared/storage/env/show
END`)
	assert.Contains(t, c.file(t, "killed"), "fuse.treecache")
	assert.Equal(t, everyNode, c.lines())
}
