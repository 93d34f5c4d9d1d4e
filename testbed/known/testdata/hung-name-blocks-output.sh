#!/bin/bash
# On FUSE storage, the lookup of one subdirectory hangs, because the volume behind it is down. No rank ever names it.
# The root node's prefetch looks it up, which holds the parent directory's lock. The rank's own output beside it then waits.
# Run as root; needs bindfs. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: that volume is up.
[ "$INSIDE" ] || INSIDE=1 exec timeout -k 5 200 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"
fail() { echo "SET-UP FAILED: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755 work /mnt && mkdir -m 755 /mnt/{store,shared} && mkdir -m 1777 /mnt/tmp &&
	cp "${TREECACHE:-$BIN/treecache}" /mnt && cd /mnt && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse &&
	mount -t tmpfs shm /dev/shm || fail namespaces
export PATH=/usr/bin:/bin:/usr/sbin:/sbin TMPDIR=/mnt/tmp HOME=/mnt/tmp GOMAXPROCS=4; umask 022
await() { for _ in {1..300}; do grep -qs "$1" "$2" && return; sleep .1; done; fail "$2"; }
user() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
mkdir -p store/proj/{archive,input} tape; echo healthy | tee store/proj/params >store/proj/input/a; chown -R 65534 store/proj
bindfs -f -o attr_timeout=0,entry_timeout=0 tape store/proj/archive & volume=$!; await proj/archive /proc/mounts
bindfs --multithreaded store shared || fail bindfs
sleep 1; [ "$CONTROL" ] || kill -STOP $volume
cd shared/proj; user timeout 5 cat params input/a >/dev/null || fail 'storage does not serve the healthy files'
sleep 2
user /mnt/treecache local --nodes 1 --no-remember -- bash -c 'sleep 2; (echo 1 >result; echo "wrote after $SECONDS s") & cat $0/params $0/input/a; echo "ended after $SECONDS s"' '{treecache}/mnt/shared/proj' >/mnt/job.log 2>&1 & job=$!
cd /mnt; for _ in {1..900}; do grep -q ended job.log && break; sleep .1; done
for _ in {1..100}; do grep -q wrote job.log && break; sleep .1; done
grep -q wrote job.log; blocked=$?
kill -CONT $volume; wait $job; status=$?; cat job.log
grep -q 'Input/output error' job.log && { echo "WRONG: healthy files beside a hung name gave EIO, and the job exited $status"; exit 1; }
[ $status = 0 ] && grep -q healthy job.log || fail 'the job did not run'
[ $blocked = 0 ] || { echo "WRONG: the rank's own output file was not created until the volume came back"; exit 1; }
echo 'RIGHT: the healthy files were read, and the output was written'
