#!/bin/bash
# A job of under 375 ranks is not held for its named input if storage answers stats quickly but reads slowly, and its ranks get EIO
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: the input is named with --preload.
[ "$INSIDE" ] || { INSIDE=1 timeout -k 5 120 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"; code=$?; exit $((code > 2 ? 2 : code)); }
fail() { echo "SET-UP FAILED: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755 work /mnt && mkdir -p /mnt/{store/d,shared} && mkdir -m 1777 /mnt/tmp &&
	cp "${TREECACHE:-$BIN/treecache}" "$BIN/standin" /mnt && cd /mnt && mount -t tmpfs shm /dev/shm || fail namespaces
export PATH=/usr/bin:/bin:/usr/sbin:/sbin TMPDIR=/mnt/tmp TREECACHE_TMP_DIR=/mnt/tmp HOME=/mnt/tmp GOMAXPROCS=4
truncate -s 64M store/d/{0..3}; sleep 2
# 256 MiB take 55 s, in operations of 16 KiB.
./standin serve --listen 127.0.0.1:7000 --dir store --ops 300 --request-size 16KiB >served &
until [ -s served ]; do sleep .05; done
./standin mount --server 127.0.0.1:7000 shared >mounted &
until [ -s mounted ]; do sleep .05; done
flag=${CONTROL:+--preload}
# Each of 64 ranks reads 1 MiB in each of the four files at once.
./treecache local -q --nodes 2 --ranks 32 --cache-size 512MiB --no-remember "${flag:---path}" /mnt/shared/d -- \
	sh -c 'seq 0 3 | xargs -P4 -I% dd if=$0/% of=/dev/null bs=1M count=1 skip=$TREECACHE_RANK status=none' {treecache}/mnt/shared/d >job.log 2>&1 &&
	{ echo "RIGHT: all ranks had their input after $SECONDS s"; exit 0; }
cut -c-250 job.log | head -5; grep -q 'did not arrive in time' job.log || fail 'the job did not run'
echo "WRONG: ranks were let start at once, and overloaded storage"; exit 1
