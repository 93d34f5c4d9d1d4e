#!/bin/bash
# An extension has a RUNPATH into its environment, but LD_LIBRARY_PATH comes first and leads to the frozen library. That is upgraded while the job waits.
# CONTROL=1 leaves the upgrade out. With LOADED=1 there is no LD_LIBRARY_PATH, and the frozen library is already loaded.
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
me 'echo "int f(){return 1;}" >../f.c; echo "int f(); int g(){return f();}" >../g.c; gcc -shared -fPIC ../f.c -Wl,-soname,libf.so -o $E/lib/libf.so
gcc -shared -fPIC ../g.c -L$E/lib -lf -Wl,--enable-new-dtags,-rpath,$E/lib -o $P/ext.so' || exit 2
path="export LD_LIBRARY_PATH=$E/lib;"; [[ $LOADED ]] && path=
cat >train.py <<END
import ctypes, sys, sysconfig
${LOADED:+ctypes.CDLL(sys.prefix + '/lib/libf.so')}
print("version", ctypes.CDLL(sysconfig.get_path("platlib") + "/ext.so").g())
END
hold 'treecache submit --' "$path treecache run --software . -- srun python train.py" || exit 2
[[ $CONTROL ]] || me 'sleep 1; echo "int f(){return 22;}" >../f.c; gcc -shared -fPIC ../f.c -Wl,-soname,libf.so -o $E/lib/libf.so'
release
said 'version 1' && said 'exit 0' || wrong "an upgrade failed a job that would have loaded the frozen library"
exit 0
MAIN
CENTRE="" CONTROL=${CONTROL-} timeout 110 testbed/slurm/cluster 1 "$d" bash main.sh </dev/null 2>&1
case $? in 0) echo right ;; 10) exit 1 ;; *) echo "the set-up failed"; exit 2 ;; esac
