#!/bin/bash
# "Slurm cannot start a task in a directory that is under /treecache. Such a step fails and says so" (docs/centre-jobs.md).
# If --multi-prog or --bcast comes before --chdir, the step runs in /tmp instead, finds no input, and exits 0. CONTROL=1 puts --chdir first.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
d=$(mktemp -d -p /var/tmp); trap 'rm -rf "$d"' EXIT; chmod 755 "$d"; mkdir "$d/bin"; cp "${TREECACHE:-$BIN/treecache}" "$d/bin/treecache" || exit 2
cat >"$d/main.sh" <<'MAIN'
# submit runs its input as a job of the user's. finish waits for all jobs, and prints that one's output and state.
submit() { { echo '#!/bin/bash'; cat; } >job.sh; job=$(as-user CONTROL="$CONTROL" sbatch --parsable -t 3 -o /shared/out "$@" /shared/job.sh); }
finish() { while squeue -h | grep -q .; do sleep .2; done; cat out; state=$(scontrol show job $job | grep -oP 'JobState=\K\w+'); echo $state; }
await() { until [ -e $1 ] || ! squeue -h | grep -q .; do sleep .1; done; [ -e $1 ] || exit; }
# storage shows disk/ as fs/, the shared file system. A write to disk/ stands for one from another machine.
storage() { chown -R scientist: disk; mkdir fs; bindfs -o attr_timeout=0,entry_timeout=0 disk fs || exit; }
mkdir -p disk/data; touch disk/data/{1,2,3}.h5; storage
printf '#!/bin/sh\necho "$(find . -maxdepth 1 -name "*.h5" | wc -l) files in $(pwd)"\n' >count; chmod +x count; echo '0-1 /shared/count' >ranks.conf
submit -N2 <<'JOB'
if [ "$CONTROL" ]; then srun -n2 --chdir=/treecache/shared/fs/data --multi-prog /shared/ranks.conf
else srun -n2 --multi-prog --chdir=/treecache/shared/fs/data /shared/ranks.conf; fi
JOB
finish; grep -qE 'files in|^treecache:' out || exit
if grep -q '^0 files' out && [ $state = COMPLETED ]; then echo "result: wrong"; else echo "result: right"; fi
MAIN
CENTRE='treecache' timeout 120 testbed/slurm/cluster 2 "$d" bash main.sh >"$d/log" 2>&1; cat "$d/log"
grep -q ^result: "$d/log" || { echo "the set-up failed"; exit 2; }
if grep -q '^result: wrong' "$d/log"; then echo "WRONG: a step that was meant for a cached directory ran in /tmp, found no input, and the job completed"; exit 1; fi
echo right
