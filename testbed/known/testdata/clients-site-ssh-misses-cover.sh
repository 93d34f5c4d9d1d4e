#!/bin/bash
# "The batch script, other steps and your ssh sessions all see the cached directory, and none of them can write to it" (docs/centre-runs.md).
# With job_container/tmpfs the cover is made only in the job's own mount namespace, though /treecache is shown in the machine's too.
# So an ssh worker reads newer bytes than the ranks, and writes there. CONTROL=1 starts the worker by srun.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
d=$(mktemp -d -p /var/tmp); trap 'rm -rf "$d"' EXIT; chmod 755 "$d"; mkdir "$d/bin"; cp "${TREECACHE:-$BIN/treecache}" "$d/bin/treecache" || exit 2
cat >"$d/main.sh" <<'MAIN'
# submit runs its input as a job of the user's. finish waits for all jobs, and prints that one's output and state.
submit() { { echo '#!/bin/bash'; cat; } >job.sh; job=$(as-user CONTROL="$CONTROL" sbatch --parsable -t 3 -o /shared/out "$@" /shared/job.sh); }
finish() { while squeue -h | grep -q .; do sleep .2; done; cat out; state=$(scontrol show job $job | grep -oP 'JobState=\K\w+'); echo $state; }
await() { until [ -e $1 ] || ! squeue -h | grep -q .; do sleep .1; done; [ -e $1 ] || exit; }
# storage shows disk/ as fs/, the shared file system. A write to disk/ stands for one from another machine.
storage() { chown -R scientist: disk; mkdir fs; bindfs -o attr_timeout=0,entry_timeout=0 disk fs || exit; }
mkdir -p disk/data; echo old >disk/data/a; storage
cat >driver.sh <<'END'
echo "driver reads $(cat fs/data/a)"; echo new >disk/data/a
[ "$CONTROL" ] && reach="srun -N1 -n1 -w n2 sh -c" || reach="ssh n2"
$reach 'echo "worker reads $(cat fs/data/a), and by the prefix $(cat /treecache/shared/fs/data/a)"; touch fs/data/written; true'
END
submit -N2 <<<'treecache run --in-place fs/data -- bash driver.sh'; finish
grep -q 'driver reads old' out || exit
if [ $state = COMPLETED ] && { grep -q 'worker reads new' out || [ -e disk/data/written ]; }; then echo "result: wrong"; else echo "result: right"; fi
MAIN
CENTRE='treecache job-container' timeout 120 testbed/slurm/cluster 2 "$d" bash main.sh >"$d/log" 2>&1; cat "$d/log"
grep -q ^result: "$d/log" || { echo "the set-up failed"; exit 2; }
if grep -q '^result: wrong' "$d/log"; then echo "WRONG: a worker that ssh started read and wrote live storage in a directory that is cached in place, and run exited 0"; exit 1; fi
echo right
