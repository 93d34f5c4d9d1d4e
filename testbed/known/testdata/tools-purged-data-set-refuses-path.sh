#!/bin/bash
# A data set is saved, and jobs name it by --snapshot and --path, as the manual says. Scratch then purges the directory.
# The same line should be served from the snapshot. It is refused with 'no such file or directory'; so is --preload.
# CONTROL=1 leaves those flags out.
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
setup me sh -c 'mkdir data work; echo 1 >data/f'; cd work; sleep .3
setup me treecache snapshot save "$p/data" --out "$p/data.snap"
job() { me treecache run -q --snapshot "$p/data.snap" "$@" -- cat "{treecache}$p/data/f"; }
setup test "$(job --path "$p/data")" = 1
rm -r "$p/data"
for flag in --path --preload; do
	flags=($flag "$p/data"); [ -z "${CONTROL:-}" ] || flags=()
	[ "$(job "${flags[@]}")" = 1 ] || { echo "BUG: $flag is refused for a directory that the snapshot holds"; exit 1; }
done
echo "right: it is served"
