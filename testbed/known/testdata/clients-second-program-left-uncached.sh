#!/bin/bash
# With no flag, the environment of the program is cached, and "each launch lists the software that it leaves uncached" (docs/user-guide.md).
# On a line with several programs, only the first one's is looked for. The workers' is read from storage by every node, and nothing says so. CONTROL=1 puts the workers first.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
d=$(mktemp -d -p /var/tmp); trap 'rm -rf "$d"' EXIT; chmod 755 "$d"; mkdir "$d/bin"; cp "${TREECACHE:-$BIN/treecache}" "$d/bin/treecache" || exit 2
cat >"$d/main.sh" <<'MAIN'
# submit runs its input as a job of the user's. finish waits for all jobs, and prints that one's output and state.
submit() { { echo '#!/bin/bash'; cat; } >job.sh; job=$(as-user CONTROL="$CONTROL" sbatch --parsable -t 3 -o /shared/out "$@" /shared/job.sh); }
finish() { while squeue -h | grep -q .; do sleep .2; done; cat out; state=$(scontrol show job $job | grep -oP 'JobState=\K\w+'); echo $state; }
await() { until [ -e $1 ] || ! squeue -h | grep -q .; do sleep .1; done; [ -e $1 ] || exit; }
# storage shows disk/ as fs/, the shared file system. A write to disk/ stands for one from another machine.
storage() { chown -R scientist: disk; mkdir fs; bindfs -o attr_timeout=0,entry_timeout=0 disk fs || exit; }
mkdir disk; storage; for e in learner actor; do as-user /usr/bin/python3 -m venv --without-pip /shared/fs/$e || exit; done
echo 'import sys; print("runs from", sys.prefix)' >where.py
submit -N2 --exclusive <<'JOB'
a="-n 1 /shared/fs/learner/bin/python where.py" b="-n 3 /shared/fs/actor/bin/python where.py"
[ "$CONTROL" ] && line="$b : $a" || line="$a : $b"
treecache run --report report.json -- mpirun $line
JOB
finish; grep '"served"' report.json; grep -q 'runs from .*actor' out || exit
if grep -q 'runs from /shared/fs/actor' out && ! grep -q 'left.*actor' out; then echo "result: wrong"; else echo "result: right"; fi
MAIN
timeout 120 testbed/slurm/cluster 2 "$d" bash main.sh >"$d/log" 2>&1; cat "$d/log"
grep -q ^result: "$d/log" || { echo "the set-up failed"; exit 2; }
if grep -q '^result: wrong' "$d/log"; then echo "WRONG: the environment of the second program was read from storage, and nothing said so"; exit 1; fi
echo right
