#!/bin/bash
# No fault. One rank makes one shuffled pass, in records of 64 KiB, over a snapshot that is larger than the caches. Its files are unchanged on
# storage, and so stand in for a range with no fetch left. They were written just before the save. STAMPS=touched: long before, and chmod stamps them after it.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: they are 45 s old at the save, so that stamps vouch for them.
[ "$INSIDE" ] || { INSIDE=1 timeout -k 5 88 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"; code=$?; exit $((code > 2 ? 2 : code)); }
fail() { echo "SET-UP FAILED: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755 work /mnt && mkdir -m 755 /mnt/{store,shared} && mkdir -m 1777 /mnt/tmp &&
	cp "${TREECACHE:-$BIN/treecache}" /mnt && cd /mnt && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse &&
	mount -t tmpfs shm /dev/shm || fail namespaces
export PATH=/usr/bin:/bin:/usr/sbin:/sbin TMPDIR=/mnt/tmp TREECACHE_TMP_DIR=/mnt/tmp HOME=/mnt/home GOMAXPROCS=4; umask 022; install -d -o 65534 -g 65534 home
user() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
install -d -o 65534 -g 65534 store/snap; mkdir store/w; for k in {0..39}; do head -c 3M /dev/urandom >store/w/$k; done
bindfs -o allow_other store shared || fail bindfs; cd home; [ -z "$CONTROL$STAMPS" ] || sleep 45
user ../treecache snapshot save /mnt/shared/w --out /mnt/shared/snap/s >save.log 2>&1 || fail "$(cat save.log)"
[ "$STAMPS" != touched ] || chmod 644 /mnt/store/w/*; sleep 1
cat >rank.py <<'P'
import os, random, sys
K = 1 << 16; records = [(k, at) for k in range(40) for at in range(0, 3 << 20, K)]; random.Random(1).shuffle(records); failed = 0
print('rank has begun', flush=True)  # a read that fails part-way kills it
for k, at in records:
    with open(f'{sys.argv[1]}/{k}', 'rb', 0) as f, open(f'/mnt/store/w/{k}', 'rb', 0) as true:
        try: failed += os.pread(f.fileno(), K, at) != os.pread(true.fileno(), K, at)
        except OSError: failed += 1
print(f'rank: {failed} of {len(records)} reads failed')
P
user ../treecache local -q --nodes 1 --ranks 1 --cache-size 32MiB --no-remember --snapshot /mnt/shared/snap/s -- python3 rank.py {treecache}/mnt/shared/w >job.log 2>&1; status=$?
grep -v WARN job.log | cut -c-480 | tail -n 3; grep -q '^rank has begun' job.log || fail 'the job did not run'
[ $status = 0 ] && grep -q '^rank: 0 ' job.log && { echo RIGHT; exit 0; }
echo "WRONG: one pass over unchanged files failed, and the job exited $status"; exit 1
