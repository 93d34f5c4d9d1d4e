#!/bin/bash
# run --in-place DATA. DATA/f changes after the start, and a driver rank starts a worker. FORM=mark (default): "mpirun ./select {treecache-exec} ./spawn", with MPI_Comm_spawn.
# These forms are fixed. FORM=export: the driver is started by "srun --export=PATH", and calls srun. FORM=jobid: it unsets SLURM_* and calls "srun --jobid". FORM=env: it passes on only PATH and SLURM_*.
# CONTROL=1: without the mark, or with a plain srun.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
tc=${TREECACHE:-${BIN:?}/treecache}
W=$(mktemp -d /var/tmp/launch4.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk}; cp "$tc" "$W/bin/treecache" || exit 2
cat >"$W/bin/drive" <<'END'
#!/bin/bash
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 10; }
await() { until eval "$1"; do ((SECONDS < 120)) || { echo "gave up on: $1"; exit 2; }; sleep 0.1; done; }
bindfs /shared/disk /shared/fs && cd /shared/fs || exit 2
mkdir work data; echo old >data/f; cd work
printf '#!/bin/sh\necho "worker reads $(cat /shared/fs/data/f)"; touch /shared/fs/data/written 2>/dev/null; true\n' >worker
printf '#!/bin/sh\nexec "$@"\n' >select
cat >driver <<'J'
#!/bin/bash
echo "driver reads $(cat /shared/fs/data/f)"
touch /shared/started; until [ -e /shared/changed ]; do sleep .1; done
job=$SLURM_JOB_ID
case $1 in
spawn) exec ./spawn ;;
jobid) unset ${!SLURM_*}; export SLURM_OVERLAP=1; set -- --jobid=$job ;;
env) for name in $(compgen -e); do [[ $name == PATH || $name == SLURM* ]] || unset $name; done; shift ;;
*) shift ;;
esac
srun "$@" --overlap --mem=0 -N1 -n1 ./worker
J
mpicc -o spawn -x c - <<'C' || exit 2
#include <mpi.h>
#include <stdlib.h>
int main(int c, char **v) {
	MPI_Comm other;
	MPI_Init(&c, &v); MPI_Comm_get_parent(&other);
	if (other == MPI_COMM_NULL) MPI_Comm_spawn("./spawn", MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &other, MPI_ERRCODES_IGNORE);
	else system("./worker");
	MPI_Barrier(other); return MPI_Finalize();
}
C
case ${FORM:-mark}$CONTROL in
mark) line='mpirun -n 1 ./select {treecache-exec} ./driver spawn' ;;
mark1) line='mpirun -n 1 ./select ./driver spawn' ;;
export) line='srun -N1 -n1 --export=PATH ./driver plain' ;;
jobid | env) line="srun -N1 -n1 ./driver $FORM" ;;
*) line='srun -N1 -n1 ./driver plain' ;;
esac
chmod 755 driver worker select; chown -R scientist: ..; sleep 1
(await '[ -e /shared/started ]'; echo new >../data/f; touch /shared/changed) &
as-user sbatch -Q --wait -N2 --ntasks-per-node=2 --exclusive -t 1 -o /shared/out --wrap "treecache run -q --in-place /shared/fs/data -- $line"; rc=$?
cat /shared/out; grep -q 'driver reads old' /shared/out && grep -q 'worker reads' /shared/out || exit 2
((rc == 0)) && grep -q 'worker reads new' /shared/out && wrong "the driver read the snapshot, its worker read new bytes (and wrote: $(ls ../data | xargs)), and the job exits 0"
right "exit $rc, and no worker read new bytes in a job that passed"
END
chmod -R 755 "$W/bin" "$W/disk"; chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 2 "$W" drive </dev/null
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
