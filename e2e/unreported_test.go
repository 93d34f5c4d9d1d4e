package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// A process gets an error only once the job is sure to fail for it. In these tests no `treecache run` is there to see to that, or it is elsewhere.

// swallowing makes "swallow", a program that gets an error from the cache and goes on.
const swallowing = `chmod 666 backing/env/data
printf '#!/bin/sh\necho >>/shared/backing/env/data; cat ${TREECACHE_PREFIX:-/treecache}/shared/storage/env/data; echo swallowed' >bin/swallow; chmod +x bin/swallow
`

// killingAgents defines end_agent NODE, and sweep NODE for what that leaves.
const killingAgents = `end_agent() { pid=$(on $1 sh -c 'head -n1 /tmp/treecache-job-*/owner'); kill -KILL $pid; await test ! -e /proc/$pid/exe; }
swept() { on $1 as-user treecache run -q -- true; clean; }
sweep() { await swept $1; }
`

const namesTheData = `treecache: .*could not read "/shared/storage/env/data"`

func TestAtACentreAnErrorThatNoRunWillReportEndsTheJobFirst(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]string{
		"after start":           `eval "$(treecache start -q)"`,
		"after a run":           `treecache run -q -- sh -c 'sleep 60 >/dev/null 2>&1 &'`,
		"after a signalled run": `treecache run -q -- sh -c 'setsid sleep 60 >/dev/null 2>&1 & kill $PPID; exec sleep 60' || true`,
	} {
		t.Run(name, func(t *testing.T) {
			c := inCentre(t, swallowing+"batch -N2 <<'JOB'\n"+jobHelpers+before+"\nsrun -N1 -w n2 swallow\nJOB", "treecache")
			assert.Empty(t, c.stdout)
			assert.Regexp(t, namesTheData, c.stderr)
		})
	}
}

func TestAReaderIsKilledForAnErrorThatNoRunWillReport(t *testing.T) {
	t.Parallel()
	top := writeTree(t, map[string]int{"deep/data": 1})
	r := startProgram(t, "sh", "-c", `eval "$($0 start -q --tmp-dir $1)"; echo >>$2/deep/data
		TREECACHE_PLAIN_ERRORS=1 cat $TREECACHE_PREFIX$2/deep/data; echo $?
		(exec cat $TREECACHE_PREFIX$2/deep/data 2>$1/own); echo $?; cat $1/own; $0 stop`, treecachePath, t.TempDir(), top).wait(t)
	assert.Regexp(t, `^1\n137\ntreecache: killed process .*could not read "`+top+`/deep/data"`, r.stdout)
	assertFailed(t, r, top+"/deep/data")
}

func TestARunReportsTheErrorOfAChildThatHasAnEnvironmentOfItsOwn(t *testing.T) {
	t.Parallel()
	top := writeTree(t, map[string]int{"deep/data": 1})
	r := startProgram(t, "sh", "-c", `eval "$($0 start -q --tmp-dir $1)"; echo >>$2/deep/data
		$0 run -- sh -c 'env -i cat $0; echo child $?' $TREECACHE_PREFIX$2/deep/data; echo run $?; $0 stop`, treecachePath, t.TempDir(), top).wait(t)
	assert.Equal(t, "child 1\nrun 1\n", r.stdout)
	assertFailed(t, r, top+"/deep/data")
}

func TestABatchJobEndsForAnErrorInARankThatHasOutlivedItsRun(t *testing.T) {
	c := inCentre(t, swallowing+`batch -N2 <<'JOB'
`+jobHelpers+`treecache run -q -- bash -c '{ srun -N1 -w n2 bash -c "touch up; await test -e go; swallow"; touch ended; } & await test -e up'
touch go; await test -e ended; echo went on
JOB
swept() { for node in n1 n2; do on $node as-user treecache run -q -- true; done; clean; }; await swept`)
	assert.Empty(t, c.stdout)
	assert.Regexp(t, namesTheData, c.stderr)
}

func TestARunFailsForTheErrorsOfItsTimeOnAnyNode(t *testing.T) {
	c := inCentre(t, swallowing+`batch -N3 <<'JOB'
`+jobHelpers+`eval "$(treecache start -q)"
on() { srun --overlap -N1 -w "$@"; }
for node in n1 n2; do
	on $node treecache run -- bash -c "touch up-$node; await test -e go" || echo beside $? &
	await test -e up-$node
done
on n2 treecache run -- swallow 2>here || echo here $?
srun --overlap -N3 bash -c '[ $SLURM_NODEID != 1 ] || treecache run -- srun --overlap -N1 -n1 -w n3 swallow' 2>elsewhere || echo elsewhere $?
srun --overlap -N3 bash -c '[ $SLURM_NODEID != 1 ] || treecache run -- srun --overlap -N1 -n1 -w n3 true' && echo later 0
touch go; wait; treecache stop || echo stop $?
JOB`)
	assert.Equal(t, "swallowed\nhere 1\nswallowed\nelsewhere 1\nlater 0\nbeside 1\nbeside 1\nstop 1\n", c.stdout)
	assert.Regexp(t, namesTheData, c.file(t, "here"))
	assert.Regexp(t, namesTheData, c.file(t, "elsewhere"))
}

func TestARunOnAStartedCacheFailsForAMountThatIsLostUnderItsRanks(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]struct{ command, says string }{
		"wrapped":     {`srun -N1 -w n2 pause`, "n2 was lost while ranks were using"},
		"not wrapped": {`sh -c 'ssh n2 "cat {treecache}/shared/storage/env/data >/dev/null; bin/pause"'`, "n2 was up without its cache"},
	} {
		t.Run(name, func(t *testing.T) {
			c := inCentre(t, pausing+killingAgents+`batch -N3 <<'JOB' &
`+jobHelpers+`eval "$(treecache start -q)"
treecache run -- `+run.command+` || echo struck $?
treecache run -- srun -N1 -w n3 true && echo later 0
treecache stop 2>/dev/null || true
JOB
paused; end_agent n2; resume; wait $!; sweep n2`)
			assert.Equal(t, "struck 1\nlater 0\n", c.stdout)
			assert.Contains(t, c.stderr, run.says)
		})
	}
}

func TestAHostThatIsUpWithoutItsCacheFailsAScriptThoughItsChosenNetworkIsDown(t *testing.T) {
	c := inCentre(t, pausing+killingAgents+`echo n1 n2 n3 >hosts
(on n1 as-user treecache run -q --interface fast0 --hosts hosts -- sh -c 'pause; ssh n3 cat {treecache}/shared/storage/env/data || echo missing' || echo $?) &
paused; ip link set n3-fast0 nomaster; end_agent n3; resume; wait $!; sweep n3`)
	assert.Equal(t, "missing\n1\n", c.stdout)
	assert.Contains(t, c.stderr, "n3 was up without its cache")
}

func TestAHostThatCannotBeAskedAtTheEndFailsTheJobOnlyIfItWasUsed(t *testing.T) {
	t.Parallel()
	const read, cut = "cat $1/shared/storage/env/data", "net nomaster"
	for name, one := range map[string]struct{ worker, fault, want string }{
		"used":                    {read, cut, "cached\n1\n"},
		"not used":                {"true", cut, "0\n"},
		"another host can ask it": {read, "true", "cached\n0\n"},
	} {
		t.Run(name, func(t *testing.T) {
			c := inCentre(t, pausing+`echo n1 n2 n3 >hosts; echo '`+one.worker+`' >worker
net() { for net in eth0 fast0; do ip link set n3-$net $1 ${2:+$net}; done; }
printf '#!/bin/sh\n[ ! -e ssh-$1 ] && echo $$ >ssh-$1 && exec ssh "$@"' >bin/ssh-once; chmod +x bin/ssh-once
(on n1 as-user treecache run -q --hosts hosts --remote-shell ssh-once -- sh -c 'ssh n3 sh worker {treecache}; treecache run -- pause; pause' 2>errors && echo 0 || echo $?) &
paused; sleep 1; resume; paused; kill -KILL $(cat ssh-n3); `+one.fault+`; resume; wait $!; net master again; await clean`)
			assert.Equal(t, one.want, c.stdout, c.file(t, "errors"))
			if name == "used" {
				assert.Contains(t, c.file(t, "errors"), "there is no word from n3")
			}
		})
	}
}

func TestAtACentreAnErrorFailsTheJobThoughItsListenerIsPaused(t *testing.T) {
	c := inCentre(t, swallowing+pausing+`batch -N3 --wrap 'treecache run -q -- sh -c "pause; srun -N1 -w n3 swallow" && echo succeeded' &
paused; listener=$(pgrep --ns $(cat /run/cluster/n3.pid) --nslist net -f 'site listener$')
kill -STOP $listener; resume; wait $!; await clean`, "treecache")
	assert.NotContains(t, c.stdout, "succeeded")
	assert.Contains(t, c.stderr, "the job has failed")
}

func TestWhileSlurmCannotCancelEachErrorKillsItsCallerAndTheFirstTheScript(t *testing.T) {
	c := inCentre(t, swallowing+`on n2 mount --bind /bin/false /usr/bin/squeue
as-user sbatch -Q -N2 -o out --wait --wrap 'ls /treecache/shared; srun -N1 -w n2 swallow; sleep 30; echo went on' || echo failed
grep -h 'swallowed\|went on' out || true; await idle
as-user salloc -Q -w n2 sh -c 'ssh n2 ls /treecache/shared >&2; for i in 1 2; do ssh n2 bin/swallow; done' || true; await idle`, "treecache")
	assert.Equal(t, "failed\n", c.stdout)
}

func TestABatchJobEndsForAnErrorInAPlainStepAfterStart(t *testing.T) {
	c := inCentre(t, swallowing+`batch -N2 <<'JOB'
#!/bin/bash
eval "$(treecache start -q)"
srun -N1 -w n2 swallow >/dev/null; echo went on
JOB
swept() { for node in n1 n2; do on $node as-user treecache run -q -- true; done; clean; }; await swept`)
	assert.Empty(t, c.stdout)
	assert.Regexp(t, namesTheData, c.stderr)
}
