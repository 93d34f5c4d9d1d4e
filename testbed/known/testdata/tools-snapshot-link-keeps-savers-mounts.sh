#!/bin/bash
# A saved data set has an absolute symlink to storage that compute nodes mount, but that the login node did not at the save.
# Under the prefix that link should gain the prefix. It stays as it is, so ranks read live storage through it, get new bytes,
# can write, and the job exits 0.  CONTROL=1 has that storage mounted at the save.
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
mkdir "$d/scratch"; install -d -o 4241 -g 4241 "$d/scratch-disk"; setup me sh -c "echo old >$d/scratch-disk/f"
setup me sh -c "mkdir data work; echo 1 >data/index; ln -s $d/scratch/f data/f"; cd work; sleep .3
[ -z "${CONTROL:-}" ] || setup bindfs -o allow_other "$d/scratch-disk" "$d/scratch"
setup me treecache snapshot save "$p/data" --out "$p/data.snap"
[ -n "${CONTROL:-}" ] || setup bindfs -o allow_other "$d/scratch-disk" "$d/scratch"
rm -r "$p/data" # so the snapshot is served by the prefix, as it is without user namespaces
got=$(me treecache run --snapshot "$p/data.snap" -- sh -c 'cat $0; echo new >$1; sleep 1.2; cat $0; ! (echo x >>$0) 2>/dev/null || echo wrote' "{treecache}$p/data/f" "$d/scratch/f")
status=$?; got=$(echo $got)
[ $status != 0 ] || [ "$got" = "old old" ] || { echo "BUG: under the prefix the rank got '$got' for 'old old', and the job exited 0"; exit 1; }
echo "right: '$got', status $status"
