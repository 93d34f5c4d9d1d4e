#!/bin/bash
# "{treecache} always leads to that launch's own view" (docs/centre-runs.md). A symlink that was made with a /treecache path leads out of a later
# launch's view into the automatic cache's older one. So ranks read two versions of one file. CONTROL=1 makes the link by the ordinary path.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
d=$(mktemp -d -p /var/tmp); trap 'rm -rf "$d"' EXIT; chmod 755 "$d"; mkdir "$d/bin"; cp "${TREECACHE:-$BIN/treecache}" "$d/bin/treecache" || exit 2
cat >"$d/main.sh" <<'MAIN'
# submit runs its input as a job of the user's. finish waits for all jobs, and prints that one's output and state.
submit() { { echo '#!/bin/bash'; cat; } >job.sh; job=$(as-user CONTROL="$CONTROL" sbatch --parsable -t 3 -o /shared/out "$@" /shared/job.sh); }
finish() { while squeue -h | grep -q .; do sleep .2; done; cat out; state=$(scontrol show job $job | grep -oP 'JobState=\K\w+'); echo $state; }
await() { until [ -e $1 ] || ! squeue -h | grep -q .; do sleep .1; done; [ -e $1 ] || exit; }
# storage shows disk/ as fs/, the shared file system. A write to disk/ stands for one from another machine.
storage() { chown -R scientist: disk; mkdir fs; bindfs -o attr_timeout=0,entry_timeout=0 disk fs || exit; }
mkdir -p disk/mesh disk/case; echo old >disk/mesh/grid; storage
[ "$CONTROL" ] || prefix=/treecache
as-user ln -s $prefix/shared/fs/mesh/grid fs/case/grid
submit -N2 <<'JOB'
srun cat /treecache/shared/fs/case/grid
echo new >fs/mesh/grid; sleep .3
treecache run --path fs/case -- srun sh -c 'echo "by link $(cat $0/case/grid), directly $(cat $0/mesh/grid)"' {treecache}/shared/fs
JOB
finish; grep -qx old out || exit
if grep -q 'by link old' out && [ $state = COMPLETED ]; then echo "result: wrong"; else echo "result: right"; fi
MAIN
CENTRE='treecache' timeout 120 testbed/slurm/cluster 2 "$d" bash main.sh >"$d/log" 2>&1; cat "$d/log"
grep -q ^result: "$d/log" || { echo "the set-up failed"; exit 2; }
if grep -q '^result: wrong' "$d/log"; then echo "WRONG: one launch read two versions of one file under its own prefix, and exited 0"; exit 1; fi
echo right
