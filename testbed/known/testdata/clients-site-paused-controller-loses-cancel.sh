#!/bin/bash
# "If the cache would have to give a process EIO or ESTALE, it ends the job instead" (docs/centre-jobs.md).
# While slurmctld does not answer for some seconds, only the first error on a node kills anything. Later ones are handed to the programs,
# and a script that ends before the cancel is tried again is COMPLETED. CONTROL=1 does not pause slurmctld.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
d=$(mktemp -d -p /var/tmp); trap 'rm -rf "$d"' EXIT; chmod 755 "$d"; mkdir "$d/bin"; cp "${TREECACHE:-$BIN/treecache}" "$d/bin/treecache" || exit 2
cat >"$d/main.sh" <<'MAIN'
# submit runs its input as a job of the user's. finish waits for all jobs, and prints that one's output and state.
submit() { { echo '#!/bin/bash'; cat; } >job.sh; job=$(as-user CONTROL="$CONTROL" sbatch --parsable -t 3 -o /shared/out "$@" /shared/job.sh); }
finish() { while squeue -h | grep -q .; do sleep .2; done; cat out; state=$(scontrol show job $job | grep -oP 'JobState=\K\w+'); echo $state; }
await() { until [ -e $1 ] || ! squeue -h | grep -q .; do sleep .1; done; [ -e $1 ] || exit; }
# storage shows disk/ as fs/, the shared file system. A write to disk/ stands for one from another machine.
storage() { chown -R scientist: disk; mkdir fs; bindfs -o attr_timeout=0,entry_timeout=0 disk fs || exit; }
mkdir -p disk/code disk/data/shards; echo x >disk/code/settings; for i in 1 2 3; do head -c 3M /dev/zero >disk/data/shards/$i; done; storage
submit -N2 <<'JOB'
srun cat /treecache/shared/fs/code/settings; touch up; until [ -e go ]; do sleep .1; done
for i in 1 2 3; do ssh n2 "echo shard $i has \$(cat /treecache/shared/fs/data/shards/$i | wc -c) bytes"; done # a task farm, as with GNU parallel
touch end
JOB
await up; controller=$(cat /var/run/slurmctld.pid) || exit
[ "$CONTROL" ] || kill -STOP $controller
for i in 1 2 3; do echo more >>disk/data/shards/$i; done; touch go
[ "$CONTROL" ] || { for i in {1..250}; do [ -e end ] || sleep .1; done; sleep 1; kill -CONT $controller; }
finish
if grep -q 'has 0 bytes' out || [ $state = COMPLETED ]; then echo "result: wrong"; else echo "result: right"; fi
MAIN
CENTRE='treecache' timeout 120 testbed/slurm/cluster 2 "$d" bash main.sh >"$d/log" 2>&1; cat "$d/log"
grep -q ^result: "$d/log" || { echo "the set-up failed"; exit 2; }
if grep -q '^result: wrong' "$d/log"; then echo "WRONG: workers got ESTALE and skipped their input, and the job is COMPLETED"; exit 1; fi
echo right
