#!/bin/bash
# "Jobs that you submit with sbatch or qsub do get the ordinary paths" (docs/flags.md). At a site they do not: the search paths that --software
# has relocated keep /treecache. The next job, in which nobody has typed that, starts an automatic cache, and runs its code as it was before its own update.
# CONTROL=1 gives the first launch a prefix in /tmp, by a host file with one of the two nodes.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
d=$(mktemp -d -p /var/tmp); trap 'rm -rf "$d"' EXIT; chmod 755 "$d"; mkdir "$d/bin"; cp "${TREECACHE:-$BIN/treecache}" "$d/bin/treecache" || exit 2
cat >"$d/main.sh" <<'MAIN'
# submit runs its input as a job of the user's. finish waits for all jobs, and prints that one's output and state.
submit() { { echo '#!/bin/bash'; cat; } >job.sh; job=$(as-user CONTROL="$CONTROL" sbatch --parsable -t 3 -o /shared/out "$@" /shared/job.sh); }
finish() { while squeue -h | grep -q .; do sleep .2; done; cat out; state=$(scontrol show job $job | grep -oP 'JobState=\K\w+'); echo $state; }
await() { until [ -e $1 ] || ! squeue -h | grep -q .; do sleep .1; done; [ -e $1 ] || exit; }
# storage shows disk/ as fs/, the shared file system. A write to disk/ stands for one from another machine.
storage() { chown -R scientist: disk; mkdir fs; bindfs -o attr_timeout=0,entry_timeout=0 disk fs || exit; }
mkdir -p disk/project/src; echo 'rate = 1' >disk/project/src/settings.py; storage; echo n1 >hosts
cat >next.sh <<'END'
#!/bin/bash
echo "PYTHONPATH=$PYTHONPATH"
python3 -c 'import settings; open("src/settings.py", "w").write(f"rate = {settings.rate * 10}\n")'; sleep .3
treecache run -q --no-remember --software . -- srun -n2 python3 -c 'import settings; print("a rank has rate", settings.rate)'
END
submit -N2 <<'JOB'
cd fs/project; export PYTHONPATH=$PWD/src PYTHONDONTWRITEBYTECODE=1
treecache run -q --no-remember ${CONTROL:+--hosts /shared/hosts} --software . -- python3 -c 'import os; os.system("sbatch -N2 -o /shared/next.out /shared/next.sh")'
JOB
finish; cat next.out; grep -q 'a rank has' next.out && grep -q 10 disk/project/src/settings.py || exit
if grep -q 'has rate 1$' next.out; then echo "result: wrong"; else echo "result: right"; fi
MAIN
CENTRE='treecache' timeout 120 testbed/slurm/cluster 2 "$d" bash main.sh >"$d/log" 2>&1; cat "$d/log"
grep -q ^result: "$d/log" || { echo "the set-up failed"; exit 2; }
if grep -q '^result: wrong' "$d/log"; then echo "WRONG: a job that a rank submitted inherited /treecache in its search paths, and ran old code"; exit 1; fi
echo right
