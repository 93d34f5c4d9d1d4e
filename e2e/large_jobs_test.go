package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const largeJobs = "docs/large-jobs.md"

// submitting defines `submit NAME OPTIONS...`, which runs NAME.sh on four nodes from cold clients. It
// prints the job's result, and saves its messages as NAME.log and what it costs storage as count-NAME.
// The messages show each change of root node, which may explain a count.
const submitting = `
user() { as-user TREECACHE_LOG=info TREECACHE_CACHE_SIZE=1GiB OMP_NUM_THREADS=1 OMPI_MCA_hwloc_base_binding_policy=none bash -ec '. /shared/login; "$@"' - "$@"; }
submit() {
	[ -z "${warm-}" ] || sleep 3.1
	warm=yes
	standin counts --server 10.1.0.254:7001 --reset >/dev/null
	user sbatch --quiet --nodes=4 --mem=4096 --output=/shared/$1.log "${@:2}" /shared/$1.sh
	await idle
	standin counts --server 10.1.0.254:7001 --paths >count-$1
	cat $1.log >&2
	[ "$(squeue --noheader --states=all --format=%T | sort -u)" = COMPLETED ]
	cat /scratch/me/*/result; rm -r /scratch/me/*
}
# follow LOG LINE prints LINE with the changes that LOG advises.
follow() {
	local log=$1 line=$2 old new
	said() { sed -n "s/^  $1: //p" $log; }
	line=${line/treecache run/"treecache run $(said 'add the flags')"}
	line=${line/\/bin\/cat/"$(said 'put before the program') /bin/cat"}
	for old in srun mpirun; do line=${line/$old/"$(said 'put before the launcher') $old $(said 'give the launcher')"}; done
	while read -r old new; do line=${line/ $old / $new }; done < <(sed -n 's/^  in place of \(.*\): /\1 /p' $log)
	echo "$line"
}
`

// inLargeJobsCentre is inCentre with the layout of testdata/large/centre.sh. Env is the conda environment "torch", or "".
func inLargeJobsCentre(t *testing.T, env, script string, quirks ...string) centre {
	t.Helper()
	needRoot(t)
	files, err := os.ReadDir("testdata/large")
	require.NoError(t, err)
	var setUp strings.Builder
	for _, f := range files {
		fmt.Fprintf(&setUp, "install -D /dev/stdin large/%s <<'FILE'\n%sFILE\n", f.Name(), readText(t, "testdata/large", f.Name()))
	}
	mounts := "CENTRE_SITE=mount = /home\nmount = /projects\nmount = /sw"
	if env != "" {
		mounts += "\nmount = " + filepath.Dir(env)
	}
	return inCentre(t, setUp.String()+"large/centre.sh "+env+submitting+script, append(quirks, mounts)...)
}

// withAndWithoutInstallation runs test twice. Site is a quirk for inCentre.
func withAndWithoutInstallation(t *testing.T, test func(t *testing.T, site string)) {
	t.Parallel()
	for name, site := range map[string]string{"plain": "", "installed": "treecache"} {
		t.Run(name, func(t *testing.T) { test(t, site) })
	}
}

const summed = "8 ranks read 500500\n"

func TestInTheLargeTorchrunJobOnlyTheRootAsksStorage(t *testing.T) {
	ownCores(t, 8)
	withAndWithoutInstallation(t, func(t *testing.T, site string) {
		c := inLargeJobsCentre(t, condaEnv(t), copyFromManual(t, largeJobs, "PyTorch with torchrun", "job.sh")+"submit job --gpus-per-node=1", "gpus", site)
		assert.Equal(t, summed, c.stdout)
		assert.Zero(t, c.mostOfTheRest(t, "job"))
	})
}

func TestInTheLargeJobWithNoCommandOnlyTheRootAsksStorage(t *testing.T) {
	ownCores(t, 8)
	c := inLargeJobsCentre(t, condaEnv(t), copyFromManual(t, largeJobs, "With no treecache command", "job.sh")+"submit job --gpus-per-node=1", "gpus", "treecache")
	assert.Equal(t, summed, c.stdout)
	assert.Zero(t, c.mostOfTheRest(t, "job"))
}

func TestInTheLargeMPIJobsOnlyTheRootAsksStorage(t *testing.T) {
	ownCores(t, 8)
	withAndWithoutInstallation(t, func(t *testing.T, site string) {
		c := inLargeJobsCentre(t, "", copyFromManual(t, largeJobs, "An MPI program from modules", "srun.sh", "mpirun.sh")+`
submit srun --ntasks-per-node=2
submit mpirun --ntasks-per-node=2`, site)
		assert.Equal(t, strings.Repeat(summed, 2*8), c.stdout, "every rank writes")
		assert.Zero(t, c.mostOfTheRest(t, "srun"))
		assert.Zero(t, c.mostOfTheRest(t, "mpirun"))
	})
}

func TestALateNodeSendsNoDaemonOfMpirunToStorage(t *testing.T) {
	ownCores(t, 4)
	c := inLargeJobsCentre(t, "", copyFromManual(t, largeJobs, "An MPI program from modules", "srun.sh", "mpirun.sh")+`
late=$(cat /run/cluster/n4.slurmd.pid)
kill -STOP $late
{ await pgrep -f 'cache[-]process' >/dev/null; sleep 4; kill -CONT $late; } &
submit mpirun --ntasks-per-node=2`)
	assert.Equal(t, strings.Repeat(summed, 8), c.stdout)
	assert.Zero(t, c.mostOfTheRest(t, "mpirun"))
}

const saveEnvironment = `user treecache snapshot save /projects/lab/env --out /shared/world/lab/env.snap >&2
`

func TestInTheLargeJobFromASnapshotOnlyTheRootAsksStorage(t *testing.T) {
	ownCores(t, 8)
	withAndWithoutInstallation(t, func(t *testing.T, site string) {
		c := inLargeJobsCentre(t, "", saveEnvironment+copyFromManual(t, largeJobs, "With a snapshot", "job.sh")+"submit job --ntasks-per-node=2", site)
		assert.Equal(t, strings.Repeat("simulated\n", 8), c.stdout)
		assert.Zero(t, c.mostOfTheRest(t, "job"))
		assert.Zero(t, c.readsOf(t, "job", "/physics.py"))
	})
}

// Each line is run as typed, and then as it is advised for 9,600 nodes.
func TestALargeLaunchForetellsItsNodesLookupsAndItsRemedyLeavesNone(t *testing.T) {
	ownCores(t, 8)
	const modules, conda, solve = "module load openmpi solver", ". ~/miniforge3/bin/activate /projects/lab/env", " solve {treecache}/projects/lab/data"
	for name, launch := range map[string]struct {
		load, line, result string
		lookups            int
	}{
		"srun":       {modules, "--in-place /sw -- srun --mpi=pmix" + solve, summed, 6},
		"a wrapper":  {modules, "--in-place /sw -- mpirun nice" + solve, summed, 12},
		"no flag":    {conda, "-- srun python simulate.py", "simulated\n", 5},
		"a snapshot": {conda, "--snapshot /projects/lab/env.snap -- srun python simulate.py", "simulated\n", 3},
		"in place":   {conda, "--snapshot /projects/lab/env.snap --in-place /projects/lab/env -- srun python simulate.py", "simulated\n", 6},
	} {
		t.Run(name, func(t *testing.T) {
			c := inLargeJobsCentre(t, "", saveEnvironment+`
script() { printf '#!/bin/bash -e\n%s\n%s\n' '`+launch.load+`' "$1"; }
foretell() { sed "s|treecache run|& --dry-run --hosts <(echo 'n[1-$1]')|" $2 | user bash -e; }
script 'treecache run `+launch.line+` /scratch/me/out' >typed.sh
foretell 100 typed.sh >small
foretell 9600 typed.sh >foretold
script "$(follow foretold "$(tail -1 typed.sh)")" >advised.sh
foretell 9600 advised.sh >followed
cat foretold followed >&2
submit typed --ntasks-per-node=2
submit advised --ntasks-per-node=2`)
			assert.Equal(t, strings.Repeat(launch.result, 2*8), c.stdout)
			assert.Regexp(t, fmt.Sprintf(`each of the 9600 nodes will ask storage for %d or more .* at least %.0f s`, launch.lookups, 4.8*float64(launch.lookups)), c.file(t, "foretold"))
			assert.GreaterOrEqual(t, c.saved(t, "typed").Clients["n3"].Total, int64(launch.lookups))
			assert.Zero(t, c.mostOfTheRest(t, "advised"))
			for _, silent := range []string{"small", "followed", "typed.log"} {
				assert.NotContains(t, c.file(t, silent), "will ask storage", silent)
			}
			t.Log("foretold", launch.lookups, "and made", c.mostOfTheRest(t, "typed"))
		})
	}
}

func TestTheLargeJobsOfTheManualAreToldOfNoLookups(t *testing.T) {
	c := inLargeJobsCentre(t, condaEnv(t), saveEnvironment+copyFromManual(t, largeJobs, "PyTorch with torchrun", "torch.sh")+
		copyFromManual(t, largeJobs, "An MPI program from modules", "srun.sh", "mpirun.sh")+copyFromManual(t, largeJobs, "With a snapshot", "saved.sh")+`
for job in torch srun mpirun saved; do
	sed "s|treecache run|& --dry-run --hosts <(echo 'n[1-20000]')|" $job.sh | user env SLURM_JOB_NUM_NODES=20000 SLURM_GPUS_ON_NODE=4 bash -e
done`)
	assert.Equal(t, 2, strings.Count(c.stdout, `cached in place, in a user namespace: "/sw"`))
	assert.NotContains(t, c.stdout, "will ask storage")
}

// A step takes the size of its job from a variable. Its own range of nodes keeps srun from doing so.
func TestALargeStepIsToldOfItsWorkingDirectory(t *testing.T) {
	ownCores(t, 8)
	const step = "srun --nodes=4-4 --ntasks-per-node=1 /bin/cat "
	for name, job := range map[string]struct{ site, before, line string }{
		"after start":     {"", `eval "$(treecache start --no-find)"`, "treecache run -- " + step + "{treecache}"},
		"with no command": {"treecache", "", step + "/treecache"},
	} {
		t.Run(name, func(t *testing.T) {
			c := inLargeJobsCentre(t, "", `
script() { printf '#!/bin/bash -e\n%s\nmkdir /scratch/me/out\nexport SLURM_JOB_NUM_NODES=9600\n%s | wc -l >/scratch/me/out/result\n' '`+job.before+`' "$1"; }
script '`+job.line+`/projects/lab/data/numbers' >typed.sh
submit typed
script "$(follow typed.log '`+job.line+`/projects/lab/data/numbers')" >advised.sh
submit advised
await clean`, job.site)
			assert.Equal(t, "4000\n4000\n", c.stdout)
			assert.Regexp(t, `will ask storage for 3 or more .* at least 14 s`, c.file(t, "typed.log"))
			assert.GreaterOrEqual(t, c.mostOfTheRest(t, "typed"), int64(3))
			assert.Zero(t, c.mostOfTheRest(t, "advised"))
			assert.NotContains(t, c.file(t, "advised.log"), "will ask storage")
		})
	}
}
