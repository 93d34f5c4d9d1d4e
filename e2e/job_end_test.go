package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// lastSaver defines the jobs of these tests. Their first rank saves its work once the others' hosts have had time to leave, and needs
// an uncached file for that. KillWait is longer than a test may take, so a cache that holds its nodes until then fails it.
const lastSaver = `cat >rank <<'END'
$SIG{$_} = sub { $told = 1 } for qw(TERM USR1);
-e "$ARGV[0]/shared/storage" or die "no cache: $!";
open my $mark, ">", "started.$ENV{SLURM_PROCID}";
select undef, undef, undef, 0.05 until $told;
exit if $ENV{SLURM_PROCID};
$SIG{TERM} = "IGNORE";
sleep 3;
open my $saved, ">", "saved";
print $saved open(DATA, "<", "$ARGV[0]/shared/storage/late/data") && <DATA> || "$!\n";
END
mkdir backing/late; echo cached >backing/late/data; sleep 1
begin() {
	as-user sbatch --quiet --nodes=$1 --time=60 --output=out --wrap "$2"
	for rank in $(seq 0 $(($1 - 1))); do await test -e started.$rank; done
}
free() { [ "$(sinfo --noheader --format='%D %T')" = '4 idle' ] && [ -z "$(squeue --noheader --states=running,completing)" ]; }
finish() { await free; await clean; cat saved; cat out >&2; find /run/cluster/cgroups$(sed -n 's/.*:freezer://p' /proc/$(</run/cluster/n1.slurmd.pid)/cgroup)/.. -name treecache; }
`

func TestTheCacheLastsAsLongAsItsRanksAndNoLonger(t *testing.T) {
	const run = "treecache run -- srun perl rank {treecache}"
	onBothSlurms(t, func(t *testing.T, release string) {
		t.Parallel()
		for kind, job := range map[string]struct{ centre, begin string }{
			"one node":        {"", "begin 1 '" + run + "'"},
			"four nodes":      {"", "begin 4 '" + run + "'"},
			"automatic cache": {"treecache", "begin 4 'srun perl rank /treecache'"},
			"run at a site":   {"treecache", "begin 4 '" + run + "'"},
		} {
			for name, ending := range map[string]string{
				"cancel":     "scancel 1",
				"signal":     "scancel --signal=USR1 1",
				"requeue":    "scontrol requeuehold 1",
				"time limit": "scontrol update job=1 EndTime=now+1",
			} {
				t.Run(kind+", "+name, func(t *testing.T) {
					c := inCentre(t, lastSaver+job.begin+"\n"+ending+"\nfinish", job.centre, release, "CENTRE_CONF=KillWait=600")
					assert.Equal(t, "cached\n", c.stdout)
				})
			}
		}
	})
}

func TestACacheOutlivesASIGTERMAfterWhichItsJobGoesOn(t *testing.T) {
	c := inCentre(t, `batch --nodes=2 --wrap 'eval "$(treecache start -q)"; scancel --signal=TERM $SLURM_JOB_ID; sleep 12
treecache run -- srun cat {treecache}/shared/storage/env/data && treecache stop && echo well'`)
	assert.Equal(t, "cached\ncached\nwell\n", c.stdout)
}

func TestAPlainSrunCountsItsTasksBesideTheCacheOfOneNode(t *testing.T) {
	c := inCentre(t, `batch --cpus-per-task=2 --wrap 'eval "$(treecache start -q)"; srun cat $TREECACHE_PREFIX/shared/storage/env/data; treecache stop'`)
	assert.Equal(t, "cached\n", c.stdout)
}
