#!/bin/bash
# A program that all may read, and that an ACL lets the user run, is saved. From a private snapshot the job runs it.
# With --public, the same user's job passes it over, runs the next one on PATH, and exits 0.  CONTROL=1 saves it privately.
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
p=$d/disk/p; cd "$p" || exit 2 # bindfs applies no ACLs
setup me sh -c 'mkdir stack demo work; printf "#!/bin/sh\necho demo\n" >demo/solve; chmod +x demo/solve'
printf '#!/bin/sh\necho real\n' >stack/solve; chmod 744 stack/solve; setup setfacl -m u:4241:rx stack/solve; cd work; sleep .3
share=--public; [ -z "${CONTROL:-}" ] || share=
me treecache snapshot save "$p/stack" --out "$p/stack.snap" $share || { echo "right: the save is refused"; exit 0; }
rank=(bash -c "PATH=$p/stack:$p/demo; solve"); setup test "$(me "${rank[@]}")" = real
got=$(me treecache run --snapshot "$p/stack.snap" -- "${rank[@]}"); status=$?
[ $status != 0 ] || [ "$got" = real ] || { echo "BUG: the job ran '$got', and exited 0"; exit 1; }
echo "right: '$got', status $status"
