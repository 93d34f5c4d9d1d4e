package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// These jobs go wrong where each process must be wrapped, and the prefix ends with its cache.
// Each is named after its script in testbed/known, which shows that.

func TestACentresPrefixOutlivesItsJob(t *testing.T) {
	const venv = "python3 -m venv --without-pip work/venv\n"
	for name, c := range map[string]struct{ job, afterwards, want string }{
		"saved-path": {
			venv + `treecache run -q -- work/venv/bin/python -c 'import sys; print(f"#!{sys.executable}\nimport sys; print(sys.prefix != sys.base_prefix)")' >saved
chmod +x saved; head -c 12 saved`,
			`as-user ./saved; batch -N1 --wrap './saved; treecache run -q -- ./saved'`, "#!/treecacheTrue\nTrue\nTrue\n",
		},
		"sbatch-by-path-passes-prefix": {
			`INPUT={treecache}/shared/storage/env/data treecache run -q -- srun -N1 /usr/bin/sbatch -Q -o later -d afterany:1 --wrap 'cat $INPUT'`,
			"cat later", "cached\n",
		},
	} {
		t.Run(name, func(t *testing.T) {
			assert.Equal(t, c.want, inCentre(t, mountWork+"batch -N2 <<'JOB'\n"+jobHelpers+c.job+"\nJOB\n"+c.afterwards, "treecache").stdout)
		})
	}
}

func TestAtACentreAProcessNeedsNoWrapper(t *testing.T) {
	// The command of inPlace changes the tree on storage, before it does what it is given.
	const inPlace = `echo old >work/in/f
inPlace() { treecache run -q --in-place work/in -- "${@:2}" bash -ec "cat work/in/f; echo newer >disk/in/f; $1"; }
`
	const spawner = `mpicc -o spawn -x c - <<'C'
#include <mpi.h>
#include <stdlib.h>
int main(int c, char **v) {
	MPI_Comm other;
	MPI_Init(&c, &v); MPI_Comm_get_parent(&other);
	if (other == MPI_COMM_NULL) MPI_Comm_spawn("./spawn", MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &other, MPI_ERRCODES_IGNORE);
	else system("cat /shared/work/in/f");
	MPI_Barrier(other); return MPI_Finalize();
}
C
`
	for name, c := range map[string]struct{ job, want string }{
		"shim-hides-real-launcher":         {`treecache run -q -- sh -c 'command -v srun'`, "/usr/bin/srun\n"},
		"launch4-rank-finds-shim-for-srun": {`inPlace 'command -v srun' srun -N1 -n1`, "old\n/usr/bin/srun\n"},
		"clients4-script-path-passes-shim": {`inPlace 'bash -lc "srun -N1 -n1 -w n2 cat work/in/f"; ssh n2 cat work/in/f'`, "old\nold\nold\n"},
		"launch4-workers-still-miss-in-place": {
			spawner + `inPlace 'env -i /usr/bin/srun --jobid=1 --overlap -N1 -n1 -w n2 /bin/cat work/in/f; exec ./spawn' mpirun -n 1 nice {treecache-exec}`, "old\nold\nold\n",
		},
		"clients4-ssh-run-starts-second-cache": {`inPlace 'ssh n2 treecache run -q -- cat work/in/f {treecache}/shared/work/in/f'`, "old\nold\nold\n"},
		"userns":                               {`inPlace 'touch f; chgrp project f; cp -p f g; stat -c %G g /etc' srun -N1 -n1`, "old\nproject\nroot\n"},
		"launch4-next-stage-gets-old-snapshot": {
			`treecache run -q -- bash -c 'ls {treecache}/shared/work/in; touch work/in/result
	(await test -e returned; treecache run -q -- ls {tree""cache}/shared/work/in; touch done) &'
touch returned; await test -e done`, "f\nf\nresult\n",
		},
	} {
		t.Run(name, func(t *testing.T) {
			job := "as-user mkdir work/in; batch -N2 --ntasks-per-node=2 <<'JOB'\n" + jobHelpers + inPlace + c.job + "\nJOB"
			assert.Equal(t, c.want, inCentre(t, mountWork+job, "treecache").stdout)
		})
	}
}

func TestAtACentreAHostWithNoCacheEndsOnlyAJobThatUsesIt(t *testing.T) {
	const run = "on n3 mount -o remount,size=1m /tmp\nbatch -N3 <<'JOB'\n#!/bin/sh -e\ndata={treecache}/shared/storage/env/data\ntreecache run -q -- srun -N1 -w n2 "
	t.Run("check4-false-workers-fail-job", func(t *testing.T) {
		assert.Equal(t, "cached\npassed\n", inCentre(t, run+"-i $data cat\necho passed\nJOB", "treecache").stdout)
	})
	t.Run("lone-worker-absent-cache", func(t *testing.T) {
		c := inCentre(t, run+"ssh n3 \"cat $data; true\"\necho passed\nJOB", "treecache")
		assert.Empty(t, c.stdout)
		assert.Regexp(t, "treecache: the job is cancelled.* n3", c.stderr)
		assert.NotContains(t, c.stderr, "No such file")
	})
}

// This stands for the scripts about watchers, such as step-beyond-most-watchers.
func TestAtACentreARanksChildRunsNoOtherCodeWhenAllOfItsCacheIsKilled(t *testing.T) {
	c := inCentre(t, `printf '#!/bin/sh\ntouch /shared/other-code\n' >bin/show; chmod +x bin/show
(await test -e begun
	cache=$(pgrep --ns "$(cat /run/cluster/n2.pid)" --nslist uts --full 'treecache (agent|[a-z]+-process)')
	kill -STOP $cache; kill -KILL $cache; touch killed) &
batch -N2 <<'JOB'
`+jobHelpers+`treecache run -q --in-place storage/env -- srun -N1 -w n2 ssh n2 '
	touch begun; until [ -e killed ]; do sleep 0.05; done; PATH=/shared/storage/env:/shared/bin; show'
echo passed
JOB
wait $!`, "treecache")
	assert.Empty(t, c.stdout)
	assert.Contains(t, c.stderr, "treecache: the job")
	assert.NoFileExists(t, c.shared+"/other-code")
}
