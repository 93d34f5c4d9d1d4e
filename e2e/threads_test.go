package e2e

import (
	"fmt"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestANodesProcessesAreNotHeldToTheRanksSoftLimitOnThreads(t *testing.T) {
	needRoot(t) // whose threads are not counted against it
	t.Parallel()
	const script = `ulimit -Su; for pid in $(pgrep -P $PPID -f '(cache|front)-process /'); do prlimit --pid $pid --nproc --noheadings -o SOFT; done`
	out := startProgram(t, "prlimit", "--nproc=300:400", treecachePath, "local", "--nodes", "1", "--", "bash", "-c", script).wait(t).ok(t)
	assert.Regexp(t, `^300\s+400\s+400\s+$`, out)
}

// underThreadLimit runs script with `cached` to start a job, whose soft and hard `ulimit -u` are both 600.
// The limit is on all of a user's threads, so each caller names a user that nothing else runs as.
func underThreadLimit(t *testing.T, user int, script string, args ...string) result {
	t.Helper()
	needRoot(t)
	const setUp = `mount -t tmpfs none /mnt; mknod -m 666 /mnt/fuse c 10 229; mount --bind /mnt/fuse /dev/fuse; mkdir /mnt/in; cd /mnt
		for i in $(seq 0 99); do echo x >in/$i; done
		uid=$1; shift; echo "counted:x:$uid:$uid::/mnt:/bin/sh" | cat /etc/passwd - >passwd; mount --bind passwd /etc/passwd
		ulimit -u 600
		cached() { setpriv --reuid $uid --regid $uid --clear-groups env TMPDIR=/mnt $0 local --nodes 1 -q --no-remember --cache-size 64M "$@"; }
		`
	words := []string{"--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-ec", setUp + script, treecachePath, strconv.Itoa(user<<23 + os.Getpid())}
	return startProgram(t, "unshare", append(words, args...)...).wait(t)
}

// The rank takes every thread that it may, and then has its node start a new cache process.
func TestRanksThatUseUpTheirThreadsLeaveTheNodeItsOwn(t *testing.T) {
	t.Parallel()
	const rank = `import os, signal, sys, threading
threading.stack_size(1 << 18)
def fill():
    try:
        while True: threading.Thread(target=threading.Event().wait, daemon=True).start()
    except RuntimeError: pass
cache = int(os.popen("pgrep -f '[c]ache-process /'").read())
fill()
os.kill(cache, signal.SIGKILL)
while os.path.exists("/proc/%d" % cache): fill()
fill()
print(sum(len(open("%s/%d" % (sys.argv[1], i)).read()) for i in range(100)))`
	r := underThreadLimit(t, 1, `for way in --path --in-place; do cached $way in -- "$1" -c "$2" {treecache}/mnt/in; done`, systemPython, rank)
	assert.Equal(t, "200\n200\n", r.ok(t))
	assert.NotContains(t, r.stderr, "fatal error")
}

// Slurm gives a job the soft limit of the process that submits it.
func TestARanksLimitOnThreadsFallsNoFurtherInAJobThatInheritsIt(t *testing.T) {
	t.Parallel()
	r := underThreadLimit(t, 2, `for job in 1 2; do soft=$(cached -- bash -c 'ulimit -Su'); ulimit -Su $soft; echo $soft; done`)
	var first, second int
	_, err := fmt.Sscan(r.ok(t), &first, &second)
	require.NoError(t, err)
	assert.Less(t, first, 600)
	assert.Equal(t, first, second)
}

func TestAControlGroupWithTooFewThreadsIsRefusedByName(t *testing.T) {
	t.Parallel()
	r := underThreadLimit(t, 3, `mount -t tmpfs none /sys/fs/cgroup; mkdir /sys/fs/cgroup/pids
		for most in 45 1000; do echo $most | tee /sys/fs/cgroup/pids.max >/sys/fs/cgroup/pids/pids.max; cached -- echo ran 2>&1 || :; done`)
	assert.Regexp(t, `^.*threads on this machine, but .*pids.max is \d\d\nran\n$`, r.ok(t))
}

func TestUnderATightControlGroupANodeHasItsThreadsBeforeRanksStart(t *testing.T) {
	t.Parallel()
	r := underThreadLimit(t, 4, `mount -t tmpfs none /sys/fs/cgroup; mkdir /sys/fs/cgroup/pids; cd /sys/fs/cgroup
		echo 1000 | tee pids.max >pids/pids.max; echo max 0 | tee pids.events >pids/pids.events; chmod 666 pids.events pids/pids.events
		cached --storage-calls 50 -- bash -c 'ps -o nlwp= $(pgrep -f "[c]ache-process /"); pgrep -cf "[w]arm-files"; echo max 1 | tee pids.events >pids/pids.events'`)
	var threads, warmers int
	_, err := fmt.Sscan(r.ok(t), &threads, &warmers)
	require.NoError(t, err)
	assert.Greater(t, threads, 50)
	assert.Equal(t, 1, warmers)
	assert.Contains(t, r.stderr, "was refused at the control group's pids.max of 1000")
}
