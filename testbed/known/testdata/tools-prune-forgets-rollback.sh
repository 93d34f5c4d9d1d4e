#!/bin/bash
# A snapshot is rolled back by ln -sfn, a job starts from that old version, and the link is put forward again. The newest version,
# which no job uses, then gets a chgrp. The old version's grace should have begun anew, but prune removes it at once, under the job.
# CONTROL=1 leaves the chgrp out.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
tc=${TREECACHE:-$BIN/treecache}
[ -n "${INSIDE:-}" ] || INSIDE=1 exec timeout 200 unshare --mount --pid --net --fork --kill-child --mount-proc bash "$0" "$@"
setup() { "$@" || { echo "set-up failed: $*"; exit 2; }; }
d=$(mktemp -d) && chmod 755 "$d" || exit 2
trap 'cd /; umount -l "$d"; rmdir "$d"' EXIT
setup mount -t tmpfs -o mode=755,size=1500m work "$d"
setup cp "$tc" "$d/treecache"; cd "$d" || exit 2
ip link set lo up; mkdir -m 1777 tmp; mkdir disk fs; install -d -o 4241 -g 4241 disk/home disk/p
mknod -m 666 fuse c 10 229; setup mount --bind fuse /dev/fuse; setup mount -t tmpfs shm /dev/shm
{ cat /etc/passwd; echo "u:x:4241:4241::$d/fs/home:/bin/sh"; echo "v:x:4242:4242::/:/bin/sh"; } >passwd; setup mount --bind passwd /etc/passwd
setup bindfs -o allow_other disk fs; p=$d/fs/p; cd "$p" || exit 2
as() { setpriv --reuid "$1" --regid "$1" --clear-groups env -i GOMAXPROCS=4 HOME="$d/fs/home" TMPDIR="$d/tmp" TREECACHE_TMP_DIR="$d/tmp" TREECACHE_CACHE_SIZE=128MiB PATH="$p/env/bin:$d:/usr/bin:/bin" "${@:2}"; }
me() { as 4241 "$@"; }
setup me sh -c 'mkdir env work; for i in 1 2 3 4; do head -c 30M /dev/urandom >env/f$i; done'; cd work; sleep .3
want=$(cat "$p"/env/* | md5sum); snap=$p/env.snap
setup me treecache snapshot save "$p/env" --out "$snap"; old=$(readlink "$snap")
setup me sh -c 'for f in ../env/*; do echo new >$f; done'; sleep .3
setup me treecache snapshot save "$p/env" --out "$snap"; new=$(readlink "$snap")
sleep 11 # 10 s stands for the week
setup me ln -sfn "$old" "$snap"
me treecache run -q --snapshot "$snap" -- sh -c "touch up; until [ -e go ]; do sleep .1; done; cat $p/env/* | md5sum" >"$d/got" &
for _ in $(seq 300); do [ -e up ] && break; sleep .1; done; setup test -e up
setup me ln -sfn "$new" "$snap"; sleep .1
[ -n "${CONTROL:-}" ] || setup me chgrp 4241 "$snap"
setup me treecache snapshot prune --older-than 10s "$snap"
touch go; wait $!; echo "the job's status is $?; it read $(cat "$d/got") for $want"
[ -e "$p/$old" ] || { echo "BUG: prune removed a version that was current a second ago"; exit 1; }
echo "right: the version is kept"
