#!/bin/bash
# A job's code is frozen by `submit --software .`, and edited while the job is held. Its program adds the working directory
# to sys.path, as uvicorn does, and so imports the edited code. CONTROL=1 starts the rank under the prefix.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
d=$(mktemp -d -p /var/tmp); trap 'rm -rf "$d"' EXIT; chmod 755 "$d"; mkdir "$d/bin"; cp "${TREECACHE:-$BIN/treecache}" "$d/bin/treecache" || exit 2
cat >"$d/main.sh" <<'MAIN'
mkdir -p disk/work fs; chown -R scientist: disk; bindfs disk fs && cd fs/work || exit
as-user python3 -m venv --without-pip ../env
printf '#!/shared/fs/env/bin/python\nimport sys; sys.path.insert(0, ""); import app; print("ran", app.word)\n' >../env/bin/serve; chmod +x ../env/bin/serve
echo 'word = "frozen"' >app.py; sleep 1
job=$(as-user TREECACHE_MEMORY=/shared/fs/cache PATH="/shared/fs/env/bin:$PATH" treecache submit --software . -- \
	sbatch --parsable --hold -t 2 -o /shared/out --wrap "treecache run -q -- srun ${CONTROL:+--chdir={treecache\}$PWD} serve || echo refused") || exit
echo 'word = "edited"' >app.py; scontrol release "$job"
while squeue -h | grep -q .; do sleep .2; done; cat /shared/out
MAIN
timeout 200 testbed/slurm/cluster 1 "$d" bash main.sh >"$d/log" 2>&1; cat "$d/log"
! grep -qx 'ran edited' "$d/log" || exit 1
grep -qxE 'ran frozen|refused' "$d/log" || exit 2
