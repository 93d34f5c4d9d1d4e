package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// helperSetUp defines what the tests of a centre's site helper share. Each fault has a job on one node, so four run at once.
const helperSetUp = `
data=/treecache/shared/storage/env/data
await() {
	local limit=$((SECONDS + 45))
	until "$@"; do
		((SECONDS < limit)) || { echo "never true: $*"; squeue; leftovers; tail n?.out; exit 1; } >&2
		sleep 0.1
	done
}
# pids NODE PATTERN lists that node's processes.
pids() { pgrep --ns "$(</run/cluster/$1.pid)" --nslist uts --full "$2"; }
users='site (listener|starter)|treecache.* agent|(front|cache)-process' # those of the cache that run as the user
runs() { pids "$@" >/dev/null; }
lacks() { ! runs "$@"; }
signal() { kill "-$1" $(pids "$2" "$3"); }
# hang stops a process as a debugger does, which no signal undoes.
hang() {
	strace --follow-forks --attach="$(pids "$@")" --output=/dev/null --inject=all:delay_enter=100s 2>$1.traced &
	await grep -qs attached $1.traced
}
state() { squeue --noheader --states=all --name="$1" --format=%T; }
is() { [ "$(state "$1")" = "$2" ]; }
listens() { on "$1" ss --tcp --listening --processes | grep -q treecache; }
cat >job <<'JOB'
#!/bin/bash
data=/treecache/shared/storage/env/data
trap '' TERM # so that it would show a call that returned too soon
eval "$1"
touch $SLURM_JOB_NAME.ready
until [ -e $SLURM_JOB_NAME.go ]; do sleep 0.05; done
eval "$2"
JOB
# begin NODE BEFORE AFTER starts a job there, and returns between those commands. resume lets it go on.
begin() { as-user sbatch --quiet --job-name="$1" --nodelist="$1" --output="$1.out" --open-mode=append job "$2" "$3"; await test -e "$1.ready"; await listens "$1"; }
resume() { touch "$1.go"; }
# call reads through the prefix, and then asks Slurm whether the job is still running.
call='cat $data; echo "returned while $(squeue --noheader --states=all --jobs=$SLURM_JOB_ID --format=%T)"'
# each runs the functions n1 to n4 at once, and waits for their jobs.
each() {
	local node all=()
	for node in n1 n2 n3 n4; do $node $node & all+=($!); done
	for node in "${all[@]}"; do wait $node; done
	await idle
	for node in n1 n2 n3 n4; do state $node; done
	sinfo --noheader --format='%D %T'
}
`

const waitedReason = "treecache: the job is cancelled, since a call on /treecache waited 20s on "

// ended matches the state of a job that the cache has ended. It is FAILED if Slurm hears first that its script was killed.
const ended = "(CANCELLED|FAILED)"

// assertCancelled checks the jobs of each, given what their outputs must hold.
func assertCancelled(t *testing.T, c centre, reasons map[string]string) {
	t.Helper()
	assert.Regexp(t, "^("+ended+"\n){4}4 idle\n$", c.stdout)
	for node, reason := range reasons {
		assert.Contains(t, c.file(t, node+".out"), reason)
		assert.NotRegexp(t, "No such file|returned", c.file(t, node+".out"))
	}
}

func TestHelperCancelsTheJobIfNoCacheComes(t *testing.T) {
	onBothSlurms(t, func(t *testing.T, release string) {
		c := inCentre(t, helperSetUp+`
fault() { begin $1 true "$call"; signal $2 $1 "site $3"; resume $1; }
n1() { fault $1 KILL holder; }
n2() { fault $1 STOP holder; }
n3() { fault $1 STOP listener; }
n4() { fault $1 STOP listener; await runs $1 '^cat '; signal KILL $1 'site holder'; signal CONT $1 'site listener'; }
each; await clean`, "treecache", release)
		assertCancelled(t, c, map[string]string{"n1": waitedReason, "n2": waitedReason, "n3": waitedReason, "n4": waitedReason})
	})
}

func TestHelperCancelsTheJobIfItsMountProcessIsLost(t *testing.T) {
	c := inCentre(t, helperSetUp+`
use() { begin $1 'ls /treecache/shared/bin' "$call"; }
n1() { use $1; ruin $(pids $1 front-process); resume $1; }
n2() { use $1; hang $1 'treecache.* agent'; signal KILL $1 front-process; resume $1; await runs $1 '^cat '; await lacks $1 '^cat '; kill -KILL $!; }
n3() { use $1; signal KILL $1 'site holder'; ruin $(pids $1 front-process); resume $1; }
n4() { use $1; signal KILL $1 "$users"; resume $1; }
each; await clean`, "treecache")
	assertCancelled(t, c, map[string]string{"n1": waitedReason, "n2": waitedReason, "n3": waitedReason, "n4": waitedReason})
}

func TestHelperKeepsItsRuleWhenEveryTreecacheProcessOfANodeIsKilled(t *testing.T) {
	c := inCentre(t, helperSetUp+`
# all does what "pkill -KILL --full treecache" would, but spares the view, which systemd would restart.
all() {
	local victims=$(pids $1 '^[^ ]*treecache ' | grep -vxf /run/cluster/$1.view.pid)
	kill -STOP $victims || true
	kill -KILL $victims || true
}
n1() { begin $1 true "$call"; all $1; resume $1; }
n2() { begin $1 'ls /treecache/shared/bin' "$call"; all $1; resume $1; }
n3() { begin $1 'ls /treecache/shared/bin' "$call"; all $1; await replaced $1; all $1; resume $1; }
replaced() { runs $1 'treecache site standby' && runs $1 '^/bin/sh .* site standby'; }
n4() { begin $1 true 'echo done'; all $1; sleep 25; resume $1; }
each; await clean; cat n4.out`, "treecache")
	assert.Regexp(t, "^("+ended+"\n){3}COMPLETED\n4 idle\ndone\n$", c.stdout)
	for _, node := range []string{"n1", "n2", "n3"} {
		assert.Contains(t, c.file(t, node+".out"), waitedReason)
		assert.NotRegexp(t, "No such file|returned", c.file(t, node+".out"))
	}
}

func TestHelperKillsTheCallerIfSlurmDoesNotCancel(t *testing.T) {
	c := inCentre(t, helperSetUp+`
printf '#!/bin/sh\nexit 1\n' >fails
printf '#!/bin/sh\nexec sleep 100\n' >hangs
chmod +x fails hangs
fault() { begin $1 true "$call"; on $1 mount --bind $2 /usr/bin/$3; signal $4 $1 "site $5"; resume $1; }
n1() { fault $1 fails scancel STOP listener; }
n2() { fault $1 hangs scancel STOP listener; }
n3() { fault $1 fails squeue STOP listener; }
n4() { fault $1 hangs squeue KILL holder; }
each; await clean`, "treecache")
	assert.Equal(t, strings.Repeat("FAILED\n", 4)+"4 idle\n", c.stdout)
	for _, node := range []string{"n1", "n2", "n3", "n4"} {
		assert.Regexp(t, waitedReason+".*the scheduler did not cancel the job", c.file(t, node+".out"))
		assert.NotRegexp(t, "cat:|returned", c.file(t, node+".out"))
	}
}

func TestHelperEndsNothingWhereNoCallOfTheJobsWaits(t *testing.T) {
	c := inCentre(t, helperSetUp+`
outlast() { sleep 25; resume $1; }
n1() { begin $1 true 'echo done'; signal KILL $1 'site holder'; outlast $1; }
# Read-ahead leaves the dead front a request for which none of the job waits.
n2() {
	begin $1 'cat $data >/dev/null; exec 3</treecache/shared/bin/standin' \
		'python3 -c "import os; os.posix_fadvise(3, 1 << 22, 4096, os.POSIX_FADV_WILLNEED)"; sleep 25; echo done'
	ruin $(pids $1 front-process)
	resume $1
}
# A call waits all the while that the job is suspended.
n3() {
	begin $1 true 'cat $data'
	signal STOP $1 'site listener'
	resume $1
	await runs $1 '^cat '
	id=$(squeue --noheader --name=$1 --format=%i)
	scontrol suspend $id
	sleep 25
	scontrol resume $id
	signal CONT $1 'site listener'
}
n4() { begin $1 true 'cat $data'; signal KILL $1 'site listener'; resume $1; }
each; cat n?.out`, "treecache")
	assert.Equal(t, strings.Repeat("COMPLETED\n", 4)+"4 idle\ndone\ndone\ncached\ncached\n", c.stdout)
}

func TestHelperLeavesNothingAndKeepsOthersOut(t *testing.T) {
	t.Parallel()
	for _, quirk := range []string{"plain", "job-container"} {
		t.Run(quirk, func(t *testing.T) {
			c := inCentre(t, helperSetUp+`
try() { echo "$1: $("${@:2}" 2>&1 | sed 's/.*: //')"; }
n1() {
	begin $1 'cat $data; grep -o "\"Key\":[^H]*" /run/treecache/job/job.json >>keys' true
	rm $1.ready
	id=$(squeue --noheader --name=$1 --format=%i)
	scontrol requeue $id
	resume $1
	await is $1 PENDING
	sleep 2 # Slurm refuses a credential from the second in which it revoked the last
	scontrol update job $id StartTime=now
}
n2() { begin $1 'cd /treecache/shared/storage/env; exec 3<data; cd' true; scancel --name=$1; resume $1; }
n3() {
	begin $1 'cat $data' true
	for file in $data /run/treecache/job/{job.json,door,user/listener.log}; do try other on $1 env AS=postdoc as-user cat $file; done >others
	ps -o user= -p "$(pids $1 'site listener')" >>others
	resume $1
}
n4() {
	begin $1 'treecache start --quiet --in-place /shared/storage/env >/dev/null; grep -c " /shared/storage/env " /proc/mounts' true
	signal KILL $1 'site holder'
	resume $1
}
each; await clean
sort -u keys | wc -l
cat others n4.out
as-user salloc --quiet --nodes=4 srun --ntasks=4 cat $data | uniq -c | xargs
as-user srun --ntasks=1 sh -c 'df; ls -l /; grep -c " /treecache fuse" /proc/mounts >fuses' >/dev/null
try "mounts after df" cat fuses
await idle
for node in n1 n2 n3 n4; do on $node rmdir /run/treecache/users/4242; done # which takes a bare mount point
for node in n1 n2 n3 n4; do on $node find /run/treecache -mindepth 2; try storage on $node as-user cat $data; done | uniq`, "treecache", quirk)
			assert.Equal(t, "COMPLETED\nCANCELLED\nCOMPLETED\nCOMPLETED\n4 idle\n2\n"+strings.Repeat("other: Permission denied\n", 4)+
				"scientist\n1\n4 cached\nmounts after df: 1\nstorage: cached\n", c.stdout)
		})
	}
}

func TestHelperThatDiedLeavesNoAgentThoughSlurmRemovesTheJobsTmp(t *testing.T) {
	inCentre(t, helperSetUp+`begin n1 'cat $data' true
signal KILL n1 'site holder'
resume n1
await idle; await clean`, "treecache", "job-container")
}

func TestHelperCanBeKilledWhileItsMountWaitsForALookup(t *testing.T) {
	c := inCentre(t, helperSetUp+`
stuck() { ps -Lo state= -p "$1" | grep -q D; }
ended() { ! ps -Lo state= -p "$1" | grep -qv Z; }
stopped() { ! ps -Lo state= -p "$1" | grep -qiv t; }
begin n1 true "$call"
holder=$(pids n1 'site holder')
# Should the test fail, this frees whatever waits for the trap.
mount --mkdir -t fusectl none /run/fusectl
connection=/run/fusectl/$(on n1 awk '$5 == "/treecache" && / fuse/ { print substr($3, 3) }' /proc/self/mountinfo)
exec 9>$connection/abort
trap 'echo 1 >&9' EXIT

strace --follow-forks --attach=$holder --output=calls --trace=move_mount --inject=move_mount:delay_enter=100s 2>traced &
tracer=$!
await grep -qs attached traced
resume n1
await grep -q move_mount calls
mounter=$(pids n1 'site mount')
kill -STOP $holder
await grep -q 'stopped by SIGSTOP' calls
await stopped $holder
on n1 as-user touch /treecache/locks-the-directory & # on some kernels, only the lookup before a creation does
await runs n1 "^touch "
caller=$(pids n1 "^touch ")
await grep -qE "request_wait|fuse" /proc/$caller/wchan
kill -KILL $tracer
await stuck $mounter
ls -l /proc/$mounter/fd | grep -c /dev/fuse || true
kill -KILL $mounter $holder $(pids n1 "$users")
for pid in $mounter $holder $caller; do await ended $pid; done
await idle
on n1 as-user treecache site tidy || true # nobody was left to sweep /tmp, as the next job would
await clean
sinfo --noheader --format='%D %T'`, "treecache")
	assert.Equal(t, "0\n4 idle\n", c.stdout, "the mounting process's FUSE descriptors, and the nodes")
}

func TestHelperServesAnotherSchedulersHookWithinItsCgroup(t *testing.T) {
	c := inCentre(t, helperSetUp+`
# A plain directory stands for the cgroup, since the test centre has none of its own.
mkdir cgroup
printf '#!/bin/sh\necho "$@" >>/shared/cancelled\n' >cancel
chmod +x cancel
install -m 666 /dev/null cancelled
for node in n1 n2; do
	on $node /usr/bin/treecache site prolog --job 7.pbs --uid 4242 --gid 4242 --hosts n1,n2 --host $node --cancel /shared/cancel --cgroup /shared/cgroup
	await listens $node
	[ "$(<cgroup/cgroup.procs)" = "$(pids $node 'site listener')" ]
	rm cgroup/cgroup.procs
done
as-user ssh n2 cat $data
ruin $(pids n2 front-process)
as-user ssh n2 ls /treecache/shared/bin || cat cancelled
# A scheduler kills all in the cgroup before its epilog.
for node in n1 n2; do
	signal KILL $node "$users"
	on $node treecache site epilog --job 7.pbs
done
await clean`, "treecache")
	assert.Equal(t, "cached\n7.pbs "+waitedReason+"n2: its cache has died or is frozen\n", c.stdout)
}

const withTaskProlog = "CENTRE_CONF=TaskProlog=/usr/libexec/treecache/taskprolog"

// tryStep shows whether a step fails, with its output and the start of treecache's messages.
const tryStep = `try() {
	local failed=0
	"${@:2}" >/shared/said 2>/shared/warned || failed=1
	echo "$1: $failed $({ cat /shared/said; grep ^treecache /shared/warned; } | cut -d, -f1 | sort -u)"
}`

func TestHelperTasksThatSlurmWouldStartInTmpFail(t *testing.T) {
	onBothSlurms(t, func(t *testing.T, release string) {
		c := inCentre(t, `
batch --nodes=2 --ntasks=2 <<'JOB'
#!/bin/bash
dir=/treecache/shared/storage/env
`+tryStep+`
treecache start --quiet --in-place /shared/storage/env >/dev/null
try cover env --chdir=storage/env srun pwd
try option srun --chdir=$dir pwd
try "really /tmp" srun --chdir=/tmp pwd
cd $dir
try "another host" srun --nodes=1 --ntasks=1 --nodelist=n2 pwd
try "to /tmp on another host" srun --nodes=1 --ntasks=1 --nodelist=n2 --chdir=/tmp pwd
try "own prolog" srun --prolog=/bin/true pwd
try remedy srun --chdir=/ env --chdir=$dir cat data
JOB
as-user sbatch --quiet --wait --chdir=/treecache/shared --output=/shared/out --wrap pwd || cut -d, -f1 out | grep ^treecache
await idle`, "treecache", release, withTaskProlog)
		assert.Equal(t, `cover: 1 treecache: a task cannot start in "/shared/storage/env"
option: 1 treecache: a task cannot start in "/treecache/shared/storage/env"
really /tmp: 0 /tmp
another host: 1 treecache: a task cannot start in "/treecache/shared/storage/env"
to /tmp on another host: 0 /tmp
own prolog: 1 treecache: a task cannot start in "/treecache/shared/storage/env"
remedy: 0 cached
treecache: a task cannot start in "/treecache/shared"
`, c.stdout)
	})
}

func TestHelperStepsFromALoginNodeStartWhereTheyWereMeantToOrFail(t *testing.T) {
	onBothSlurms(t, func(t *testing.T, release string) {
		c := inCentre(t, tryStep+`
dir=/treecache/shared/storage/env
ln -s $dir link
try salloc as-user salloc -Q --exclusive srun --chdir=$dir pwd
try alone as-user srun --exclusive -N2 -D link pwd
try variable as-user env SLURM_REMOTE_CWD=$dir srun --exclusive pwd
cd $dir
try part as-user salloc -Q --exclusive -N2 srun -N1 pwd
try "shared node" as-user srun pwd
try "really /tmp" as-user env PWD=$dir salloc -Q --exclusive srun --chdir=/tmp pwd
try run as-user salloc -Q --exclusive treecache run -q -- srun cat data
cd /shared
try cover as-user salloc -Q --exclusive bash -c 'ssh $SLURM_NODELIST "SLURM_JOB_ID=$SLURM_JOB_ID treecache start -q --in-place /shared/storage/env >/dev/null 2>&1"
	cd storage/env; srun pwd'
mkdir backing/env/sub backing/env2; ln -s storage/env/sub covered
try "cover by option" as-user salloc -Q --exclusive bash -c 'there() { ssh $SLURM_NODELIST "SLURM_JOB_ID=$SLURM_JOB_ID treecache $* >/dev/null 2>&1"; }
	there start -q --in-place /shared/storage/env
	for dir in storage/env covered storage/env2 storage; do srun --chdir=/shared/$dir pwd; done
	there stop; srun --chdir=/shared/covered pwd'
await idle; await clean`, "treecache", "shared-nodes", "work-on-storage", release, withTaskProlog)
		const refused = `: 1 treecache: a task cannot start in "/treecache/shared/storage/env"`
		assert.Equal(t, "salloc"+refused+`
alone: 1 treecache: a task cannot start in "/shared/link"
variable`+refused+"\npart"+refused+`
shared node: 0 /treecache/shared/storage/env
really /tmp: 0 /tmp
run: 0 cached
cover: 1 treecache: a task cannot start in "/shared/storage/env"
cover by option: 0 /shared/storage
/shared/storage/env/sub
/shared/storage/env2
treecache: a task cannot start in "/shared/covered"
treecache: a task cannot start in "/shared/storage/env"
`, c.stdout)
	})
}

func TestHelperLeavesAloneAJobThatAnotherCanSuspend(t *testing.T) {
	c := inCentre(t, `as-user sbatch -Q --exclusive -w n1 -o /dev/null --wrap 'touch begun; sleep 100'
await test -e begun
AS=postdoc as-user srun -Q --partition=urgent --mem=1 -w n1 cat /treecache/shared/backing/env/data || true
scancel 1; await idle`, "treecache", "shared-nodes",
		"CENTRE_CONF=PreemptType=preempt/partition_prio\nPreemptMode=SUSPEND,GANG\nPartitionName=urgent Nodes=ALL PriorityTier=2 PreemptMode=OFF")
	assert.Equal(t, "cached\n", c.stdout)
}

func TestAStepIsRefusedItsCachedDirectoryThoughANodeCannotBeTold(t *testing.T) {
	c := inCentre(t, `on n1 mount --bind /bin/false /usr/bin/sbcast
batch -w n1 --wrap 'cd /treecache/shared/storage/env; /usr/bin/srun true || echo refused'`, "treecache", shortCredentials)
	assert.Equal(t, "refused\n", c.stdout)
}

func TestAScriptIsRefusedItsCachedDirectoryThoughSlurmIsSlowToAnswer(t *testing.T) {
	c := inCentre(t, `cp /usr/bin/scontrol real; printf '#!/bin/sh\nmkdir /tmp/asked && exit 1; exec /shared/real "$@"' >slow; chmod +x slow
on n1 mount --bind /shared/slow /usr/bin/scontrol
as-user sbatch --quiet -w n1 --chdir=/treecache/shared --output=/shared/out --wrap 'echo ran'; await idle; cat out`, "treecache", "CENTRE_SLURM=", shortCredentials)
	assert.Regexp(t, "^treecache: a task cannot start in", c.stdout)
	assert.NotContains(t, c.stdout, "ran\n")
}
