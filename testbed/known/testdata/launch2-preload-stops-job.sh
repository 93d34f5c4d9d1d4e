#!/bin/bash
# The job preloads a profiler, whose own library is found by LD_LIBRARY_PATH, as after 'module load'.
# FORM=one (default): a job of one node, with no fault. FORM=down: one of three hosts is down, and ranks run on the other two.
# CONTROL=1: the job has two nodes, or no host is down.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
tc=${TREECACHE:-${BIN:?}/treecache}
W=$(mktemp -d /var/tmp/launch2.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk}; cp "$tc" "$W/bin/treecache" || exit 2
cat >"$W/bin/drive" <<'END'
#!/bin/bash
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 10; }
bindfs /shared/disk /shared/fs && cd /shared/fs || exit 2
mkdir work; cd work
mkdir so; echo 'int dep(void){return 1;}' >dep.c; echo 'int dep(void); int prof(void){return dep();}' >prof.c
gcc -shared -fPIC -o so/libdep.so dep.c && gcc -shared -fPIC -o so/libprof.so prof.c -Lso -ldep || exit 2
printf 'n1\nn2\nn3\n' >hosts; chown -R scientist: .; sleep 1
if [[ ${FORM:-one} == one ]]; then
	job() { as-user sbatch -Q --wait -N$((1 + ${CONTROL:-0})) --exclusive -o /shared/out --wrap "export LD_LIBRARY_PATH=$PWD/so LD_PRELOAD=$PWD/so/libprof.so; $* srun echo solved"; }
else
	[[ $CONTROL ]] || kill "$(</run/cluster/n3.sshd.pid)"
	job() { as-user env LD_LIBRARY_PATH=$PWD/so ${1:+treecache run -q --hosts hosts --} mpirun -H n1,n2 -n 2 -x LD_LIBRARY_PATH -x LD_PRELOAD=$PWD/so/libprof.so echo solved >/shared/out 2>&1; }
fi
job && grep -qx solved /shared/out || exit 2
job treecache run -q --; status=$?; cat /shared/out
((status == 0)) && grep -qx solved /shared/out && right "the ranks ran"
wrong "the line runs with no cache, and exits $status with it"
END
chmod -R 755 "$W/bin" "$W/disk"
chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 3 "$W" drive
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
