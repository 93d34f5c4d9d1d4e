#!/bin/bash
# The job's cgroup has pids.max = 260, as systemd's TasksMax or a container sets it. A rank reads 2,000 files with 200 threads, which works
# straight from storage. With the cache its processes crash for lack of threads, and the rank is killed.
# Run as root. Exit 1: the bug shows. 0: the job runs, or is refused by name. 2: the set-up failed. CONTROL=1: pids.max is 1,000.
if [ ! "$INSIDE" ]; then
	G=/sys/fs/cgroup/pids$(sed -n 's/^[0-9]*:pids://p' /proc/self/cgroup); [ -d /sys/fs/cgroup/pids ] || G=/sys/fs/cgroup$(sed -n 's/^0:://p' /proc/self/cgroup)
	export G=$G/treecache-case-$$; mkdir "$G" || exit 2; trap 'sleep 1; rmdir "$G"' EXIT
fi
[ "$INSIDE" ] || { INSIDE=1 timeout -k 5 110 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"; code=$?; exit $((code > 2 ? 2 : code)); }
fail() { echo "SET-UP FAILED: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755,size=4g,nr_inodes=0 work /mnt && mkdir -m 755 /mnt/{store,shared} && mkdir -m 1777 /mnt/tmp &&
	cp "${TREECACHE:-$BIN/treecache}" "$BIN/standin" /mnt && cd /mnt && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse &&
	mount -t tmpfs shm /dev/shm || fail namespaces
export PATH=/usr/bin:/bin:/usr/sbin:/sbin TMPDIR=/mnt/tmp TREECACHE_TMP_DIR=/mnt/tmp HOME=/mnt/home GOMAXPROCS=4; umask 022; install -d -o 65534 -g 65534 home
await() { for _ in {1..400}; do grep -qs "$1" "$2" && return; sleep .1; done; tail -n 5 /mnt/*.log; fail "no '$1' in $2"; }
storage() {
	./standin serve --listen 127.0.0.1:7000 "$@" >serve.log 2>&1 & await . serve.log
	./standin mount --server 127.0.0.1:7000 shared >mount.log 2>&1 & await mounted mount.log
}
most=260; [ "$CONTROL" = 1 ] && most=1000
storage --tree stack; find /mnt/shared -type f >files; echo $most >"$G/pids.max" || fail 'no pids controller'
cat >rank.py <<'P'
import sys, threading
files, go, errors = open('files').read().split(), threading.Event(), []
def work():
    go.wait()
    while True:
        try: open(sys.argv[1] + files.pop(), 'rb').read()
        except IndexError: return
        except OSError as e: errors.append(e)
threading.stack_size(1 << 18); pool = [threading.Thread(target=work, daemon=True) for _ in range(200)]
[t.start() for t in pool]; go.set(); [t.join() for t in pool]; print('errors:', len(errors))
P
limited() { (echo $BASHPID >"$G/cgroup.procs" && exec setpriv --reuid 65534 --regid 65534 --clear-groups timeout 80 "$@"); }
[ "$(limited python3 rank.py '')" = 'errors: 0' ] || fail 'the rank fails with no cache'
limited ./treecache local -q --nodes 1 --no-remember --cache-size 1GiB -- python3 rank.py '{treecache}' >job.log 2>&1; code=$?
crashes=$(grep -c '^fatal error' job.log); echo "exit $code, $crashes crashes"
[ "$crashes" = 0 ] || { echo 'WRONG: the cache ran out of threads'; exit 1; }
[ $code = 0 ] || grep 'pids\.max' job.log || fail 'the job failed for another reason'
echo RIGHT
