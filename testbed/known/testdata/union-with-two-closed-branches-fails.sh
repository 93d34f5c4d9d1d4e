#!/bin/bash
# A directory that lies on two disks of a mergerfs pool gives EIO if the job cannot see the disks, though nothing changes. So does any with OPTS=,xattr=nosys. Needs mergerfs.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: the disks are in sight.
[ "$INSIDE" ] || { INSIDE=1 timeout -k 5 85 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"; code=$?; exit $((code > 2 ? 2 : code)); }
fail() { echo "SET-UP FAILED: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755 work /mnt && mkdir -m 755 /mnt/{store,shared} && mkdir -m 1777 /mnt/tmp &&
	cp "${TREECACHE:-$BIN/treecache}" "$BIN/standin" /mnt && cd /mnt && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse &&
	mount -t tmpfs shm /dev/shm || fail namespaces
export PATH=/usr/bin:/bin:/usr/sbin:/sbin TMPDIR=/mnt/tmp TREECACHE_TMP_DIR=/mnt/tmp HOME=/mnt/home GOMAXPROCS=4; umask 022; install -d -o 65534 -g 65534 home
await() { for _ in {1..400}; do grep -qs "$1" "$2" && return; sleep .1; done; tail -n 5 /mnt/*.log; fail "no '$1' in $2"; }
user() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
mkdir -p store/disk1/lab/data/s{00..99}/x; echo one >store/disk1/lab/data/s77/x/a
mkdir -p store/disk2/lab/data/s77/x; mergerfs -o allow_other,use_ino$OPTS /mnt/store/disk1:/mnt/store/disk2 shared 2>/dev/null || fail mergerfs; sleep 1
export -f user
unshare --mount bash -c '[ "$CONTROL" ] || mount -t tmpfs none /mnt/store; user cat shared/lab/data/s77/x/a || exit
user env -C home /mnt/treecache local -q --nodes 1 --no-remember -- sh -c "echo got \$(ls \$0/s77/x 2>&1)" {treecache}/mnt/shared/lab/data' >job.log 2>&1; status=$?; cut -c-250 job.log
grep -q '^one' job.log || fail storage
grep -q '^got a' job.log && [ $status = 0 ] || { echo "WRONG: exit $status"; exit 1; }
echo RIGHT
