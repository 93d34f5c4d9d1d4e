#!/bin/bash
# A frozen project has 'pip install -e .', and finds its excluded results/ from its package's __file__. A script in scripts/ writes there.
# CONTROL=1 has the package in src/, which is put in place.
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
top=.; up=1; [[ $CONTROL ]] && top=src up=2
me "mkdir -p scripts results $top/lab; realpath $top >$P/project.pth; echo 'import pathlib; ROOT = pathlib.Path(__file__).parents[$up]' >$top/lab/__init__.py" || exit 2
me 'echo "import lab; (lab.ROOT / \"results/out\").write_text(\"x\"); print(\"saved\")" >scripts/train.py' || exit 2
hold 'treecache submit --software . --exclude results --' 'treecache run -- srun python scripts/train.py' || exit 2
release
grep -q 'Read-only file system' /shared/out && wrong "the job could not write its results"
said saved && said 'exit 0' || exit 2
exit 0
MAIN
CENTRE="treecache" CONTROL=${CONTROL-} timeout 110 testbed/slurm/cluster 1 "$d" bash main.sh </dev/null 2>&1
case $? in 0) echo right ;; 10) exit 1 ;; *) echo "the set-up failed"; exit 2 ;; esac
