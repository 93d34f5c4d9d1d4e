#!/bin/bash
# Launchers are wrapped "also after env" (docs/user-guide.md), and ranks then start where they would without treecache.
# `run` works out the ranks' directory from its own, and overlooks `env -C DIR`. At a site, ranks are moved back to run's directory, and read another case's input.
# CONTROL=1 names the directory by srun --chdir.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
d=$(mktemp -d -p /var/tmp); trap 'rm -rf "$d"' EXIT; chmod 755 "$d"; mkdir "$d/bin"; cp "${TREECACHE:-$BIN/treecache}" "$d/bin/treecache" || exit 2
cat >"$d/main.sh" <<'MAIN'
# submit runs its input as a job of the user's. finish waits for all jobs, and prints that one's output and state.
submit() { { echo '#!/bin/bash'; cat; } >job.sh; job=$(as-user CONTROL="$CONTROL" sbatch --parsable -t 3 -o /shared/out "$@" /shared/job.sh); }
finish() { while squeue -h | grep -q .; do sleep .2; done; cat out; state=$(scontrol show job $job | grep -oP 'JobState=\K\w+'); echo $state; }
await() { until [ -e $1 ] || ! squeue -h | grep -q .; do sleep .1; done; [ -e $1 ] || exit; }
# storage shows disk/ as fs/, the shared file system. A write to disk/ stands for one from another machine.
storage() { chown -R scientist: disk; mkdir fs; bindfs -o attr_timeout=0,entry_timeout=0 disk fs || exit; }
mkdir -p disk/cases/b; echo default >disk/cases/input; echo b >disk/cases/b/input; storage
submit -N2 <<'JOB'
cd fs/cases
[ "$CONTROL" ] && launcher="srun --chdir b" || launcher="env -C b srun"
echo "without treecache:" $($launcher cat input)
answer=$(treecache run -q --in-place . -- $launcher cat input) && echo "with treecache:" $answer
JOB
finish; grep -q 'without treecache: b b' out || exit
if grep -q 'with treecache: default' out; then echo "result: wrong"; else echo "result: right"; fi
MAIN
CENTRE='treecache' timeout 120 testbed/slurm/cluster 2 "$d" bash main.sh >"$d/log" 2>&1; cat "$d/log"
grep -q ^result: "$d/log" || { echo "the set-up failed"; exit 2; }
if grep -q '^result: wrong' "$d/log"; then echo "WRONG: ranks started in another directory than env -C named, and the job exited 0"; exit 1; fi
echo right
