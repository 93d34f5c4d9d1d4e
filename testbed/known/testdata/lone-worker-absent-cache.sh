#!/bin/bash
# 'run -- srun -N1 -n1 driver.sh', whose one rank starts one worker, on n3, by ssh. n3's cache is killed before the worker starts.
# FORM=full: instead, its /tmp is full, which refuses the launch. FORM=script: no outer srun, where the job rightly fails. CONTROL=1: no fault.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
tc=${TREECACHE:-${BIN:?}/treecache}
W=$(mktemp -d /var/tmp/steps2.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk}; cp "$tc" "$W/bin/treecache" || exit 2
cat >"$W/bin/drive" <<'END'
#!/bin/bash
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 10; }
await() { until eval "$1"; do ((SECONDS < 120)) || { echo "gave up on: $1"; exit 2; }; sleep 0.1; done; }
bindfs /shared/disk /shared/fs && cd /shared/fs || exit 2
mkdir in work; for i in $(seq 20); do echo 1 >in/$i; done; cd work
cat >count.py <<'JOB'
import glob, socket, sys
print(socket.gethostname(), 'found', len(glob.glob(sys.argv[1] + '/*')))
JOB
cat >driver.sh <<'JOB'
#!/bin/bash
touch /shared/begun; until [[ -e /shared/go ]]; do sleep 0.1; done
ssh n3 python3 $PWD/count.py "$1"
JOB
chmod 755 driver.sh; chown -R scientist: ..; sleep 1
[[ $CONTROL || $FORM == killed ]] || on n3 sh -c 'mount -o remount,size=1m /tmp && { cat /dev/zero >/tmp/full; true; }' 2>/dev/null || exit 2
outer="srun --overlap -N1 -n1 -w n1"; [[ $FORM == script ]] && outer=
as-user sbatch -Q --wait -N3 --exclusive -t 3 -o /shared/out --wrap "treecache run --path /shared/fs/in -- $outer ./driver.sh {treecache}/shared/fs/in" & job=$!
await '[[ -e /shared/begun ]] || ! kill -0 $job 2>/dev/null'
if [[ ! $CONTROL && $FORM == killed ]]; then # this cluster has its own process IDs
	kill -KILL $(pgrep --ns "$(</run/cluster/n3.pid)" --nslist uts -u scientist) || exit 2; sleep 3
fi
touch /shared/go; wait $job; status=$?; cat /shared/out
((status)) || grep -q 'found 20' /shared/out && right "the worker found its input, or the job failed ($status)"
grep -q 'found 0' /shared/out || exit 2
wrong "a worker was told that its input does not exist, and the job exits 0"
END
chmod -R 755 "$W/bin" "$W/disk"; chown -hR 4242:4242 "$W/disk"
CONTROL=${CONTROL-} FORM=${FORM-killed} timeout 170 testbed/slurm/cluster 3 "$W" drive
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
