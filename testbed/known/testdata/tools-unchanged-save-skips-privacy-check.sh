#!/bin/bash
# A private snapshot holds a file of mode 600. Its owner opens the snapshots' directory by chmod -R a+rX, and saves with --public.
# That save should fail and name the private file. It is confirmed, since nothing has changed, so the leak goes unnoticed.
# CONTROL=1 touches another file, and the save is then refused.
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
setup me sh -c 'mkdir env work; mkdir -m 700 snaps; echo 1 >env/f; echo secret >env/token; chmod 600 env/token'; cd work
sleep 42 # until the files count as unchanged
setup me treecache snapshot save "$p/env" --out "$p/snaps/env.snap"
setup me chmod -R a+rX "$p/snaps"
[ -z "${CONTROL:-}" ] || setup me touch "$p/env/f"
sleep .3
! me treecache snapshot save "$p/env" --out "$p/snaps/env.snap" --public || { echo "BUG: a public save of a tree with a private file is confirmed"; exit 1; }
echo "right: the save is refused"
