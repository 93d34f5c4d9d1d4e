#!/bin/bash
# A rank takes an open file's shared lock on a cached file, and keeps only a copy of the descriptor. It asks F_OFD_GETLK whether a
# writer could lock the file, and should be shown that lock. CONTROL=1: it uses the ordinary path.
# Run as root; acts as uid 4242 in private namespaces. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
T=${TREECACHE:-$BIN/treecache}
[ -n "$INSIDE" ] || INSIDE=1 exec timeout 200 unshare -m -n -p -f --kill-child --mount-proc bash "$0"
d=$(mktemp -d /var/tmp/case.XXXXXX); trap 'cd /; umount -l "$d"; rmdir "$d"' EXIT; mount -t tmpfs -o mode=755 work "$d" && cp "$T" "$d/treecache" && cd "$d" || exit 2
ip link set lo up; mount -t tmpfs shm /dev/shm; mkdir -m 1777 tmp; { cat /etc/passwd; echo "u:x:4242:4242::$d:/bin/sh"; } >passwd
mount --bind passwd /etc/passwd && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse || exit 2
as() { setpriv --reuid 4242 --regid 4242 --clear-groups env -i HOME="$d/tmp" TMPDIR="$d/tmp" TREECACHE_TMP_DIR="$d/tmp" PATH="$d:/usr/bin:/bin" "$@"; }
mkdir data; echo bytes >data/a; ln data/a data/b
cat >ask.py <<'END'
import fcntl, os, struct, sys
lock = lambda file, call, kind: struct.unpack_from("h", fcntl.fcntl(file, call, struct.pack("hhqqi4x", kind, 0, 0, 0, 0)))[0]
held = open(sys.argv[1] + "/a"); lock(held, fcntl.F_OFD_SETLK, fcntl.F_RDLCK)
other, copy = open(sys.argv[1] + "/b"), os.dup(held.fileno()); held.close()
print("shown" if lock(other, fcntl.F_OFD_GETLK, fcntl.F_WRLCK) == fcntl.F_RDLCK else "unseen")
END
prefix='{treecache}'; [ -z "$CONTROL" ] || prefix=
sleep 1; as treecache local -q --nodes 1 --cache-size 64MiB --no-remember --path "$d/data" -- python3 ask.py "$prefix$d/data" >out 2>&1
cut -c1-300 out
grep -qx shown out && { echo "RIGHT: the reader's lock was shown"; exit 0; }
grep -qx unseen out && { echo "WRONG: the reader's lock was not shown"; exit 1; }
echo "the set-up failed"; exit 2
