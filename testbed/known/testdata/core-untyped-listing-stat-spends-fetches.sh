#!/bin/bash
# Storage's listings have no file types (DT_UNKNOWN). Nodes run `du` on input that outgrows the caches, one after another, and then one reads it once.
# Each stat fetches the file's content, so the fetches are used up before any file has been opened.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: the listings have types.
[ "$INSIDE" ] || INSIDE=1 exec timeout -k 5 200 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"
fail() { echo "SET-UP FAILED: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755 work /mnt && mkdir -m 755 /mnt/{store,shared} && mkdir -m 1777 /mnt/tmp &&
	cp "${TREECACHE:-$BIN/treecache}" /mnt && cd /mnt && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse &&
	mount -t tmpfs shm /dev/shm || fail namespaces
export PATH=/usr/bin:/bin:/usr/sbin:/sbin TMPDIR=/mnt/tmp HOME=/mnt/tmp GOMAXPROCS=4; umask 022
await() { for _ in {1..300}; do grep -qs "$1" "$2" && return; sleep .1; done; fail "$2"; }
user() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
types=^filetype; [ "$CONTROL" ] && types=filetype
truncate -s 700M disk && mkfs.ext4 -q -b 4096 -O $types disk && mount -o loop disk store || fail ext4
python3 -c "
import os
for i in range(1600): os.makedirs(f'store/data/{i // 100}', exist_ok=True); open(f'store/data/{i // 100}/{i}', 'wb').write(os.urandom(300000))"
sync -f store; sleep 1
user ./treecache local --nodes 4 --cache-size 48MiB --no-remember -- bash -c '
	until [ $TREECACHE_NODE = 0 -o -e /mnt/tmp/turn$TREECACHE_NODE ]; do sleep .1; done
	du -sh $0; touch /mnt/tmp/turn$((TREECACHE_NODE + 1))
	[ $TREECACHE_NODE != 3 ] || echo "read $(cat $0/*/* | wc -c)"' '{treecache}/mnt/store/data' >job.log 2>&1; status=$?
grep -v -e Input/output -e 'given an error' job.log | cut -c-250
grep -q Input/output job.log && { echo "WRONG: du got EIO for $(grep -c '^du.*Input/output' job.log) of 1600 files, and the first pass for $(grep -c '^cat.*Input/output' job.log)"; exit 1; }
[ $status = 0 ] && grep -q 'read 480000000' job.log || fail 'the job did not run'
echo 'RIGHT: all was read'
