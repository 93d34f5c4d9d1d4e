package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// ownCacheSetUp adds to centreSetUp, for jobs at a centre that has installed treecache.
const ownCacheSetUp = `cat >bin/look <<'END'
#!/bin/sh
cd /treecache/shared/storage/env && echo $(hostname) $(cat data) $(ls | grep later)
END
chmod +x bin/look; chmod 777 backing/env
# of lists a node's processes whose command lines match.
of() { pgrep --ns $(cat /run/cluster/$1.pid) --nslist net --full "$2"; }
# allocate holds all nodes, with their listeners, until release.
allocate() {
	as-user salloc -Q -N4 --no-kill sh -c 'until [ -e released ]; do sleep 0.05; done' & allocation=$!
	for node in n1 n2 n3 n4; do await on $node test -d /run/treecache/job/user/agents; done
}
release() { touch released; wait $allocation; await idle; }
state() { scontrol show job $1 | grep -o 'JobState=[A-Z]*'; }
`

func TestAScriptWithNoTreecacheCommandHasOneSnapshotAndAllItsSteps(t *testing.T) {
	ownCores(t, 4)
	c := inCentre(t, ownCacheSetUp+`batch --nodes=4 <<'END'
#!/bin/sh -e
echo written >backing/env/input
cat /treecache/shared/storage/env/input
touch backing/env/later
srun sh -c 'echo step $SLURM_STEP_ID; look; touch /treecache/shared/storage/env/new || true'
wait
ssh n3 'setsid sh -c "until [ -e go ]; do sleep 0.05; done; bin/look; exec sleep 100 </treecache/shared/storage/env/data" >orphan 2>&1 </dev/null &'
touch go; until [ -s orphan ]; do sleep 0.05; done; cat orphan
treecache run -q -- srun -N1 sh -c 'echo step $SLURM_STEP_ID $(ls {treecache}/shared/storage/env)'
END`, "treecache")
	assert.Equal(t, []string{
		"n1 cached", "n2 cached", "n3 cached", "n3 cached", "n4 cached",
		"step 0", "step 0", "step 0", "step 0", "step 1 data input later show", "written",
	}, c.lines())
	assert.Equal(t, 4, strings.Count(c.stderr, "Read-only file system"))
	assert.Contains(t, c.stderr, "prefix is not /treecache")
	assert.Equal(t, 1, c.counts(t).Files["env/input"])
}

func TestAJobThatNeverUsesThePrefixStartsNoCacheAndSignalsSpareOneThatHasStarted(t *testing.T) {
	c := inCentre(t, ownCacheSetUp+`batch --nodes=4 <<'END'
#!/bin/sh
srun sh -c 'df; ls -l /' >/dev/null 2>&1
echo $(pgrep --count --full 'treecache (agent|site starter)') caches
look >/dev/null
trap : USR1 TERM
srun sh -c 'trap "look; exit 0" USR1; touch began.$SLURM_PROCID; while :; do sleep 0.1; done' &
until [ $(ls | grep -c began) = 4 ]; do sleep 0.05; done
scancel --signal=USR1 $SLURM_JOB_ID
wait
END
state 1`, "treecache")
	assert.Equal(t, slices.Concat([]string{"0 caches", "JobState=COMPLETED"}, everyNode), c.lines())
}

func TestFirstUseOnAllNodesAtOnceStartsOneCache(t *testing.T) {
	ownCores(t, 4)
	c := inCentre(t, ownCacheSetUp+`as-user salloc -Q -N4 srun look; await idle
as-user salloc -Q -N4 srun -N1 -w n4 ls /treecache/shared/storage; await idle`, "treecache", "node-addr")
	assert.Equal(t, slices.Concat([]string{"env"}, everyNode), c.lines())
	assert.Equal(t, 1, c.counts(t).Files["env/data"])
}

func TestAnErrorOfTheJobsOwnCacheEndsTheJob(t *testing.T) {
	c := inCentre(t, ownCacheSetUp+`mkdir -m 777 backing/far; head -c 3M /dev/zero >backing/far/file; chmod 666 backing/far/file
batch --nodes=4 <<'END'
#!/bin/bash
look
echo more >>backing/far/file
read -n 1 </treecache/shared/storage/far/file
exit 0
END
as-user env TREECACHE_PATH=/shared/storage/mistyped sbatch -Q -N4 -o errors --wrap look; await idle; cat errors >&2
state 1; state 2`, "treecache")
	assert.Regexp(t, "^n1 cached\n(JobState="+ended+"\n){2}$", c.stdout)
	assert.Regexp(t, `treecache: .*far/file`, c.stderr)
	assert.Regexp(t, `treecache: .*TREECACHE_PATH: .*mistyped`, c.stderr)
}

func TestAJobWhoseOwnCacheHasAnErrorNeverExitsZero(t *testing.T) {
	onBothSlurms(t, func(t *testing.T, release string) {
		c := inCentre(t, ownCacheSetUp+`cat >bin/careless <<'END'
#!/bin/sh
trap 'exit 0' TERM
mkdir backing/env/$1; echo old >backing/env/$1/file
test -d /treecache/shared/storage
echo newer >backing/env/$1/file
read line </treecache/shared/storage/env/$1/file || echo "$1 went on"
exit 0
END
chmod +x bin/careless
try() { if as-user "${@:2}"; then echo "$1 passed"; else echo "$1 failed"; fi & tried+=($!); }
try srun srun careless srun
try salloc salloc srun careless salloc
try ssh salloc -w n4 ssh n4 bin/careless ssh
as-user sbatch -Q -J script -o script.out bin/careless script
wait "${tried[@]}"
as-user sbatch -Q -J remote -w n1,n2 -o remote.out --wrap 'trap "exit 0" TERM; srun -N1 -w n2 careless remote & wait'
await idle # sbatch --wait would give the same status, but looks ever more seldom
squeue --noheader --states=all --name=script,remote --Format=Name,exit_code | awk '{ print $1, $2 ~ /[1-9]/ ? "failed" : "passed" }'
grep -h "went on" *.out || true`, "treecache", release)
		assert.Equal(t, []string{"remote failed", "salloc failed", "script failed", "srun failed", "ssh failed"}, c.lines())
		for _, job := range []string{"remote", "salloc", "script", "srun", "ssh"} {
			assert.Regexp(t, "treecache: .*/"+job+"/file", c.stderr+c.file(t, "script.out")+c.file(t, "remote.out"))
		}
	})
}

// The rank makes no call after that, so no wait would end the job.
func TestAMountOfTheJobsOwnCacheThatDiesUnderRanksEndsTheJob(t *testing.T) {
	t.Parallel()
	for name, use := range map[string]string{
		"on PATH":           "exec env PATH=$env:$PATH sh -c 'show; touch /shared/begun; sleep 15'",
		"working directory": "cd $env",
		"open file":         "exec 3<$env/data",
	} {
		t.Run(name, func(t *testing.T) {
			c := inCentre(t, ownCacheSetUp+`cat >rank <<'END'
env=/treecache/shared/storage/env
`+use+`
touch /shared/begun; sleep 15
END
(await test -e begun; ruin $(of n2 front-process)) &
batch --nodes=2 --wrap 'srun -N1 -w n2 sh rank; true' >/dev/null
state 1`, "treecache")
			assert.Regexp(t, "^JobState="+ended+"\n$", c.stdout)
			assert.Regexp(t, `treecache: .*died under its ranks`, c.stderr)
		})
	}
}

func TestFaultsOnOtherNodesCostTheJobsOwnCacheOnlyTime(t *testing.T) {
	ownCores(t, 8)
	for name, fault := range map[string][2]string{
		"the root is killed":            {"kill -KILL $(of n1 cache-process)", ""},
		"the root's node is paused":     {"paused=$(of n1 'site listener| agent |-process'); kill -STOP $paused", "kill -CONT $paused"},
		"an idle node's front dies":     {"ruin $(of n1 front-process)", ""},
		"an idle node loses everything": {"kill -KILL $(of n1 'site listener| agent |-process') || true", ""},
	} {
		t.Run(name, func(t *testing.T) {
			c := inCentre(t, ownCacheSetUp+`mkdir backing/input; head -c 8M /dev/urandom >backing/input/large
allocate
for node in n2 n1; do as-user ssh $node bin/look; done
touch backing/env/later
`+fault[0]+`
for node in n3 n4; do as-user ssh $node 'bin/look; cmp /treecache/shared/storage/input/large backing/input/large'; done
`+fault[1]+`
release; state 1`, "treecache")
			assert.Equal(t, slices.Concat([]string{"JobState=COMPLETED"}, everyNode), c.lines())
			assert.LessOrEqual(t, c.counts(t).Files["env/data"], 3)
		})
	}
}

func TestAHostThatCannotRunTheCacheEndsTheJobOnlyIfItUsesThePrefix(t *testing.T) {
	c := inCentre(t, ownCacheSetUp+`on n1 chmod 755 /tmp; on n2 mkdir /tmp/treecache-4242
batch --nodes=4 --wrap 'srun -N3 -x n1 look; sleep 4; echo still running; look; echo went on'
on n2 rmdir /tmp/treecache-4242; state 1`, "treecache")
	assert.Regexp(t, "^JobState="+ended+"$", c.lines()[0])
	assert.Equal(t, slices.Concat(everyNode[1:], []string{"still running"}), c.lines()[1:])
	assert.Regexp(t, `treecache: the job's cache cannot start on n1: .*permission denied`, c.stderr)
}

func TestAHostJoinsTheCacheThoughAKilledListenerHadMadeItsDirectory(t *testing.T) {
	c := inCentre(t, ownCacheSetUp+`allocate
listener=$(of n3 'site listener')
kill -STOP $listener
as-user ssh n1 bin/look
on n3 as-user mkdir -m 700 $(on n1 sh -c 'readlink /run/treecache/job/user/agents/*')
kill -KILL $listener
as-user ssh n3 bin/look
release; state 1`, "treecache")
	assert.Equal(t, "n1 cached\nn3 cached\nJobState=COMPLETED\n", c.stdout)
}

// Storage needs longer for the input than a call may wait for a cache that is not held.
func TestInputThatIsNamedAtSubmissionHoldsTheFirstCall(t *testing.T) {
	c := inCentre(t, ownCacheSetUp+`mkdir -p far/input; install -d -o scientist slow; truncate -s 1M far/input/f{1..66}
standin serve --listen 10.1.0.254:7001 --dir far --ops 8 >served.slow & await test -s served.slow
for node in n1 n2; do
	on $node as-user standin mount --server 10.1.0.254:7001 /shared/slow >mounted.$node & await test -s mounted.$node
done
batch --nodes=2 --export=ALL,TREECACHE_PATH=slow/input <<'END'
#!/bin/sh -e
env SLURM_NTASKS=1000 test -d /treecache/shared
standin counts --server 10.1.0.254:7001 --paths >held
ssh n2 'cat /treecache/shared/slow/input/f1 | wc -c'
END
state 1`, "treecache")
	assert.Equal(t, []string{"1048576", "JobState=COMPLETED"}, c.lines())
	assert.Greater(t, strings.Count(c.file(t, "held"), `"input/f`), 33)
}

func TestAnEnvironmentUnderThePrefixIsRememberedBeforeTheJobEnds(t *testing.T) {
	ownCores(t, 4)
	c := inCentre(t, mountWork+ownCacheSetUp+`mkdir backing/env/{conda-meta,bin}; cp bin/look backing/env/bin/solver
batch --nodes=4 --export=ALL,TREECACHE_MEMORY=/shared/work <<'END'
#!/bin/bash -e
export PATH=/treecache/shared/storage/env/bin:$PATH
srun solver
until ls work/*/*.trace &>/dev/null; do sleep 0.1; done
treecache memory >memories
END`, "treecache")
	assert.Equal(t, everyNode, c.lines())
	assert.Contains(t, c.file(t, "memories"), "/shared/storage/env")
	assert.Equal(t, 1, c.counts(t).Files["env/bin/solver"])
}

// n1 starts the cache for n2, and is lost meanwhile. n4 is late, and the job has no majority until it has joined, unused.
func TestLosingTheHostThatStartsTheCacheCostsOnlyTime(t *testing.T) {
	t.Parallel()
	moments := map[string]string{
		"before the decision": `of n3 ' agent '`,
		"after the decision":  `of n3 cache-process`,
	}
	faults := map[string][2]string{
		"killed":  {`kill -KILL $(of n1 'site (listener|starter)') || true`, ""},
		"paused":  {`paused=$(of n1 'site (listener|starter)| agent |-process'); kill -STOP $paused || true`, "kill -CONT $paused || true"},
		"cut off": {"ip link set n1-eth0 down; ip link set n1-fast0 down", "ip link set n1-eth0 up; ip link set n1-fast0 up"},
	}
	for when, moment := range moments {
		for name, fault := range faults {
			t.Run(name+" "+when, func(t *testing.T) {
				c := inCentre(t, ownCacheSetUp+`allocate
late=$(of n4 'site listener'); kill -STOP $late
as-user ssh n2 /shared/bin/look & first=$!
await `+moment+` >/dev/null
`+fault[0]+`
kill -CONT $late
wait $first
touch backing/env/later
`+fault[1]+`
for node in n1 n3 n4; do as-user ssh $node /shared/bin/look; done
release`, "treecache")
				assert.Equal(t, everyNode, c.lines())
			})
		}
	}
}

func TestAnotherHostStartsTheCacheIfTheFirstOnesStorageHasStalled(t *testing.T) {
	c := inCentre(t, ownCacheSetUp+`allocate
storage=$(of n1 'standin mount'); kill -STOP $storage
as-user ssh n2 bin/look
touch backing/env/later
kill -CONT $storage
for node in n1 n3 n4; do as-user ssh $node bin/look; done
release`, "treecache")
	assert.Equal(t, everyNode, c.lines())
}

// n1 has claimed the prefix, and waits for storage, when it is cut off. So it starts an agent that can never serve.
func TestAHostThatWasStartingAnotherCacheJoinsTheOneThatWasDecided(t *testing.T) {
	c := inCentre(t, ownCacheSetUp+`allocate
storage=$(of n1 'standin mount'); kill -STOP $storage
as-user ssh n2 bin/look & first=$!
grants() { for node in n1 n2 n3 n4; do on $node find /run/treecache/job/user/votes 2>/dev/null; done | wc -l; }
await eval '(($(grants) > 2))'
ip link set n1-eth0 down
kill -CONT $storage
wait $first
ip link set n1-eth0 up
for node in n1 n3 n4; do as-user ssh $node bin/look; done
release`, "treecache")
	assert.Equal(t, everyNode, c.lines())
}

// An agent that ends by itself just as its job does has removed its socket, but still has its directory.
func TestAnAgentThatCannotBeToldToStopLeavesNothingAfterItsJob(t *testing.T) {
	c := inCentre(t, `batch --wrap 'cat /treecache/shared/storage/env/data; rm /tmp/treecache-job-*/rejoin.socket && echo removed'`, "treecache")
	assert.Equal(t, "cached\nremoved\n", c.stdout)
}
