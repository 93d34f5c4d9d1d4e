#!/bin/bash
# Storage stalls while seven ranks each announce 2,500 single pages with POSIX_FADV_WILLNEED. An eighth rank's read must end within 30 s.
# Run as root. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails. With CONTROL=1 each announces 500 records.
[ -n "$INSIDE" ] || { d=$(mktemp -d); INSIDE=$d timeout -s KILL 200 unshare --mount --pid --fork --kill-child --mount-proc --net bash "$0"; code=$?; rm -rf "$d"; exit $((code > 2 ? 2 : code)); }
d=$INSIDE; chmod 755 "$d" && cp "${TREECACHE:-$BIN/treecache}" "$BIN/standin" "$d" && cd "$d" || exit 2
ip link set lo up; mkdir -p dev home/tmp disk shared; chown -R 1:1 home
mount -t tmpfs -o mode=755 dev dev && mknod -m 666 dev/fuse c 10 229 && mount --bind dev/fuse /dev/fuse || exit 2
truncate -s 1G disk/records disk/other
./standin serve --listen 127.0.0.1:7000 --dir disk >/dev/null & sleep 1
./standin mount --server 127.0.0.1:7000 shared >/dev/null & sleep 3

cat >rank.py <<'PY'
import os, random, sys, time
rank, batch, size = int(os.environ["TREECACHE_RANK"]), int(sys.argv[2]), 4096
fd = os.open(sys.argv[1] + ("/records" if rank else "/other"), os.O_RDONLY)
open(f"home/ready{rank}", "w")
while not os.path.exists("stalled"): time.sleep(.05)
if rank:
    for record in random.Random(1).sample(range((1 << 30) // size), 8 * batch)[rank::8]:
        os.posix_fadvise(fd, record * size, size, os.POSIX_FADV_WILLNEED)
else:
    time.sleep(3); began = time.monotonic()
    try: os.pread(fd, size, 500 << 20)
    except OSError: pass
    print(round(time.monotonic() - began))
PY
batch=2500; [ -z "$CONTROL" ] || batch=500
{ until [ "$(ls home | grep -c ready)" = 8 ]; do sleep .1; done; ./standin mode --server 127.0.0.1:7000 stall; touch stalled
	until [ -s out ]; do sleep .1; done; ./standin mode --server 127.0.0.1:7000 up; } &
setpriv --reuid 1 --regid 1 --clear-groups env -i HOME="$d/home" TREECACHE_TMP_DIR="$d/home/tmp" PATH=/usr/bin:/bin \
	./treecache local --quiet --nodes 1 --ranks 8 -- python3 rank.py "{treecache}$d/shared" $batch >out 2>err
[ -s out ] || { cat err; echo "the set-up failed"; exit 2; }
echo "one read of 4 KiB took $(cat out) s, of at most 30"
[ "$(cat out)" -le 30 ]
