#!/bin/bash
# A rank reads a file through the cache. The file is then written on storage, and the rank takes its first shared fcntl lock on the
# cached one. No writer ever locks it, so that should be granted. CONTROL=1: the file is not written.
# Run as root; acts as uid 4242 in private namespaces. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
T=${TREECACHE:-$BIN/treecache}
[ -n "$INSIDE" ] || INSIDE=1 exec timeout 200 unshare -m -n -p -f --kill-child --mount-proc bash "$0"
d=$(mktemp -d /var/tmp/case.XXXXXX); trap 'cd /; umount -l "$d"; rmdir "$d"' EXIT; mount -t tmpfs -o mode=755 work "$d" && cp "$T" "$d/treecache" && cd "$d" || exit 2
ip link set lo up; mount -t tmpfs shm /dev/shm; mkdir -m 1777 tmp; { cat /etc/passwd; echo "u:x:4242:4242::$d:/bin/sh"; } >passwd
mount --bind passwd /etc/passwd && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse || exit 2
as() { setpriv --reuid 4242 --regid 4242 --clear-groups env -i HOME="$d/tmp" TMPDIR="$d/tmp" TREECACHE_TMP_DIR="$d/tmp" PATH="$d:/usr/bin:/bin" "$@"; }
mkdir data; echo old >data/f; chown -R 4242:4242 data
cat >lock.py <<'END'
import fcntl, sys
cached = open(sys.argv[1]); cached.read()
if not sys.argv[3]: open(sys.argv[2], "w").write("newer")
fcntl.lockf(cached, fcntl.LOCK_SH); print("granted")
END
sleep 1; as treecache local -q --nodes 1 --cache-size 64MiB --no-remember -- python3 lock.py "{treecache}$d/data/f" "$d/data/f" "$CONTROL" >out 2>&1
cut -c1-300 out
grep -qx granted out && { echo "RIGHT: the lock was granted"; exit 0; }
grep -q '^OSError.*Stale file' out && { echo "WRONG: the lock on a cached file was refused"; exit 1; }
echo "the set-up failed"; exit 2
