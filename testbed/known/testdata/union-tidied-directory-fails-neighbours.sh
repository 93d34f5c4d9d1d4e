#!/bin/bash
# On mergerfs, a job tidies up: it removes those directories of its input that are empty. One that is empty only on the first disk stays, with the
# second disk's times. Its unchanged neighbours must stay readable. Needs mergerfs. CONTROL=1: no tidying. MOVER=1: the pool's own mover tidies the first disk.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed.
[ "$INSIDE" ] || { INSIDE=1 timeout -k 5 85 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"; code=$?; exit $((code > 2 ? 2 : code)); }
fail() { echo "SET-UP FAILED: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755 work /mnt && mkdir -m 755 /mnt/{store,shared} && mkdir -m 1777 /mnt/tmp &&
	cp "${TREECACHE:-$BIN/treecache}" /mnt && cd /mnt && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse &&
	mount -t tmpfs shm /dev/shm || fail namespaces
export PATH=/usr/bin:/bin:/usr/sbin:/sbin TMPDIR=/mnt/tmp TREECACHE_TMP_DIR=/mnt/tmp HOME=/mnt/home GOMAXPROCS=4; umask 022; install -d -o 65534 -g 65534 home
await() { for _ in {1..400}; do grep -qs "$1" "$2" && return; sleep .1; done; tail -n 5 /mnt/*.log; fail "no '$1' in $2"; }
user() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
mkdir -p store/disk1/lab/data/{images{,{00..49}},labels/shard{00..49}}; f=store/disk1/lab/data/labels/shard49/0; truncate -s 900M $f; echo label >>$f; sleep .1
for d in store/disk2/lab/data/images{,{00..49}}; do mkdir -p $d; echo image >$d/0; done; for i in {00..49}; do echo x >store/disk1/lab/data/labels/shard$i/x; done; for d in store/*; do chown -R 65534:65534 $d; sleep .1; done
mergerfs -o allow_other,use_ino,category.create=ff /mnt/store/disk1:/mnt/store/disk2 shared 2>/dev/null || fail mergerfs; sleep 3
user env -C home /mnt/treecache local --nodes 1 --no-remember -- sh -c 'cd $0; echo first: $(cat images*/0 labels/shard00/x)
	until [ -e /mnt/go ]; do sleep .1; done; echo second: $(tail -c 6 labels/shard49/0 2>&1)' '{treecache}/mnt/shared/lab/data' >job.log 2>&1 & job=$!
await '^first: image' job.log; sleep 1; user touch shared/lab/job.out shared/lab/data/results || fail output
if [ "$CONTROL" ]; then :; elif [ "$MOVER" ]; then find store/disk1 -type d -empty -delete; else user rmdir --ignore-fail-on-non-empty shared/lab/data/*/; fi
[ "$(tail -qc 6 shared/lab/data/{images/0,labels/shard49/0} | xargs)" = 'image label' ] || fail 'the input has changed'
sleep 2; touch go; wait $job; status=$?; grep -E '^(first|second|treecache)' job.log | cut -c-200
grep -q '^second' job.log || fail 'the job did not run'
grep -q '^second: label' job.log && [ $status = 0 ] || { echo "WRONG: an unchanged file in an unchanged directory failed, and the job exited $status"; exit 1; }
echo RIGHT
