#!/bin/bash
# Frozen code links to a directory of checkouts, whose package is at REPO/src/pkg. It is edited while the job waits.
# CONTROL=1 names that directory with --software.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
d=$(mktemp -d -p /var/tmp); trap 'rm -rf "$d"' EXIT; chmod 755 "$d"; mkdir "$d/bin"; cp "${TREECACHE:-$BIN/treecache}" "$d/bin/treecache" || exit 2
cat >"$d/main.sh" <<'MAIN'
mkdir -p disk/{code,home} fs; chown -R scientist: disk; bindfs disk fs || exit 2; cd fs/code
E=/shared/fs/env
me() { as-user HOME=/shared/fs/home PYTHONDONTWRITEBYTECODE=1 E=$E P=$P VIRTUAL_ENV=$E PATH=$E/bin:$PATH bash -ec "$*"; }
me '/usr/bin/python3 -m venv --without-pip $E' || exit 2; P=$(echo $E/lib/python*/site-packages)
hold() { printf '#!/bin/bash\n%s\necho "exit $?"\n' "$2" >/shared/job.sh; rm -f /shared/out; job=$(me "$1 sbatch --parsable --hold -o /shared/out $3 /shared/job.sh"); }
release() { sleep 1; scontrol release "$job"; while squeue -h | grep -q .; do sleep .2; done; cat /shared/out || exit 2; }
said() { grep -qx "$1" /shared/out; }
wrong() { echo "WRONG: $*"; exit 10; }
me 'mkdir -p ../vendor/repo/src/pkg; ln -s ../vendor vendor; touch vendor/repo/pyproject.toml; echo "v = 1" >vendor/repo/src/pkg/__init__.py
echo "import os, sys; sys.path.append(os.path.dirname(__file__) + \"/vendor/repo/src\"); import pkg; print(\"version\", pkg.v)" >train.py' || exit 2
hold "treecache submit --software . ${CONTROL:+--software ../vendor} --" "treecache run ${CONTROL:+--in-place ../vendor} -- srun python train.py" || exit 2
me 'echo "v = 22" >vendor/repo/src/pkg/__init__.py'; release
said 'version 22' && said 'exit 0' && wrong "the job ran live code, and exited 0"
said 'version 1' || exit 2
exit 0
MAIN
CENTRE="" CONTROL=${CONTROL-} timeout 110 testbed/slurm/cluster 1 "$d" bash main.sh </dev/null 2>&1
case $? in 0) echo right ;; 10) exit 1 ;; *) echo "the set-up failed"; exit 2 ;; esac
