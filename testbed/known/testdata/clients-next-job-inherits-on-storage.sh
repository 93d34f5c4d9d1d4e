#!/bin/bash
# A job that a step submits by plain sbatch is a job like any other (docs/user-guide.md). But if packages were installed before that step,
# the job inherits TREECACHE_ON_STORAGE. Its own `treecache run` says "cached", and every rank reads storage. CONTROL=1 installs before the cache starts.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
d=$(mktemp -d -p /var/tmp); trap 'rm -rf "$d"' EXIT; chmod 755 "$d"; mkdir "$d/bin"; cp "${TREECACHE:-$BIN/treecache}" "$d/bin/treecache" || exit 2
cat >"$d/main.sh" <<'MAIN'
# submit runs its input as a job of the user's. finish waits for all jobs, and prints that one's output and state.
submit() { { echo '#!/bin/bash'; cat; } >job.sh; job=$(as-user CONTROL="$CONTROL" sbatch --parsable -t 3 -o /shared/out "$@" /shared/job.sh); }
finish() { while squeue -h | grep -q .; do sleep .2; done; cat out; state=$(scontrol show job $job | grep -oP 'JobState=\K\w+'); echo $state; }
await() { until [ -e $1 ] || ! squeue -h | grep -q .; do sleep .1; done; [ -e $1 ] || exit; }
# storage shows disk/ as fs/, the shared file system. A write to disk/ stands for one from another machine.
storage() { chown -R scientist: disk; mkdir fs; bindfs -o attr_timeout=0,entry_timeout=0 disk fs || exit; }
mkdir disk; storage; as-user /usr/bin/python3 -m venv --without-pip /shared/fs/env || exit
cat >next.sh <<'END'
#!/bin/bash
treecache run -- srun python -c 'import sys; print("runs from", sys.prefix)'
END
submit -N2 <<'JOB'
export PATH=/shared/fs/env/bin:$PATH
add() { touch $(echo fs/env/lib/python3*/site-packages)/extra.py; }
[ "$CONTROL" ] && add; eval "$(treecache start -q)"; [ "$CONTROL" ] || add
treecache run -- python -c 'import os; os.system("sbatch -N2 -o next.out next.sh")'
treecache stop
JOB
finish; cat next.out; grep -q 'runs from' next.out || exit
if grep -q 'runs from /shared' next.out; then echo "result: wrong"; else echo "result: right"; fi
MAIN
timeout 120 testbed/slurm/cluster 2 "$d" bash main.sh >"$d/log" 2>&1; cat "$d/log"
grep -q ^result: "$d/log" || { echo "the set-up failed"; exit 2; }
if grep -q '^result: wrong' "$d/log"; then echo "WRONG: the next job said that it cached its environment, and every rank read it from storage"; exit 1; fi
echo right
