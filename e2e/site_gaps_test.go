package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// watching counts how often the paths in its arguments look missing, until it is told to stop.
const watching = `cat >watch <<'END'
open my $mark, ">", "/shared/watching";
until (-e "/shared/over") { $missed += grep { !-e } @ARGV; select undef, undef, undef, 0.0002 }
print "missed ", $missed + 0, "\n";
END
data=/shared/storage/env/data
gate='touch begun; until [ -e go ]; do sleep 0.05; done'
stop_view() { view=$(</run/cluster/n1.view.pid); kill $view; await test ! -e /proc/$view/fd/0; }
`

func TestACommandThatCameBySSHMissesNoFileAsAJobEnds(t *testing.T) {
	for name, command := range map[string]string{
		"the automatic cache": `sh -c "cat /treecache$data >&2; $gate"`,
		"a tree in place":     `sh -c "eval \"\$(treecache start -q --in-place /shared/storage/env)\"; $gate"`,
	} {
		t.Run(name, func(t *testing.T) {
			c := inCentre(t, watching+`printf '%q ' `+command+` >line; batch -w n1 --wrap 'bash line' & job=$!
await test -e begun
as-user ssh n1 perl watch /treecache$data $data & await test -e watching
touch go; wait $job; await clean; touch over; wait $! || echo killed`, "treecache")
			assert.Regexp(t, "^(missed 0|killed)\n$", c.stdout)
		})
	}
}

func TestACommandThatIsInsideAJobsCacheEndsWithTheJob(t *testing.T) {
	c := inCentre(t, watching+`batch -w n1 --wrap "$gate" & job=$!
await test -e begun
as-user ssh n1 "cd /treecache/shared/storage/env && exec perl /shared/watch data" & await test -e watching
touch go; wait $job; await clean; touch over; wait $! || echo killed`, "treecache")
	assert.Equal(t, "killed\n", c.stdout)
}

func TestStorageComesBackAfterAJobThoughTheViewsServiceWasStopped(t *testing.T) {
	for name, fault := range map[string]string{"alone": "", "with the site helper": "signal KILL n1 'site holder'"} {
		t.Run(name, func(t *testing.T) {
			c := inCentre(t, helperSetUp+watching+`batch -w n1 --wrap "$gate" &
await test -e begun; stop_view; `+fault+`
touch go; wait $!; await clean
on n1 as-user cat /treecache$data`, "treecache")
			assert.Equal(t, "cached\n", c.stdout)
		})
	}
}

func TestDfStartsNoCacheThoughAProcessSitsInTheView(t *testing.T) {
	c := inCentre(t, `on n1 env AS=postdoc as-user sh -c 'cd /treecache/shared; echo $$; exec sleep infinity' >sitter &
await test -s sitter; install -d -o scientist backing/job
batch -w n1 --wrap 'df >/dev/null 2>&1; stat -f /treecache/shared >/dev/null; grep -c " /treecache fuse" /proc/mounts'
kill $(<sitter)`, "treecache")
	assert.Equal(t, "1\n", c.stdout, "the trap, with no cache on it")
}

func TestAJobThatIsBeingSuspendedMissesNoFile(t *testing.T) {
	c := inCentre(t, watching+`as-user sbatch -Q --exclusive -w n1 -o out --wrap "srun setsid --wait perl watch /treecache/shared/backing/env/data"
await test -e watching
AS=postdoc as-user srun -Q --partition=urgent --exclusive --mem=1 -w n1 grep -c ' /treecache fuse' /proc/mounts
touch over; await idle; cat out`, "treecache", "shared-nodes",
		"CENTRE_CONF=PreemptType=preempt/partition_prio\nPreemptMode=SUSPEND,GANG\nPartitionName=urgent Nodes=ALL PriorityTier=2 PreemptMode=OFF")
	assert.Equal(t, "1\nmissed 0\n", c.stdout)
}

func TestAJobRunsThoughTheOneThatItSuspendsIsWaitingForStorage(t *testing.T) {
	c := inCentre(t, `mkdir fs; bindfs -f backing fs & storage=$!
await test -e fs/env/data
cat >reader <<'END'
use threads;
threads->create(sub { sleep 600 }) if $ARGV[0];
open my $mark, ">", "/shared/begun$ARGV[0]";
select undef, undef, undef, 0.05 until -e "/shared/go";
open my $file, "<", "/shared/fs/env/data";
END
as-user sbatch -Q --exclusive -w n1 -o low --wrap 'perl reader 0 & perl reader 1; wait'
await test -e begun0 -a -e begun1
kill -STOP $storage; await grep -q '^State:.T' /proc/$storage/status; touch go
for reader in $(pgrep -x perl); do await grep -qE 'request_wait_answer|fuse' /proc/$reader/wchan; done
AS=postdoc as-user srun -Q --partition=urgent --exclusive --mem=1 -w n1 grep -c ' /treecache fuse' /proc/mounts || echo failed
kill -CONT $storage; scancel 1; await idle; await clean`, "treecache", "shared-nodes", "linuxproc",
		"CENTRE_CONF=PreemptType=preempt/partition_prio\nPreemptMode=SUSPEND,GANG\nPartitionName=urgent Nodes=ALL PriorityTier=2 PreemptMode=OFF")
	assert.Equal(t, "1\n", c.stdout)
}

// The neighbour is a mock of a step, whose processes end one by one, for longer than the prolog waits for any one.
func TestAJobWaitsWhileItsNeighbourIsStoppingAndIsCancelledIfThatNeverDoes(t *testing.T) {
	for name, one := range map[string]struct{ lives, want string }{"slowly": {"$(seq 15)", "1\n"}, "never": {"600", ""}} {
		t.Run(name, func(t *testing.T) {
			c := inCentre(t, `cp /bin/bash slurmstepd
echo 'echo $$ >step; for life in `+one.lives+`; do as-user sleep $life & done; wait' >tasks
on n1 bash -c 'exec -a "slurmstepd: [99.0]" ./slurmstepd tasks' &
await pgrep -u scientist -x sleep >/dev/null
as-user sbatch -Q -w n1 -o out --wrap 'grep -c " /treecache fuse" /proc/mounts'; await idle
pkill -P $(<step) || true; await clean; grep -sx '[0-9]' out || true`, "treecache")
			assert.Equal(t, one.want, c.stdout)
		})
	}
}
