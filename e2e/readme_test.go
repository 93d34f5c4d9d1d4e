package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// softwareMount defines `software DIR POINT`, which shows DIR on POINT of every node, as a file system of
// its own. `count NAME COMMAND...` then saves what a command costs that file system from cold clients.
const softwareMount = `software() {
	standin serve --listen 10.1.0.254:7001 --dir $1 --ops 100000 >served2 &
	await test -s served2
	for node in n1 n2 n3 n4; do
		rm -f mounted
		on $node standin mount --server 10.1.0.254:7001 $2 >mounted &
		await test -s mounted
	done
}
cat >bin/count <<'END'
#!/bin/sh -e
name=$1; shift
sleep 3.1; standin counts --server 10.1.0.254:7001 --reset >/dev/null
"$@"
standin counts --server 10.1.0.254:7001 --paths >/shared/count-$name
END
chmod +x bin/count
work=/shared/storage/projects/me/run backing=backing/projects/me/run
mkdir -p $backing backing/projects/data
`

func TestTheREADMEsLinesReadARealEnvironmentOnlyOnce(t *testing.T) {
	ownCores(t, 8)
	env := condaEnv(t)
	c := inCentre(t, softwareMount+`software `+env+` `+env+`
seq 1000 >backing/projects/data/numbers
cat >$backing/train.py <<'END'
import importlib.util, sys, numpy, torch
for name in "scipy.stats", "pandas", "sklearn.ensemble":
    if importlib.util.find_spec(name.split(".")[0]):
        importlib.import_module(name)
numbers = numpy.loadtxt(sys.argv[2] + "/numbers") if sys.argv[1:] else numpy.arange(1, 1001)
sys.stdout.write(f"{int(torch.tensor(numbers).sum())}\n")
END
batch --nodes=3 --mem=4096 <<END
#!/bin/sh -e
export CONDA_PREFIX=`+env+` PATH=`+env+`/bin:\$PATH OMP_NUM_THREADS=1 TREECACHE_CACHE_SIZE=1GiB; cd $work
count first treecache run -- srun python train.py
count large treecache run --software . --path /shared/storage/projects/data -- srun python train.py --data {treecache}/shared/storage/projects/data
END`, "work-on-storage")
	assert.Equal(t, repeated([]string{"500500"}, 6), c.lines())
	assert.Greater(t, c.saved(t, "first").Clients["n1"].Reads, int64(1000), "the root")
	assert.Equal(t, 1, c.saved(t, "large").MostFetches)
	assert.Less(t, c.mostOfTheRest(t, "first"), int64(10), "only OpenSSL's settings, whose path is built in")
	assert.Zero(t, c.mostOfTheRest(t, "large"))
	assert.Equal(t, 1, c.counts(t).Files["projects/data/numbers"])
}

// mpiModule installs Open MPI and a program with an RPATH as modules on the mount point /shared/sw.
const mpiModule = `mkdir -p sw modules installed/{openmpi/{bin,lib},app/{bin,deps/x86_64}}
cp /usr/bin/orted installed/openmpi/bin; cp /usr/lib/*/lib{mpi,open-rte,open-pal}.so.40 installed/openmpi/lib
echo 'int share(int rank) { return rank + 1; }' | gcc -shared -xc - -o installed/app/deps/x86_64/libshare.so
gcc -w -xc - -xnone -o installed/app/bin/app -Linstalled/app/deps/x86_64 -lshare installed/openmpi/lib/libmpi.so.40 \
	-Wl,-rpath,/shared/sw/app/deps/x86_64:/shared/sw/openmpi/lib <<'END'
extern char ompi_mpi_comm_world[], ompi_mpi_int[], ompi_mpi_op_sum[];
int main(void) {
	int rank, own, sum;
	MPI_Init(0, 0); MPI_Comm_rank(ompi_mpi_comm_world, &rank);
	own = share(rank); MPI_Allreduce(&own, &sum, 1, ompi_mpi_int, ompi_mpi_op_sum, ompi_mpi_comm_world);
	if (rank == 0) printf("%d\n", sum);
	return MPI_Finalize();
}
END
cat >modules/app.lua <<'END'
prepend_path("PATH", "/shared/sw/openmpi/bin") prepend_path("LD_LIBRARY_PATH", "/shared/sw/openmpi/lib") prepend_path("PATH", "/shared/sw/app/bin")
END
printf '#!/bin/bash\nexport CUDA_VISIBLE_DEVICES=$SLURM_LOCALID\nexec "$@"\n' >$backing/select_gpu; chmod +x $backing/select_gpu
software installed /shared/sw
`

func TestAModulesMPIProgramBehindAWrapperCostsTheOtherNodesNothing(t *testing.T) {
	ownCores(t, 4)
	c := inCentre(t, softwareMount+mpiModule+`batch --nodes=4 --ntasks-per-node=2 <<END
#!/bin/bash -e
. /usr/share/lmod/lmod/init/bash; module use /shared/modules; module load app; cd $work
count true srun ./select_gpu true
count none treecache run -q -- srun --mpi=pmix ./select_gpu app 2>/shared/advice
count srun treecache run -q --in-place /shared/sw -- srun --mpi=pmix ./select_gpu app
count mpirun treecache run -q --in-place /shared/sw -- mpirun --bind-to none ./select_gpu app
END`, "work-on-storage")
	assert.Equal(t, "36\n36\n36\n", c.stdout)
	assert.Contains(t, c.file(t, "advice"), "\n  add the flags: --software . --in-place /shared/sw\n")
	baseline := c.mostOfTheRest(t, "true")
	assert.Greater(t, c.mostOfTheRest(t, "none"), baseline)
	assert.Zero(t, c.mostOfTheRest(t, "srun"))
	assert.Zero(t, c.mostOfTheRest(t, "mpirun"))
}
