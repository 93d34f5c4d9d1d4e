#!/bin/bash
# On one machine with no scheduler, a job saves a path under its stable prefix. /tmp is emptied, as at a reboot.
# The next launch has another prefix, and says nothing. The saved path finds no input, and the job exits 0.
#   CONTROL=1   /tmp is not emptied
# Run as root. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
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

install -d -o 4251 -g 4251 data; touch data/{a,b,c}; sleep .3; cd home/4251
setup as 4251 "$tc" run -- sh -c 'echo $TREECACHE_PREFIX$0 | tee saved' "$d/data"
[ -n "${CONTROL:-}" ] || rm -rf "$d"/tmp/*
out=$(as 4251 "$tc" run -- sh -c 'echo $TREECACHE_PREFIX; echo found $(ls $(cat saved) | wc -l)' 2>&1); echo "exit $?: $out"
[[ $out == *"found 3"* ]] || { echo "WRONG: the stable prefix has changed"; exit 1; }
echo "RIGHT: the saved path works"
