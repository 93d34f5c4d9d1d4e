#!/bin/bash
# 'You can save at any time', and a job gets the version that is newest at its start. On FUSE storage, a launch that reads FILE
# just as a save replaces it fails with 'no such file or directory'. It is a race, so this plans many launches for 50 s.
#   CONTROL=1   the saves are of another snapshot beside it
# Run as root. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
tc=${TREECACHE:-$BIN/treecache}
[ -n "${INSIDE:-}" ] || INSIDE=1 exec timeout 85 unshare --mount --pid --net --fork --kill-child --mount-proc bash "$0" "$@"
setup() { "$@" || { echo "set-up failed: $*"; exit 2; }; }
await() { until eval "$1"; do ((SECONDS < 70)) || { echo "gave up on: $1"; exit 2; }; sleep 0.1; done; }
d=$(mktemp -d) && chmod 755 "$d" || exit 2
trap 'cd /; umount -l "$d"; rmdir "$d"' EXIT
setup mount -t tmpfs -o mode=755,size=1500m work "$d"
setup cp "$tc" "$d/treecache"; tc=$d/treecache; cd "$d" || exit 2
ip link set lo up; mkdir -m 1777 tmp; mkdir disk fs home; setup mount -t tmpfs shm /dev/shm
mknod -m 666 fuse c 10 229; setup mount --bind fuse /dev/fuse
{ cat /etc/passwd; for u in 4251 4252; do echo "u$u:x:$u:$u::$d/home/$u:/bin/sh"; install -d -o $u -g $u home/$u; done; } >passwd
setup mount --bind passwd /etc/passwd
as() { local u=$1; shift; setpriv --reuid "$u" --regid "$u" --clear-groups env -i HOME="$d/home/$u" TMPDIR="$d/tmp" TREECACHE_TMP_DIR="$d/tmp" TREECACHE_CACHE_SIZE=256MiB GOMAXPROCS=4 PATH=/usr/bin:/bin "$@"; }

setup install -d -o 4251 -g 4251 lab lab/env disk/lab; setup bindfs -o allow_other disk fs; env=$d/lab/env snap=$d/fs/lab/env.snap
save() { as 4251 sh -c "echo $RANDOM >$env/code"; sleep .06; as 4251 "$tc" snapshot save "$env" --out "$1" &>/dev/null; }
setup save "$snap"; saves=0
for i in 1 2 3 4 5 6; do
	as 4251 sh -c "until [ -e tmp/end ]; do $tc run --dry-run --snapshot $snap -- true >tmp/out$i 2>&1 || cat tmp/out$i >>tmp/end; echo >>tmp/launches; done" &
done
while ((SECONDS < 50)) && [ ! -e tmp/end ]; do save "$snap${CONTROL:+.other}" && ((++saves)); done
as 4251 touch tmp/end; wait; cat tmp/end; echo "$saves saves, $(wc -l <tmp/launches) launches"
grep -q 'no such file' tmp/end && { echo "WRONG: a launch did not find a snapshot that was being saved again"; exit 1; }
[ ! -s tmp/end ] && ((saves > 10)) || exit 2
echo "RIGHT: every launch found the snapshot"
