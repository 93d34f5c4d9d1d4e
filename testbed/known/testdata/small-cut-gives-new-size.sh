#!/bin/bash
# A read never gives truncated data. After the job's start, another machine truncates input files, which frees only 2 MiB of each. A rank that
# opens one just then must get the old size or an error, and gets the new size. A long hole, whose pages are cached, makes the truncation slow.
#   CONTROL=1   the rank opens each file only after the truncation has ended
#   TAIL=0      the part that is cut has no blocks
# Run as root. /var/tmp must be on a disk. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
tc=${TREECACHE:-$BIN/treecache}
[ -n "${INSIDE:-}" ] || INSIDE=1 exec timeout 220 unshare --mount --pid --net --fork --kill-child --mount-proc bash "$0" "$@"
setup() { "$@" || { echo "set-up failed: $*"; exit 2; }; }
await() { until eval "$1"; do ((SECONDS < 150)) || { echo "gave up on: $1"; exit 2; }; sleep 0.1; done; }
d=$(mktemp -d) && chmod 755 "$d" || exit 2
trap 'cd /; umount -l "$d"; rmdir "$d"' EXIT
setup mount -t tmpfs -o mode=755,size=1500m work "$d"
setup cp "$tc" "$d/treecache"; tc=$d/treecache; cd "$d" || exit 2
ip link set lo up; mkdir -m 1777 tmp; mkdir disk fs home; setup mount -t tmpfs shm /dev/shm
mknod -m 666 fuse c 10 229; setup mount --bind fuse /dev/fuse
{ cat /etc/passwd; for u in 4251 4252; do echo "u$u:x:$u:$u::$d/home/$u:/bin/sh"; install -d -o $u -g $u home/$u; done; } >passwd
setup mount --bind passwd /etc/passwd
as() { local u=$1; shift; setpriv --reuid "$u" --regid "$u" --clear-groups env -i HOME="$d/home/$u" TMPDIR="$d/tmp" TREECACHE_TMP_DIR="$d/tmp" TREECACHE_CACHE_SIZE=256MiB GOMAXPROCS=4 PATH=/usr/bin:/bin "$@"; }

volume=$(mktemp -d -p /var/tmp) || exit 2
trap 'cd /; umount -l "$d"; rmdir "$d"; rm -rf "$volume"' EXIT
mkdir "$volume/data"
for f in "$volume"/data/shard{0,1,2}; do head -c $((1 + ${TAIL:-2}))M /dev/urandom >"$f"; truncate -s 1G "$f"; done
chown -R 4251:4251 "$volume"; sync "$volume"/data/*; setup bindfs -o allow_other "$volume" fs; sleep 1; cd home/4251 || exit 2
cat >rank.py <<'END'
import os, sys, time
for i in range(3):
    open(f"ready{i}", "w").close()
    while os.stat(f"{sys.argv[2]}/data/shard{i}").st_size == 1 << 30: time.sleep(.001)
    if sys.argv[3]: time.sleep(3)
    try:
        with open(f"{sys.argv[1]}/shard{i}", "rb") as f:
            print(f"size {os.fstat(f.fileno()).st_size >> 20} MiB, and {len(os.pread(f.fileno(), 4096, 2 << 20))} bytes at an offset of 2 MiB")
    except OSError as e: print(e.strerror)
END
as 4251 "$tc" local --nodes 1 -q -- python3 rank.py "{treecache}$d/fs/data" "$volume" "${CONTROL:-}" >out 2>errors & job=$!
for i in 0 1 2; do await "[ -e ready$i ]"; cat "$volume/data/shard$i" >/dev/null; truncate -s 1M "$volume/data/shard$i"; done
wait $job; echo "the job exited $?"; cat out; [ "$(wc -l <out)" = 3 ] || exit 2
grep -q 'size 1 MiB' out && { echo "WRONG: a file of 1 GiB was served at 1 MiB"; exit 1; }
echo "RIGHT: each file was whole, or gave an error"
