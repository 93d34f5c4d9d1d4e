#!/bin/bash
# 45,000 files of 100 bytes (4.5 MB) are read for six epochs through a cache of 1 GiB, of which 8 MiB is in memory.
# Run as root from the checkout's top. Exit 1: a read fails. 0: none does. 2: set-up failed. CONTROL=1: --cache-memory 32MiB.
[ "$INSIDE" ] || INSIDE=1 exec unshare --mount "$0"
tc=${TREECACHE:-$BIN/treecache}; as=$PWD/scripts/as-user; memory=8MiB; [ "$CONTROL" = 1 ] && memory=32MiB
[ -x "$tc" ] && [ -x "$as" ] || exit 2
d=$(mktemp -d) || exit 2; trap 'cd /; umount -l "$d/set"; rm -rf --one-file-system "$d"' EXIT; chmod 755 "$d"; mkdir -m 1777 "$d/set" "$d/tmp" "$d/work"; cp "$tc" "$d/treecache"
mount -t tmpfs -o size=256m,mode=755 set "$d/set" && cd "$d/set" || exit 2
/usr/bin/python3 -c "
import os
for x in range(45000): os.makedirs(str(x // 1000), exist_ok=True); open(f'{x // 1000}/{x}.txt', 'w').write(f'{x:0100}')" || exit 2
cd "$d/work"; cat >read.py <<'P'
import errno, os, random, sys
for epoch in range(6):
    order = list(range(45000)); random.Random(epoch).shuffle(order)
    for x in order[int(os.environ['TREECACHE_RANK'])::4]:
        try:
            with open(f'{sys.argv[1]}/{x // 1000}/{x}.txt') as f:
                assert f.read() == f'{x:0100}'
                os.posix_fadvise(f.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)  # as a job's memory limit would
        except OSError as e: print('epoch', epoch + 1, e); sys.exit(11 if e.errno == errno.EIO else 1)
P
sleep 1
timeout 160 "$as" env PATH=/usr/bin:/bin TMPDIR="$d/tmp" "$d/treecache" local --nodes 1 --ranks 4 --no-remember --cache-size 1GiB --cache-memory $memory --path "$d/set" -- python3 read.py "{treecache}$d/set" 2>&1 | cut -c1-420
case ${PIPESTATUS[0]} in 0) exit 0;; 11) exit 1;; *) exit 2;; esac
