#!/bin/bash
# Two directories hold hard links of one file, as after `cp -al` or `rsync --link-dest`. A rank stats it in the old directory, which is then
# renamed. Reading it in the other directory, where nothing has changed, gives ESTALE.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: the rank never looks at the old directory.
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
mkdir -p store/lab/v1; head -c 30M /dev/urandom >store/lab/v1/weights; cp -al store/lab/v{1,2}; bindfs store shared || fail bindfs; sleep 1
look='v1/weights v2/weights'; [ "$CONTROL" ] && look=v2/weights
user env -C home /mnt/treecache local --nodes 1 --no-remember -- sh -c 'cd $TREECACHE_PREFIX/mnt/shared/lab; ls -l $0; echo up
	until [ -e /mnt/go ]; do sleep .1; done; cmp v2/weights /mnt/store/lab/v2/weights && echo same' "$look" >job.log 2>&1 & job=$!
await ^up job.log; sleep 1; mv store/lab/{v1,retired}; sleep 1; touch go; wait $job; status=$?; cut -c-250 job.log
grep -qE 'Stale|Input/output' job.log && { echo "WRONG: an unchanged file at an unchanged path gave an error, and the job exited $status"; exit 1; }
grep -q ^same job.log || fail 'the job did not run'
echo 'RIGHT: the file was read'
