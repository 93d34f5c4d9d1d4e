#!/bin/bash
# A public snapshot's only version is removed, as by a purge of old files or after verify has found damage. The nightly save makes it again.
# Later saves should keep the choice of --public, or say that they cannot. This one is confirmed, and silently private.
# CONTROL=1 removes nothing. HOW=rename has the same effect by 'mv stack.snap prod.snap', after which launches still work.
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
setup me sh -c 'mkdir stack work; echo 1 >stack/f'; cd work; sleep .3; snap=$p/stack.snap
setup me treecache snapshot save "$p/stack" --out "$snap" --public
job() { as 4242 treecache run -q --no-remember --snapshot "$snap" -- cat "$p/stack/f"; }
setup test "$(job)" = 1
if [ "${HOW:-}" = rename ]; then setup me mv "$snap" "$p/prod.snap"; snap=$p/prod.snap; setup test "$(job)" = 1
elif [ -z "${CONTROL:-}" ]; then setup rm "$snap".versions/*.snap; fi
me treecache snapshot save "$p/stack" --out "$snap" || { echo "right: the save is refused"; exit 0; }
ls -lL "$snap"
[ "$(job)" = 1 ] || { echo "BUG: the save was confirmed, and has locked out the snapshot's readers"; exit 1; }
echo "right: others can still use it"
