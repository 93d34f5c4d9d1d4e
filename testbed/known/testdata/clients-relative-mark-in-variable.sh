#!/bin/bash
# A relative path after {treecache} is refused with what to write, and the mark works "on the run line and in exported variables" (docs/user-guide.md).
# In a variable it is not refused: ranks find no input, and the job exits 0. CONTROL=1 gives the same value as an argument.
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
echo 'import glob, os, sys; print(len(glob.glob((sys.argv[1:] or [os.environ["DATA"]])[0] + "/*.h5")), "input files")' >count.py
submit -N2 <<'JOB'
cd fs; dir=data; export DATA={treecache}$dir
treecache run --path $dir -- srun python3 /shared/count.py ${CONTROL:+$DATA}
JOB
finish; grep -qE 'input files|^treecache:' out || exit
if grep -q '^0 input' out && [ $state = COMPLETED ]; then echo "result: wrong"; else echo "result: right"; fi
MAIN
timeout 120 testbed/slurm/cluster 2 "$d" bash main.sh >"$d/log" 2>&1; cat "$d/log"
grep -q ^result: "$d/log" || { echo "the set-up failed"; exit 2; }
if grep -q '^result: wrong' "$d/log"; then echo "WRONG: a relative path after the mark was accepted in a variable, and ranks found no input"; exit 1; fi
echo right
