package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/job"
)

func TestAShimNeedsNoVariableAndLeavesTheUsersPath(t *testing.T) {
	ownCores(t, 4)
	c := inCentre(t, `mkdir -p job-launcher/bin; cp backing/env/show job-launcher/bin/solver
cat >steps <<'END'
#!/bin/sh -e
env -i PATH="$PATH" SLURM_JOB_ID=$SLURM_JOB_ID srun -N1 -w n2 solver
env -i SLURM_JOB_ID=$SLURM_JOB_ID "$(command -v srun)" -N1 -w n3 /shared/job-launcher/bin/solver
env -i PATH="$PATH" mpirun --host n4 -n 1 /shared/job-launcher/bin/solver
END
chmod +x steps
on n1 as-user PATH=/shared/job-launcher/bin:$PATH salloc -Q -N4 treecache run --in-place /shared/storage/env -- `+driver+` ./steps`)
	assert.Equal(t, everyNode[1:], c.lines())
	assert.Equal(t, 1, c.counts(t).Files["env/data"], "every rank was wrapped")
}

func TestAJobThatTheCommandSubmitsRunsAsTheFirstDid(t *testing.T) {
	for name, submit := range map[string]string{
		"by a script":          "treecache run -q --",
		"by a rank":            "treecache run -q -- srun -N1 -w n1",
		"by a rank with shims": "treecache run -q --in-place /shared/storage/env -- srun -N1 -w n1",
	} {
		t.Run(name, func(t *testing.T) {
			c := inCentre(t, `cat >next <<'END'
#!/bin/sh -e
#SBATCH --nodes=4 --exclusive --output=later
unset SLURM_STEP_NUM_TASKS SLURM_STEP_ID
treecache run -q -- printenv name TREECACHE_PREFIX
END
batch --nodes=4 --exclusive <<'END'
#!/bin/sh -e
name=run7 `+submit+` python3 -c 'import os; os.system("printenv name TREECACHE_PREFIX; sbatch -Q next")'
END
cat later`)
			assert.Regexp(t, `^(run7\n/tmp/treecache4242/same/\w+/0/mnt\n){2}$`, c.stdout)
		})
	}
}

func TestAJobThatAScriptSubmitsIsGivenNothingOfTheCache(t *testing.T) {
	c := inCentre(t, `printf '#!/bin/sh\necho $1 $DATA; env | grep -i treecache' >next
as-user DATA={treecache}/data treecache run -q -- sh -c 'sbatch -Q --output=later next {treecache}/input'
await idle; cat later`)
	assert.Equal(t, "/input /data\n", c.stdout)
}

func TestACommandThatNamesSbatchByItsPathIsRefused(t *testing.T) {
	c := inCentre(t, `printf '#!/bin/sh\necho $1 >>later' >next
echo 'for line in /usr/bin/sbatch "srun -N1 /usr/bin/sbatch" "srun -N1 {treecache-exec} /usr/bin/sbatch" "srun -N1 sbatch"; do
	treecache run -q -- $line -Q -o /dev/null next {treecache}/input || echo refused
done' >job
batch -N1 --exclusive --wrap 'sh job'; cat later`)
	assert.Equal(t, "refused\nrefused\nrefused\n/input\n", c.stdout)
	assert.Equal(t, 3, strings.Count(c.stderr, "write plain sbatch"), c.stderr)
}

func TestAJobThatARankSubmitsHasRealPathsInItsVariables(t *testing.T) {
	c := inCentre(t, `printf '#!/bin/sh\necho $DATA $PATH >>later' >next
echo 'echo /data $PATH >plain; export DATA={treecache}/data
treecache run -q -- srun -N1 -w n2 sbatch -Q -o /dev/null next
treecache run -q -- srun --overlap -N1 -w n1 treecache run -- srun --overlap -N1 -w n2 sh -c "sbatch -Q -o /dev/null next"
treecache run -q -- srun -N1 sh -c "\$(realpath \$(command -v sbatch)) -Q -o /dev/null next"
env -u DATA treecache run -q -- srun -N1 sh -c "echo /data \$PATH" {treecache}/data >>later' >job
batch -N2 --wrap 'sh -e job'`)
	assert.Equal(t, strings.Repeat(c.file(t, "plain"), 4), c.file(t, "later"), c.stderr)
}

func TestAJobThatIsSubmittedFromUnderThePrefixStartsInTheRealDirectory(t *testing.T) {
	c := inCentre(t, `printf '#!/bin/sh\necho $(pwd) $PY >>/shared/later' >next
cat >submit <<'END'
cd $TREECACHE_PREFIX/shared/storage/env
PY=$TREECACHE_PREFIX`+job.ScriptsDir+`/venv/python sbatch -Q -o /dev/null /shared/next
END
batch -N1 <<'END'
#!/bin/bash
set -eu; export SHELLOPTS
treecache run -q -- sh submit
treecache run -q --in-place /shared/storage/env -- srun sh submit
treecache run -q -- srun --chdir {treecache}/shared/storage sh /shared/submit
END`, "work-on-storage")
	assert.Equal(t, strings.Repeat("/shared/storage/env /venv/python\n", 3), c.file(t, "later"), c.stderr)
}

func TestSrunsOwnFilesAreInTheRealDirectoryOfAStepThatStartsUnderThePrefix(t *testing.T) {
	c := inCentre(t, `as-user sh -c "mkdir work; echo cached >work/data"; sleep 1
cat >job <<'END'
eval "$(treecache start -q)"; there=$TREECACHE_PREFIX/shared/work
treecache run -- srun --chdir $there --output long.%t cat data
treecache run -- srun -D $there -oshort.%t {treecache-exec} cat data
(cd $there; SLURM_STDOUTMODE=variable.%t treecache run -- srun cat data)
treecache stop
END
batch -N1 --wrap 'sh -e job'; cat work/{long,short,variable}.0`)
	assert.Equal(t, strings.Repeat("cached\n", 3), c.stdout, c.stderr)
}

func TestAScriptsLauncherIsWrappedByEachOfItsNames(t *testing.T) {
	c := inCentre(t, `echo n1 n2 >hosts
on n1 as-user treecache run -q --hosts hosts -- sh -c 'mpirun.openmpi -H n2 -n 1 printenv TREECACHE_NODE'`)
	assert.Equal(t, "1\n", c.stdout)
}

func TestTheStepsThatARankLaunchesSeeATreeInPlace(t *testing.T) {
	ownCores(t, 4)
	c := inCentre(t, `chmod 666 backing/env/data
cat >driver <<'END'
cat /shared/storage/env/data >/dev/null; echo changed >backing/env/data
srun --overlap -N2 -n2 -w n1,n3 /shared/storage/env/show
treecache run -- srun --overlap -N1 -n1 -w n2 srun --overlap -N1 -n1 -w n2 /shared/storage/env/show
srun --overlap -N1 -n1 -w n4 sh -c 'srun --overlap -N1 -n1 -w n4 /shared/storage/env/show'
END
as-user salloc -Q -N4 treecache run -q --in-place /shared/storage/env -- srun --overlap -N1 -n1 -w n1 sh -e driver`)
	assert.Equal(t, everyNode, c.lines(), c.stderr)
	assert.Equal(t, 1, c.counts(t).Files["env/data"], "every worker was wrapped")
}

func TestTheWorkersOfARankThatHasLostItsVariablesSeeATreeInPlace(t *testing.T) {
	c := inCentre(t, `chmod 666 backing/env/data
cat >driver <<'END'
cat /shared/storage/env/data >/dev/null; echo changed >backing/env/data
srun='srun --overlap -N1 -n1' show=/shared/storage/env/show
env -i PATH="$PATH" SLURM_JOB_ID=$SLURM_JOB_ID $srun -w n1 $show
env -i PATH="$PATH" $srun --jobid=$SLURM_JOB_ID -w n2 $show
env -u SLURM_JOB_ID $srun --jobid=$SLURM_JOB_ID -w n3 $show
$srun --export=PATH -w n2 sh -c "$srun -w n4 $show"
END
as-user salloc -Q -N4 treecache run -q --in-place /shared/storage/env -- srun --overlap -N1 -n1 -w n1 sh -e driver`)
	assert.Equal(t, everyNode, c.lines(), c.stderr)
}

// centreSpawner builds /shared/spawn, whose one worker says where it is and how it sees the environment.
const centreSpawner = `
mpicc -o spawn -xc - <<'END'
#include <mpi.h>
#include <stdlib.h>
int main(int count, char **words) {
	MPI_Comm other;
	MPI_Init(&count, &words);
	MPI_Comm_get_parent(&other);
	if (other == MPI_COMM_NULL) MPI_Comm_spawn("/shared/spawn", MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &other, MPI_ERRCODES_IGNORE);
	else system("hostname; findmnt -no FSTYPE -T /shared/storage/env; printenv OMPI_MCA_orte_fork_agent");
	MPI_Barrier(other);
	return MPI_Finalize();
}
END
`

func TestTheWorkersThatOpenMPISpawnsSeeATreeInPlace(t *testing.T) {
	c := inCentre(t, centreSpawner+`echo n1 n2 >hosts
line='--in-place /shared/storage/env -- mpirun -H n1,n2 --mca btl self,tcp --mca btl_tcp_if_include eth0 -n 1 /shared/spawn'
as-user salloc -Q -N2 -w n1,n2 treecache run -q $line
on n1 as-user treecache run -q --hosts hosts $line
on n1 as-user treecache run -q --hosts hosts ${line% *} {treecache-exec} /shared/spawn`)
	assert.Equal(t, strings.Repeat("n2\nfuse.treecache\n", 3), c.stdout, c.stderr)
}

func TestASpawnBeyondTheOneMachineWithATreeInPlaceFailsTheJob(t *testing.T) {
	c := inCentre(t, centreSpawner+`
run='on n1 as-user treecache run -q --in-place /shared/storage/env -- mpirun -H n1,n2 --mca btl self,tcp --mca btl_tcp_if_include eth0 -n 1'
$run /shared/storage/env/show
$run /shared/spawn >&2 || echo failed`)
	assert.Equal(t, "n1 cached\nfailed\n", c.stdout, c.stderr)
	assert.Contains(t, c.stderr, "no node is running")
}

func TestWithATreeInPlaceMpirunIsRefusedAMachineBeyondTheNamedHosts(t *testing.T) {
	c := inCentre(t, `echo n1 n2 >/shared/hosts
on n1 as-user treecache run -q --hosts /shared/hosts --in-place /shared/storage/env -- mpirun -H n1,n3 -n 1 echo ran || echo refused`)
	assert.Equal(t, "refused\n", c.stdout, c.stderr)
	assert.Contains(t, c.stderr, "which --hosts does not list")
}

func TestARankWithTheShimsAndOnlyInputRunsProgramsAfterItsMountProcessHasDied(t *testing.T) {
	c := inCentre(t, pausing+`batch -N2 --wrap 'DATA={treecache}/data treecache run -q -- srun -N1 -w n2 sh -c "pause; env echo saved"' &
paused; ruin $(pgrep --ns $(cat /run/cluster/n2.pid) --nslist net -f '^treecache front-process')
resume; wait $!`)
	assert.Equal(t, "saved\n", c.stdout, c.stderr)
}

func TestSrunsDirectoryIsTheOnlyWordThatIsRewritten(t *testing.T) {
	c := inCentre(t, `in={treecache}/shared/storage/env
as-user salloc -Q -N2 treecache run -q -- srun -N1 -D$in --export=ALL,DATA=$in sh -c 'cat data $DATA/data'`)
	assert.Equal(t, "cached\ncached\n", c.stdout)
}
