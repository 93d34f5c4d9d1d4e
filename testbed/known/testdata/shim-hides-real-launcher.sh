#!/bin/bash
# Here the default is FORM=beside.
# A script unloads the MPI module that the job began with, and runs $(command -v mpirun), which is now the system's.
# FORM=beside: it reads a file beside mpirun instead. FORM=later: it writes $(command -v srun) into the script of a later job.
# CONTROL=1: it uses the bare name, or the real path.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
tc=${TREECACHE:-${BIN:?}/treecache}
W=$(mktemp -d /var/tmp/launch2.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk}; cp "$tc" "$W/bin/treecache" || exit 2
cat >"$W/bin/drive" <<'END'
#!/bin/bash
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 10; }
bindfs /shared/disk /shared/fs && cd /shared/fs || exit 2
mkdir work; cd work
mkdir -p mpi3/bin mpi3/etc; printf '#!/bin/sh\necho "launched by the old MPI"\n' >mpi3/bin/mpirun; chmod 755 mpi3/bin/mpirun; echo 'ranks=64' >mpi3/etc/site.conf
case ${FORM:-beside} in
unload) cat >steps.sh <<'JOB'
PATH=${PATH/$PWD\/mpi3\/bin:} # module unload mpi3
MPIRUN=$(command -v mpirun); [[ $1 ]] && MPIRUN=mpirun
$MPIRUN -n 1 echo "launched by the system's MPI"
JOB
;; beside) cat >steps.sh <<'JOB'
MPIRUN=$(command -v mpirun); [[ $1 ]] && MPIRUN=$PWD/mpi3/bin/mpirun
ranks=1 conf=$(dirname $MPIRUN)/../etc/site.conf; [[ -f $conf ]] && . $conf
echo "launched with $ranks"
JOB
;; later) cat >steps.sh <<'JOB'
SRUN=$(command -v srun); [[ $1 ]] && SRUN=srun
sbatch -Q -N1 -d afterany:$SLURM_JOB_ID --open-mode=append -o /shared/out --wrap "$SRUN echo launched the second leg"
JOB
esac
chown -R scientist: .; sleep 1
job() {
	as-user env PATH=$PWD/mpi3/bin:$PATH sbatch -Q --wait -N2 --exclusive -o /shared/out --wrap "$* bash steps.sh $CONTROL"; echo "exit $?"
	while [[ $(squeue -h) ]]; do sleep 0.2; done
	cat /shared/out >&2; grep ^launched /shared/out
}
want=$(job); [[ $want == *launched* ]] || exit 2
got=$(job treecache run -q --)
[[ $got == "$want" ]] && right ${got}
wrong "got '${got//$'\n'/, }', want '${want//$'\n'/, }'"
END
chmod -R 755 "$W/bin" "$W/disk"
chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM:-beside} timeout 170 testbed/slurm/cluster 2 "$W" drive
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
