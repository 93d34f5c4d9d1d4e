#!/bin/bash
# A job that is submitted as srun /treecache/.../PROGRAM from a login node ignores TREECACHE_PATH. A missing directory shows that, since a job that reads the variable is refused for it.
# CONTROL=1 puts env before the program.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
d=$(mktemp -d -p /var/tmp); trap 'rm -rf "$d"' EXIT; chmod 755 "$d"; mkdir "$d/bin"; cp "${TREECACHE:-$BIN/treecache}" "$d/bin/treecache" || exit 2
cat >"$d/main.sh" <<'MAIN'
# submit runs its input as a job of the user's. finish waits for it, prints its output, and sets state.
submit() { { echo '#!/bin/bash'; cat; } >job.sh; job=$(as-user $settings sbatch --parsable -t 3 -o /shared/out "$@" /shared/job.sh) || exit 2; }
finish() { while squeue -h | grep -q .; do sleep .2; done; cat out; state=$(scontrol show job $job | grep -oP 'JobState=\K\w+'); }
await() { until [ -e $1 ]; do squeue -h | grep -q . || { cat out; exit 2; }; sleep .1; done; }
mkdir -p disk/{env,home,work} disk/data/{a,b} fs; for f in disk/env/x disk/data/{a,b}/{1,2,3}; do echo old >$f; done
chown -R scientist: disk; bindfs disk fs || exit 2
cp /bin/echo fs/env/echo; sleep 2
as-user TREECACHE_PATH=/shared/fs/missing srun -N2 ${CONTROL:+/usr/bin/env} /treecache/shared/fs/env/echo ran >out 2>&1; cat out
! grep -q TREECACHE_PATH out || exit 0
grep -qx ran out || exit 2
echo "WRONG: the cache started without the job's TREECACHE_PATH"; exit 10
MAIN
CENTRE=treecache timeout 220 testbed/slurm/cluster 2 "$d" bash main.sh 2>&1
case $? in 0) echo right ;; 10) exit 1 ;; *) echo "the set-up failed"; exit 2 ;; esac
