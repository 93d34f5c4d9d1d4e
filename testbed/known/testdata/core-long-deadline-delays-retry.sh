#!/bin/bash
# Storage fails for one second, in a job with --deadline 1h. The manual says that a file's second try comes 5 s later.
# It comes after a sixth of the deadline, so the rank waits ten minutes for storage that is well.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: the deadline is the default.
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
mkdir -p store/data; head -c 30M /dev/urandom >store/data/f; storage --dir /mnt/store; sleep 1
deadline=${DEADLINE:-1h}; [ "$CONTROL" ] && deadline=30s
user ./treecache local --nodes 1 --no-remember --deadline $deadline -- python3 -uc '
import os, sys, time
fd = os.open(sys.argv[1], os.O_RDONLY); os.pread(fd, 1, 0); print("opened")
while not os.path.exists("/mnt/go"): time.sleep(.01)
began = time.time(); os.pread(fd, 1, 20 << 20); print(f"read in {time.time() - began:.0f} s")' '{treecache}/mnt/shared/data/f' >job.log 2>&1 &
await opened job.log
./standin mode --server 127.0.0.1:7000 fail && touch go && sleep 1 && ./standin mode --server 127.0.0.1:7000 up || fail outage
for _ in {1..400}; do grep 'read in' job.log && { echo 'RIGHT: the read ended soon after the outage'; exit 0; }; sleep .1; done
cat job.log; cmp store/data/f shared/data/f || fail 'storage is not back'
echo 'WRONG: 40 s after an outage of 1 s, the read is still waiting'; exit 1
