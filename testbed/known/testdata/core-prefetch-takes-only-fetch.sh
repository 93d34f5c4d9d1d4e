#!/bin/bash
# With --max-fetches 1, a rank reads three files that outgrow the caches, each byte once and each file in order. It leaves the second half way, to read the third.
# What was read ahead in the second has used its only fetch, and is evicted meanwhile, so bytes that no rank has read give EIO.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: it finishes the second file first.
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
mkdir -p store/data/{x,y,z}; for f in x y z; do head -c 160M /dev/urandom >store/data/$f/f; done; storage --dir /mnt/store; sleep 1
user ./treecache local --nodes 1 --cache-size 128MiB --max-fetches 1 --no-remember -- python3 -c '
import os, sys
files = {n: open(f"{sys.argv[1]}/{n}/f", "rb", 0) for n in "xyz"}
for n in "xxyyzz" if os.environ.get("CONTROL") else "xxyzzy":
    try: [files[n].read(1 << 20) for _ in range(80)]
    except OSError as e: sys.exit(f"WRONG: the first read of MiB {files[n].tell() >> 20} of {n} gave {e.strerror}")
print("all read")' '{treecache}/mnt/shared/data' >job.log 2>&1; status=$?
cut -c-250 job.log; grep WRONG job.log && exit 1
[ $status = 0 ] && grep -q 'all read' job.log || fail 'the job did not run'
echo 'RIGHT: all was read'
