#!/bin/bash
# "If you install or remove packages between steps, later steps use that environment uncached, and say so" (docs/user-guide.md).
# With `start --software ENV`, ranks get PYTHONUSERBASE under the prefix, but nothing watches ~/.local. A package that `pip install --user`
# puts there between steps is hidden, and ranks import the environment's old version. CONTROL=1 leaves out --software.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
d=$(mktemp -d -p /var/tmp); trap 'rm -rf "$d"' EXIT; chmod 755 "$d"; mkdir "$d/bin"; cp "${TREECACHE:-$BIN/treecache}" "$d/bin/treecache" || exit 2
cat >"$d/main.sh" <<'MAIN'
# submit runs its input as a job of the user's. finish waits for all jobs, and prints that one's output and state.
submit() { { echo '#!/bin/bash'; cat; } >job.sh; job=$(as-user CONTROL="$CONTROL" sbatch --parsable -t 3 -o /shared/out "$@" /shared/job.sh); }
finish() { while squeue -h | grep -q .; do sleep .2; done; cat out; state=$(scontrol show job $job | grep -oP 'JobState=\K\w+'); echo $state; }
await() { until [ -e $1 ] || ! squeue -h | grep -q .; do sleep .1; done; [ -e $1 ] || exit; }
# storage shows disk/ as fs/, the shared file system. A write to disk/ stands for one from another machine.
storage() { chown -R scientist: disk; mkdir fs; bindfs -o attr_timeout=0,entry_timeout=0 disk fs || exit; }
mkdir -p disk/home disk/env/{bin,lib,conda-meta} # laid out as conda does, from the machine's Python
cp -L /usr/bin/python3 disk/env/bin/python; cp -rL $(/usr/bin/python3 -c 'import os; print(os.path.dirname(os.__file__))') disk/env/lib 2>/dev/null
packages=$(disk/env/bin/python -c 'import site; print(site.getsitepackages()[-1])'); [[ $packages = /shared/* ]] || exit
mkdir -p $packages; echo 'version = 1' >$packages/solver.py; storage
submit -N2 <<'JOB'
export HOME=/shared/fs/home PATH=/shared/fs/env/bin:$PATH PYTHONDONTWRITEBYTECODE=1
[ "$CONTROL" ] || flag="--software fs/env"
eval "$(treecache start $flag)"
site=$(python -m site --user-site); mkdir -p $site; echo 'version = 2' >$site/solver.py # as pip install --user --upgrade does
python -c 'import solver; print("the script has version", solver.version)'
treecache run -- srun python -c 'import solver; print("a rank has version", solver.version)' && treecache stop
JOB
finish; grep -q 'script has version 2' out || exit
if grep -q 'rank has version 1' out && [ $state = COMPLETED ]; then echo "result: wrong"; else echo "result: right"; fi
MAIN
timeout 120 testbed/slurm/cluster 2 "$d" bash main.sh >"$d/log" 2>&1; cat "$d/log"
grep -q ^result: "$d/log" || { echo "the set-up failed"; exit 2; }
if grep -q '^result: wrong' "$d/log"; then echo "WRONG: a later step ran the old version of a package that had been upgraded, with no message"; exit 1; fi
echo right
