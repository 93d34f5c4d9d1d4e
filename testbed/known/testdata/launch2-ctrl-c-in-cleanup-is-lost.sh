#!/bin/bash
# Ctrl-C comes just after a step's srun has ended, while 'run' cleans up. With no cache it would stop the script in its next line.
# CONTROL=1: it comes while the script is in that next line.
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
cat >steps.sh <<'JOB'
$1 sh -c 'srun true; echo $$ >pid'
touch next; sleep 4
echo "the script went on"
JOB
cat >press.py <<'JOB'
import os, signal, subprocess, sys, time
script = subprocess.Popen(['bash', 'steps.sh', sys.argv[1]], process_group=0, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
def ended():
    try: return not os.path.exists('/proc/%d' % int(open('pid').read()))
    except (OSError, ValueError): return False
while not (os.path.exists('next') if sys.argv[2:] else ended()): time.sleep(0.005)
time.sleep(0.03); os.killpg(script.pid, signal.SIGINT); print('status', script.wait()); os.remove('pid')
JOB
chown -R scientist: .; sleep 1
job() { rm -f next; as-user timeout 60 salloc -Q -N2 --exclusive python3 press.py "$1" $CONTROL; }
[[ $(job env) == "status -2" ]] || exit 2
got=$(job 'treecache run -q --')
[[ $got == "status -2" ]] && right "Ctrl-C ended the script"
[[ $got == *"went on"* ]] || exit 2
wrong "after Ctrl-C the script went on, and exits 0"
END
chmod -R 755 "$W/bin" "$W/disk"
chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-} timeout 170 testbed/slurm/cluster 2 "$W" drive
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
