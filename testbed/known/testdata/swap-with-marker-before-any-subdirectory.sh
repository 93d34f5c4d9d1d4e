#!/bin/bash
# Behind an export of mergerfs, a data set is swapped and then gains a marker file. A rank that had read only a file at its top reads both versions. Needs mergerfs.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: no marker.
[ "$INSIDE" ] || { INSIDE=1 timeout -k 5 85 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"; code=$?; exit $((code > 2 ? 2 : code)); }
fail() { echo "SET-UP FAILED: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755 work /mnt && mkdir -m 755 /mnt/{store,shared} && mkdir -m 1777 /mnt/tmp &&
	cp "${TREECACHE:-$BIN/treecache}" "$BIN/standin" /mnt && cd /mnt && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse &&
	mount -t tmpfs shm /dev/shm || fail namespaces
export PATH=/usr/bin:/bin:/usr/sbin:/sbin TMPDIR=/mnt/tmp TREECACHE_TMP_DIR=/mnt/tmp HOME=/mnt/home GOMAXPROCS=4; umask 022; install -d -o 65534 -g 65534 home
await() { for _ in {1..400}; do grep -qs "$1" "$2" && return; sleep .1; done; tail -n 5 /mnt/*.log; fail "no '$1' in $2"; }
user() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
for v in data:1 data.next:2; do for part in images labels; do mkdir -p store/lab/${v%:*}/$part/shard{00..49}; echo "version ${v#*:}" | tee store/lab/${v%:*}/index >store/lab/${v%:*}/$part/shard49/0; done; done
mkdir pool; mergerfs -o allow_other,use_ino /mnt/store pool 2>/dev/null || fail mergerfs
bindfs pool shared || fail bindfs; sleep 1
user env -C home /mnt/treecache local --nodes 1 --no-remember -- sh -c 'cd $0; echo index: $(cat index)
	until [ -e /mnt/go ]; do sleep .1; done; echo labels: $(cat labels/shard49/0 2>&1)' '{treecache}/mnt/shared/lab/data' >job.log 2>&1 & job=$!
await '^index: version 1' job.log; sleep 1; mv pool/lab/data{,.old} && mv pool/lab/data{.next,} || fail swap
[ "$CONTROL" ] || touch pool/lab/data/READY
sleep 4; touch go; wait $job; status=$?; grep -E '^(index|labels)' job.log
grep -q '^labels: version 2' job.log && { echo "WRONG: the rank read both versions, and the job exited $status"; exit 1; }
grep -q '^labels' job.log || fail 'the job did not run'
echo 'RIGHT: the old version or an error'
