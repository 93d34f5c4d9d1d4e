#!/bin/bash
# During the job, a directory on FUSE storage is moved, and a symlink is left in its place. Files below it should give old bytes or ESTALE.
# Instead each one is taken for a fault of storage, and gives EIO after 10 s.
# Run as root; needs bindfs. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: no symlink is left.
[ "$INSIDE" ] || INSIDE=1 exec timeout -k 5 200 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"
fail() { echo "SET-UP FAILED: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755 work /mnt && mkdir -m 755 /mnt/{store,shared} && mkdir -m 1777 /mnt/tmp &&
	cp "${TREECACHE:-$BIN/treecache}" /mnt && cd /mnt && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse &&
	mount -t tmpfs shm /dev/shm || fail namespaces
export PATH=/usr/bin:/bin:/usr/sbin:/sbin TMPDIR=/mnt/tmp HOME=/mnt/tmp GOMAXPROCS=4; umask 022
await() { for _ in {1..300}; do grep -qs "$1" "$2" && return; sleep .1; done; fail "$2"; }
user() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
mkdir -p store/data/in; for f in a {b,l}{1..300} k z; do echo old >store/data/in/$f; done
bindfs store shared || fail bindfs; sleep 1
user ./treecache local --nodes 1 --no-remember -- bash -c 'cat $0/in/a; until [ -e /mnt/go ]; do sleep .1; done; SECONDS=0; cat $0/in/{z,k}; echo "took $SECONDS s"' '{treecache}/mnt/shared/data' >job.log 2>&1 & job=$!
await '^old' job.log; mv store/data/in store/moved; [ "$CONTROL" ] || ln -s ../moved store/data/in; sleep 4; touch go; wait $job; cut -c-300 job.log
grep -q '^cat.*Input/output' job.log && { echo "WRONG: two files gave EIO, which $(grep '^took' job.log)"; exit 1; }
grep -q '^took' job.log || fail 'the job did not run'
echo 'RIGHT: old bytes or ESTALE'
