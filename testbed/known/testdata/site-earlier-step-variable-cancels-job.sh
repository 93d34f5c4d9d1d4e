#!/bin/bash
# A variable that was given to one srun only is used for the cache that a later srun starts, and the job is cancelled.
# CONTROL=1 leaves the variable out.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
d=$(mktemp -d -p /var/tmp); trap 'rm -rf "$d"' EXIT; chmod 755 "$d"; mkdir "$d/bin"; cp "${TREECACHE:-$BIN/treecache}" "$d/bin/treecache" || exit 2
cat >"$d/main.sh" <<'MAIN'
submit() { { echo '#!/bin/bash'; cat; } >job.sh; job=$(as-user $settings sbatch --parsable -t 3 -o /shared/out "$@" /shared/job.sh) || exit 2; }
finish() { while squeue -h | grep -q .; do sleep .2; done; cat out; state=$(scontrol show job $job | grep -oP 'JobState=\K\w+'); }
mkdir -p disk/{env,work,data} fs; echo old >disk/data/x; cp /bin/true disk/env/prog; ln -s prog disk/env/link; echo hi >disk/env/f
chown -R scientist: disk; bindfs disk fs || exit 2
mkdir fs/raw; chown scientist: fs/raw; own=TREECACHE_PATH=/shared/fs/raw; [ -z "$CONTROL" ] || own=
as-user salloc --exclusive -N2 sh -c "$own srun true; rmdir /shared/fs/raw; sleep 2; srun cat /treecache/shared/fs/data/x" >out 2>&1 </dev/null; cat out
grep -q Granted out || exit 2
[ "$(grep -cx old out)" = 2 ] || exit 10
MAIN
CENTRE='treecache shared-nodes' timeout 85 testbed/slurm/cluster 2 "$d" bash main.sh 2>&1
case $? in 0) echo right ;; 10) exit 1 ;; *) echo "the set-up failed"; exit 2 ;; esac
