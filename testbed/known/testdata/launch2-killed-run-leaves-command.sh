#!/bin/bash
# A driver gives up on a step, and kills it with SIGKILL, as subprocess.run(timeout=) does. The step's program catches SIGTERM.
# CONTROL=1: it does not catch SIGTERM.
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
cat >step.py <<'JOB'
import signal, sys, time
if not sys.argv[1:]: signal.signal(signal.SIGTERM, lambda *_: print('asked to stop: will do so after this epoch', flush=True))
open('up', 'w'); time.sleep(4); open('result', 'w').write('from the killed step')
JOB
cat >job.sh <<'JOB'
#!/bin/bash
rm -f up result; $1 python3 step.py $2 &
until [ -e up ]; do sleep 0.1; done
kill -KILL $!; wait $!; echo "from the retry" >result; sleep 6
JOB
chown -R scientist: .; sleep 1
job() { as-user sbatch -Q --wait -N2 --exclusive -o /shared/out job.sh "$1" $CONTROL; cat /shared/out >&2; cat result; }
[[ $(job env) == "from the retry" ]] || exit 2
got=$(job 'treecache run -q --')
[[ $got == "from the retry" ]] && right "the command ended with run"
wrong "the command outlived SIGKILL, and the result is '$got'"
END
chmod -R 755 "$W/bin" "$W/disk"
chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 2 "$W" drive
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
