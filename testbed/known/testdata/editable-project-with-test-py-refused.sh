#!/bin/bash
# A frozen project has 'pip install -e .', train.py and test.py at its top. The job runs 'python train.py' there, on a shared node.
# FORM=setup: no test.py, but a second editable project, and each has a setup.py.   FORM=tests: each has tests/__init__.py.
# FORM=datasets: a datasets/ with no __init__.py, and an installed package of that name.   CONTROL=1 leaves these names out.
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
me 'mkdir lab ../other; echo "v = 1" >lab/__init__.py; echo $PWD >$P/project.pth; echo "import lab; print(\"version\", lab.v)" >train.py' || exit 2
case ${CONTROL:+control}$FORM in
control*) ;;
setup) me 'touch setup.py ../other/setup.py; echo /shared/fs/other >$P/other.pth' ;;
tests) me 'mkdir tests ../other/tests; touch {.,../other}/tests/__init__.py; echo /shared/fs/other >$P/other.pth' ;;
datasets) me 'mkdir datasets $P/datasets; touch datasets/download.py $P/datasets/__init__.py' ;;
*) me 'echo "import lab" >test.py' ;;
esac
hold 'treecache submit --software . --' 'treecache run -- srun python train.py' || exit 2
me 'echo "v = 22" >lab/__init__.py'
release
said 'version 1' && said 'exit 0' && exit 0
said 'version 22' && wrong "the job ran live code"
grep -q 'would then hide' /shared/out && wrong "a right job was accepted by submit, and refused when it started"
exit 2
MAIN
CENTRE=${CENTRE:-treecache shared-nodes} FORM=${FORM-} CONTROL=${CONTROL-} timeout 110 testbed/slurm/cluster 1 "$d" bash main.sh </dev/null 2>&1
case $? in 0) echo right ;; 10) exit 1 ;; *) echo "the set-up failed"; exit 2 ;; esac
