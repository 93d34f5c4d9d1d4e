#!/bin/bash
# On mergerfs, a job writes its output in its working directory, which is promised to be safe. Unchanged subdirectories then give ESTALE. Needs mergerfs.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: the storage is bindfs.
[ "$INSIDE" ] || { INSIDE=1 timeout -k 5 85 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"; code=$?; exit $((code > 2 ? 2 : code)); }
fail() { echo "SET-UP FAILED: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755 work /mnt && mkdir -m 755 /mnt/{store,shared} && mkdir -m 1777 /mnt/tmp &&
	cp "${TREECACHE:-$BIN/treecache}" "$BIN/standin" /mnt && cd /mnt && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse &&
	mount -t tmpfs shm /dev/shm || fail namespaces
export PATH=/usr/bin:/bin:/usr/sbin:/sbin TMPDIR=/mnt/tmp TREECACHE_TMP_DIR=/mnt/tmp HOME=/mnt/home GOMAXPROCS=4; umask 022; install -d -o 65534 -g 65534 home
await() { for _ in {1..400}; do grep -qs "$1" "$2" && return; sleep .1; done; tail -n 5 /mnt/*.log; fail "no '$1' in $2"; }
user() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
storage() {
	./standin serve --listen 0.0.0.0:7000 "$@" >serve.log 2>&1 & await . serve.log
	./standin mount --server 127.0.0.1:7000 shared >mount.log 2>&1 & await mounted mount.log
}
for i in {00..99}; do mkdir -p store/work/case$i; echo $i >store/work/case$i/input; done; chown -R 65534 store/work
if [ "$CONTROL" ]; then bindfs store shared; else mergerfs -o allow_other,use_ino /mnt/store shared; fi || fail storage; sleep 1
user env -C shared/work /mnt/treecache local --nodes 1 -q --no-remember -- sh -c 'sleep 1; echo started >out.log; echo got $(cat $0/case77/input 2>&1)' '{treecache}/mnt/shared/work' >job.log 2>&1
status=$?; cut -c-250 job.log
grep -q Stale job.log && { echo "WRONG: the job's own output made unchanged input stale, and it exited $status"; exit 1; }
grep -q '^got 77' job.log || fail 'the job did not run'
echo 'RIGHT: the input was read'
