#!/bin/bash
# Storage is busy, and takes 1.2 s for a call. A rank goes down a tree with one lstat for each level, as realpath does. Each takes about 5 s.
# The cache counts the earlier calls' time against the next, and gives it EIO though it has hardly waited.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: the rank rests for 3 s after every third call.
[ "$INSIDE" ] || INSIDE=1 exec timeout -k 5 200 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"
fail() { echo "SET-UP FAILED: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755 work /mnt && mkdir -m 755 /mnt/{store,shared} && mkdir -m 1777 /mnt/tmp &&
	cp "${TREECACHE:-$BIN/treecache}" "$BIN/standin" /mnt && cd /mnt && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse &&
	mount -t tmpfs shm /dev/shm || fail namespaces
export PATH=/usr/bin:/bin:/usr/sbin:/sbin TMPDIR=/mnt/tmp HOME=/mnt/tmp GOMAXPROCS=4; umask 022
await() { for _ in {1..300}; do grep -qs "$1" "$2" && return; sleep .1; done; fail "$2"; }
user() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
storage() {
	./standin serve --listen 127.0.0.1:7000 "$@" >serve.log 2>&1 & await . serve.log
	./standin mount --server 127.0.0.1:7000 shared >mount.log 2>&1 & await mounted mount.log
}
mkdir -p store/a/b/c/d/e/f/g/h/i; storage --dir /mnt/store --latency 1200ms; sleep 1
user ./treecache local --nodes 1 --no-remember -- python3 -uc '
import os, sys, time
path = sys.argv[1]
for n, name in enumerate("abcdefghi", 1):
    path, began = f"{path}/{name}", time.time()
    try: os.lstat(path); print(f"call {n} took {time.time() - began:.1f} s")
    except OSError as e: sys.exit(f"WRONG: call {n} got {e.strerror} after only {time.time() - began:.1f} s")
    if os.environ.get("CONTROL") and n % 3 == 0: time.sleep(3)' '{treecache}/mnt/shared' >job.log 2>&1; status=$?
cut -c-250 job.log; grep WRONG job.log && exit 1
[ $status = 0 ] && grep -q 'call 9 took' job.log || fail 'the job did not run'
echo 'RIGHT: every call succeeded'
