#!/bin/bash
# With no flag, a venv's script is the ranks' program, behind env. The job script asks it for a checkpoint by "pkill -USR1 -x train".
# CONTROL=1: no cache.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
tc=${TREECACHE:-${BIN:?}/treecache}
W=$(mktemp -d /var/tmp/clients4.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk}; cp "$tc" "$W/bin/treecache" || exit 2
cat >"$W/bin/drive" <<'END'
#!/bin/bash
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 10; }
bindfs /shared/disk /shared/fs && cd /shared/fs || exit 2
mkdir work; python3 -m venv --without-pip venv || exit 2; cd work
cat >../venv/bin/train <<'P'
#!/shared/fs/venv/bin/python
import signal, time
signal.signal(signal.SIGUSR1, lambda *_: print("checkpoint", flush=True))
print("my name is", open("/proc/self/comm").read().strip(), flush=True)
open("/shared/started", "w")
time.sleep(3)
P
cache='treecache run -q --'; [[ $CONTROL ]] && cache=
printf '#!/bin/bash\n%s srun env ../venv/bin/train &\nuntil [ -e /shared/started ]; do sleep .1; done\npkill -USR1 -x train; wait $!\n' "$cache" >job
chmod 755 ../venv/bin/train; chown -R scientist: ..; sleep 1
as-user sbatch -Q --wait -N1 --exclusive -t 1 -o /shared/out job; rc=$?
cat /shared/out; grep -q 'my name is' /shared/out || exit 2
grep -q '^checkpoint' /shared/out && right "the rank has its script's name"
wrong "the rank has another name, so it saved no checkpoint; exit $rc"
END
chmod -R 755 "$W/bin" "$W/disk"; chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 1 "$W" drive </dev/null
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
