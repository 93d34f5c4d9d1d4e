#!/bin/bash
# A directory is cached in place, and has an absolute symlink to output. A program of mode 711, whose calls /proc hides,
# writes through that link by its ordinary path. That should reach storage. CONTROL=1: the program has mode 755.
# Run as root; acts as uid 4242 in private namespaces. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
T=${TREECACHE:-$BIN/treecache}
[ -n "$INSIDE" ] || INSIDE=1 exec timeout 200 unshare -m -n -p -f --kill-child --mount-proc bash "$0"
d=$(mktemp -d /var/tmp/case.XXXXXX); trap 'cd /; umount -l "$d"; rmdir "$d"' EXIT; mount -t tmpfs -o mode=755 work "$d" && cp "$T" "$d/treecache" && cd "$d" || exit 2
ip link set lo up; mount -t tmpfs shm /dev/shm; mkdir -m 1777 tmp; { cat /etc/passwd; echo "u:x:4242:4242::$d:/bin/sh"; } >passwd
mount --bind passwd /etc/passwd && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse || exit 2
as() { setpriv --reuid 4242 --regid 4242 --clear-groups env -i HOME="$d/tmp" TMPDIR="$d/tmp" TREECACHE_TMP_DIR="$d/tmp" PATH="$d:/usr/bin:/bin" "$@"; }
mkdir -p s/tree s/data; echo old >s/data/f; ln -s "$d/s/data/f" s/tree/link; chown -hR 4242:4242 s
install -m "$([ "$CONTROL" ] && echo 755 || echo 711)" /bin/bash solver || exit 2
sleep 1; as treecache local -q --nodes 1 --cache-size 64MiB --no-remember --in-place "$d/s/tree" -- ./solver -c 'echo new >"$0"' "$d/s/tree/link" >out 2>&1
cut -c1-300 out
[ "$(<s/data/f)" = new ] && { echo "RIGHT: the output was written"; exit 0; }
grep -q 'Read-only file system' out && { echo "WRONG: the output was refused"; exit 1; }
echo "the set-up failed"; exit 2
