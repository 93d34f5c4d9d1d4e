#!/bin/bash
# 'snapshot prune keeps a version that you have just launched from.' Compute nodes mount the software's file system read-only,
# so the launch leaves no trace there. The same user's prune on the login node removes the version under the running job.
#   CONTROL=1   the job's mount is writable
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

setup install -d -o 4251 -g 4251 lab disk/lab; setup bindfs -o allow_other disk fs; env=$d/lab/env snap=$d/fs/lab/env.snap
setup as 4251 sh -ec "mkdir $env; echo first >$env/code; sleep .3"
save() { setup as 4251 "$tc" snapshot save "$env" --out "$snap"; }
save; first=$(readlink "$snap"); echo second >"$env/code"; sleep 0.3; save
sleep 11 # the week passes
setup as 4251 ln -s "$first" fs/lab/old.snap
export -f as; export d; mode=ro; [ -z "${CONTROL:-}" ] || mode=rw
unshare --mount bash -c "mount -o remount,bind,$mode $d/fs && as 4251 \"\$@\"" - \
	"$tc" run -q --snapshot "$d/fs/lab/old.snap" -- sh -c "touch tmp/up; until [ -e tmp/go ]; do sleep .1; done" & job=$!
await '[ -e tmp/up ]'
rm fs/lab/old.snap; setup as 4251 "$tc" snapshot prune --older-than 10s "$snap"
touch tmp/go; wait $job
[ -e "disk/lab/$first" ] || { echo "WRONG: prune removed the version that its user had just launched a running job from"; exit 1; }
echo "RIGHT: the version is still there"
