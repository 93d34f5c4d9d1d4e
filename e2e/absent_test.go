package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// notedSSH leaves the process ID of each host's first ssh in ssh-HOST. While cut-HOST exists, what that one's host says is lost.
const notedSSH = `echo n1 n2 n3 n4 >hosts
cat >bin/noted-ssh <<'END'
#!/bin/bash
[ -e ssh-$1 ] && exec ssh "$@"
echo $$ >ssh-$1
exec ssh "$@" > >(while read -r line; do [ -e cut-$1 ] || echo "$line"; done) 2>&1
END
chmod +x bin/noted-ssh
`

// pausing has a script wait, at "pause", for the test's "resume".
const pausing = `printf '#!/bin/sh\ntouch paused; until rm go 2>/dev/null; do sleep 0.05; done' >bin/pause; chmod +x bin/pause
paused() { await rm paused 2>/dev/null; }
resume() { touch go; }
`

// n3IsReady waits for n3's cache. A launch whose ranks are all wrapped goes on without a host that is slow.
const n3IsReady = `await on n3 sh -c 'test -e /tmp/treecache-job-*/ready'`

func TestAnErrorIsHeardThoughItsHostFellSilentWithNoRank(t *testing.T) {
	// A host that left once it had no launcher would do so in about 3 s.
	const drop = `kill -KILL $(cat ssh-n3); await grep -q 'lost touch with n3' errors; sleep 5`
	const change, read = "; echo changed >backing/env/data", "sh rank {treecache}"
	for name, c := range map[string]struct{ fault, rank, want string }{
		"silent, and an error":  {"touch cut-n3" + change, "ssh n3 {treecache-exec} " + read, "1\n"},
		"silent, and none":      {"touch cut-n3", "ssh n3 {treecache-exec} " + read, "cached\n0\n"},
		"dropped, and an error": {drop + change, "ssh n3 " + read, "1\n"},
		"dropped, and none":     {drop, "ssh n3 " + read, "cached\n0\n"},
	} {
		t.Run(name, func(t *testing.T) {
			centre := inCentre(t, notedSSH+pausing+`echo 'cat $1/shared/storage/env/data' >rank # on the line, it would be fetched at the start
(on n1 as-user treecache run --hosts hosts --remote-shell noted-ssh -- sh -c 'pause; "$@"; true' - `+c.rank+` 2>errors && echo 0 || echo $?) &
paused; `+n3IsReady+`
`+c.fault+`
resume; wait $!; await clean`)
			assert.Equal(t, c.want, centre.stdout, centre.file(t, "errors"))
			if c.want == "1\n" {
				assert.Regexp(t, `n3: the job has failed.*"/shared/storage/env/data"`, centre.file(t, "errors"))
			}
		})
	}
}

func TestACacheThatDiedWithNoRankFailsTheJobIfOthersCouldHaveComeForIt(t *testing.T) {
	const mountProcess, agent = `ruin $(pgrep --ns $(cat /run/cluster/n3.pid) --nslist net -f '^treecache front-process')`, `end $(on n3 sh -c 'head -n1 /tmp/treecache-job-*/owner')`
	const started, line = `eval "$(treecache start -q)"; pause; treecache stop`, `treecache run -q -- srun -N1 -w n2 pause`
	for name, c := range map[string]struct{ fault, job, status, says string }{
		"the mount, after start":  {mountProcess, started, "1\n", "n3 had lost its mount"},
		"the agent, after start":  {agent, started, "1\n", "n3 was up without its cache"},
		"the mount, by a script":  {mountProcess, `treecache run -q -- pause`, "1\n", "n3 had lost its mount"},
		"the mount, by srun only": {mountProcess, line, "0\n", ""},
	} {
		t.Run(name, func(t *testing.T) {
			centre := inCentre(t, pausing+`batch --nodes=4 --wrap '`+c.job+`; echo $?' &
end() { kill -KILL $1; await test ! -e /proc/$1/exe; }
paused; `+n3IsReady+`; `+c.fault+`
resume; wait $!
swept() { on n3 as-user treecache run -q -- true; clean; }; await swept`)
			assert.Equal(t, c.status, centre.stdout)
			assert.Contains(t, centre.stderr, c.says)
		})
	}
}

func TestAStepThatAScriptLeavesRunningKeepsItsCacheAndFailsNothing(t *testing.T) {
	c := inCentre(t, pausing+`echo 'touch started; pause; cat $TREECACHE_PREFIX/shared/storage/env/data >reading; mv reading read' >monitor
echo 'srun --overlap -N1 -w n3 sh monitor & until [ -e started ]; do sleep 0.05; done' >steps
batch --nodes=4 --wrap 'treecache run -q -- sh steps; echo $?; touch go; until [ -e read ]; do sleep 0.05; done; cat read
	while pgrep -x treecache >/dev/null; do sleep 0.05; done'`)
	assert.Equal(t, "0\ncached\n", c.stdout)
}

func TestStepsThatAreNotWrappedFindALateHostReady(t *testing.T) {
	for name, job := range map[string]string{"start": `eval "$(treecache start -q)"; sh step; treecache stop`, "script": "treecache run -q -- sh step"} {
		t.Run(name, func(t *testing.T) {
			c := inCentre(t, pausing+`echo 'touch launched; /usr/bin/srun sh -c "echo \$(hostname) \$(cat $TREECACHE_PREFIX/shared/storage/env/data)"' >step
on n1 as-user salloc -Q -N4 sh -ec 'pause; `+job+`' &
job=$!; paused
late=$(cat /run/cluster/n3.slurmd.pid); kill -STOP $late; resume
await on n1 sh -c 'test -e /tmp/treecache-job-*/ready'
timeout 3 sh -c 'until [ -e launched ]; do sleep 0.05; done' && echo too early
kill -CONT $late; wait $job`)
			assert.Equal(t, everyNode, c.lines())
		})
	}
}

func TestAHostWithNoCacheStopsAScriptBeforeItsFirstStep(t *testing.T) {
	c := inCentre(t, `on n3 mount -o remount,size=1m /tmp
batch --nodes=4 --wrap 'treecache run -q -- sh -c "echo ran"; echo $?; (eval "$(treecache start -q)"; echo went on); echo $?'`)
	assert.Equal(t, "1\n1\n", c.stdout)
	assert.Equal(t, 2, strings.Count(c.stderr, "n3 was up without its cache (--tmp-dir cannot hold treecache"))
}

func TestAScriptDoesNotRunOnAHostThatTheCacheCouldNotReach(t *testing.T) {
	c := inCentre(t, `printf '#!/bin/sh\ncase "$*" in *--nodelist=n1*) exit 1; esac; exec /usr/bin/srun "$@"' >bin/srun; chmod +x bin/srun
batch --nodes=4 --wrap 'treecache run -q -- sh -c "echo ran"; echo $?'`)
	assert.Equal(t, "1\n", c.stdout)
	assert.Contains(t, c.stderr, "the cache has not started on this machine")
}

func TestAScriptsRunOnAnyNodeFailsForAHostThatIsUpWithoutItsMount(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ fault, says string }{
		"unmounted":    {"on n3 umount -l $(cat prefix)", "n3 had lost its mount"},
		"agent killed": {"end_agent n3", "n3 was up without its cache"},
	} {
		t.Run(name, func(t *testing.T) {
			centre := inCentre(t, pausing+killingAgents+`batch -N3 <<'JOB' &
#!/bin/sh
eval "$(treecache start -q)"; echo $TREECACHE_PREFIX >prefix
on() { node=$1; shift; srun --overlap -N1 -n1 -w $node treecache run -- "$@" 2>>said; echo $node $?; }
on n2 true; on n2 pause; on n1 true
treecache run -- srun -N1 -n1 -w n2 true; echo wrapped $?
treecache stop; echo stop $?
JOB
paused; `+c.fault+`; resume; wait $!; sweep n3`)
			assert.Equal(t, "n2 0\nn2 1\nn1 1\nwrapped 0\nstop 1\n", centre.stdout)
			assert.Equal(t, 2, strings.Count(centre.file(t, "said"), c.says))
		})
	}
}

func TestAHostWithNoCacheFailsAJobWhoseRankLaunchesWorkers(t *testing.T) {
	c := inCentre(t, pausing+killingAgents+`echo 'pause; [ $1 = alone ] || srun --overlap -N1 -n1 -w n3 test -e $TREECACHE_PREFIX/shared/storage/env/data; true' >driver
batch --nodes=4 --wrap 'for how in alone with-workers; do treecache run -q -- srun --overlap -N1 -n1 -w n1 sh driver $how; echo $?; done' &
`+losingN3Twice)
	assert.Equal(t, "0\n1\n", c.stdout, c.stderr)
	assert.Contains(t, c.stderr, "n3 was up without its cache")
}

// losingN3Twice kills the agent there at each of two pauses.
const losingN3Twice = `for launch in 1 2; do paused; ` + n3IsReady + `; end_agent n3; on n3 sh -c 'rm /tmp/treecache-job-*/ready'; resume; done
wait $!; sweep n3`

// untilHeard keeps a job going until a host with a full disk has said so, in case the launch has not waited for it.
const untilHeard = `until grep -q "cannot hold" errors; do sleep 0.05; done`

func TestAHostThatCannotStartItsCacheFailsAJobThatSendsItsOnlyWorkerThere(t *testing.T) {
	c := inCentre(t, `on n3 mount -o remount,size=1m /tmp
echo '`+untilHeard+`; ssh n3 test -e $TREECACHE_PREFIX/shared/storage/env/data; true' >driver
batch -N3 --wrap 'treecache run -q -- srun -N1 -n1 -w n1 sh driver; echo $?'`)
	assert.Equal(t, "1\n", c.stdout)
	assert.Contains(t, c.stderr, "n3 was up without its cache (--tmp-dir cannot hold treecache")
}

func TestAHostWithNoCacheFailsOnlyAJobThatMayHaveSentWorkersThere(t *testing.T) {
	const rank = "-- srun --overlap -N1 -n1 -w n1"
	const bySSH, bySrun = `for n in n2 n3; do ssh $n "cat $data"; done`, "srun --overlap -N1 -n1 -w n3 cat $data"
	for name, c := range map[string]struct{ submit, line, workers string }{
		"by ssh":                    {"batch -N4 --wrap", rank, bySSH},
		"by ssh, from a login node": {"as-user salloc -Q -N4 sh -c", rank, bySSH},
		"by ssh, with a tree":       {"batch -N4 --wrap", "--in-place /shared/storage/env --preload /shared/storage/env " + rank, bySSH},
		"outside Slurm":             {"as-user sh -c", "--hosts hosts -- ssh n1 {treecache-exec}", bySSH},
		"under a bare mark":         {"batch -N4 --wrap", "-- {treecache-exec}", bySrun},
	} {
		t.Run(name, func(t *testing.T) {
			centre := inCentre(t, pausing+killingAgents+`echo n1 n2 n3 n4 >hosts
echo 'bin/pause; data=$TREECACHE_PREFIX/shared/storage/env/data; cat $data; [ $1 = alone ] || `+c.workers+` >&2; true' >driver
`+c.submit+` 'for how in alone with-workers; do treecache run -q `+c.line+` sh driver $how; echo $?; done' &
`+losingN3Twice)
			assert.Equal(t, "cached\n0\ncached\n1\n", centre.stdout, centre.stderr)
			assert.Contains(t, centre.stderr, "n3 was up without its cache")
		})
	}
}

func TestALateHostFailsAJobWhoseWorkerCameBeforeItsCache(t *testing.T) {
	for name, c := range map[string]struct{ before, after, status string }{
		"a worker before": {"n2 n3", "", "1\n"},
		"and one after":   {"n2 n3", "n3", "1\n"},
		"no workers":      {"", "", "0\n"},
	} {
		t.Run(name, func(t *testing.T) {
			centre := inCentre(t, `echo n1 n2 n3 n4 >hosts
printf '#!/bin/sh\nuntil [ $1 != n3 ] || [ -e admitted ]; do sleep 0.05; done; exec ssh "$@"' >bin/slow-ssh; chmod +x bin/slow-ssh
cat >driver <<'END'
work() { for n; do ssh $n cat $TREECACHE_PREFIX/shared/storage/env/data >&2; done; }
work `+c.before+`; touch admitted
until ssh n3 test -e $TREECACHE_DIR/ready; do sleep 0.05; done
work `+c.after+`
END
on n1 as-user treecache run -q --hosts hosts --remote-shell slow-ssh -- {treecache-exec} sh driver && echo 0 || echo $?`)
			assert.Equal(t, c.status, centre.stdout, centre.stderr)
			if c.status == "1\n" {
				assert.Contains(t, centre.stderr, "n3 joined the cache late")
			}
		})
	}
}

func TestEveryStepOfAJobAndNoOtherUsesItsCache(t *testing.T) {
	c := inCentre(t, `chmod 666 backing/env/data
echo 'treecache run -q -- cat {treecache}/shared/storage/env/data' >task
batch --nodes=2 --wrap 'eval "$(treecache start -q)"; sh task; echo changed >backing/env/data; srun -N1 -w n2 sh task; treecache stop'
on n1 as-user sh -c 'eval "$(treecache start -q)"; sh task; echo again >backing/env/data; sleep 1.5
	sbatch -Q -w n1 -o submitted -e /dev/null --wrap "sh task"; while squeue -h | grep -q .; do sleep 0.05; done; treecache stop'
cat submitted`)
	assert.Equal(t, "cached\ncached\nchanged\nagain\n", c.stdout)
}

func TestAStepDoesNotReplaceACacheThatWasKilled(t *testing.T) {
	t.Parallel()
	r := startProgram(t, "sh", "-c", `eval "$($0 start -q --tmp-dir $1)"; kill -KILL $(head -n1 $TREECACHE_DIR-launcher/owner)
flock $TREECACHE_DIR-launcher true; while [ -e $TREECACHE_DIR ]; do sleep 0.05; done
export TREECACHE_TMP_DIR=$1; for command in "run -q -- true" stop "run -q -- true"; do $0 $command; echo $?; done`, treecachePath, t.TempDir()).wait(t)
	assert.Equal(t, "1\n1\n0\n", r.stdout, r.stderr)
	assert.Contains(t, r.stderr, "this job's cache was killed")
}

func TestACacheEndsWithAJobThatNeverStopsIt(t *testing.T) {
	inCentre(t, `batch --nodes=1 --wrap 'eval "$(treecache start -q)"; treecache run -- true'; await clean`)
}

func TestAHostIsNotTakenForDownIfNoShellCanBeStartedAnywhere(t *testing.T) {
	for name, c := range map[string]struct{ shell, submit, flags string }{
		"srun": {"srun", "batch -N4 --wrap", ""},
		"ssh":  {"ssh", "on n1 as-user sh -c", "--hosts hosts --remote-shell bin/frail"},
	} {
		t.Run(name, func(t *testing.T) {
			centre := inCentre(t, pausing+killingAgents+`echo n1 n2 n3 n4 >hosts
printf '#!/bin/sh\n[ ! -e broken ] && exec %s "$@"' $(on n1 as-user sh -c 'command -v `+c.shell+`') >bin/frail; chmod +x bin/frail
[ `+c.shell+` = ssh ] || cp bin/frail bin/srun
`+c.submit+` 'treecache run -q `+c.flags+` -- sh -c "pause; touch broken"; echo $?' &
paused; `+n3IsReady+`; end_agent n3
resume; wait $!; rm broken; sweep n3`)
			assert.Equal(t, "1\n", centre.stdout)
			assert.Contains(t, centre.stderr, "n3 may have been up without its cache")
		})
	}
}
