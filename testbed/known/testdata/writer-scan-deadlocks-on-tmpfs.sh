#!/bin/bash
# One machine, input on tmpfs, no fault and no change. Input is merely open for writing. A rank that locks its memory makes a private mapping of it writable,
# which reads it with the rank's mmap lock held. Its read must get data at once. CONTROL=1: nobody has the file open for writing.
# Run as root; acts as uid 4242 in private namespaces. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
T=${TREECACHE:-$BIN/treecache}
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -m -p -f --mount-proc bash "$0"
d=$(mktemp -d /var/tmp/core4.XXXXXX); trap 'cd /; umount -l "$d"; rmdir "$d"' EXIT; mount -t tmpfs work "$d" && cp "$T" "$d/treecache" && cd "$d" || exit 2
mkdir dev tmp; head -c 64M /dev/zero >big; chown 4242:4242 . tmp big; chmod 755 .; { cat /etc/passwd; echo "u:x:4242:4242::$d:/bin/sh"; } >passwd
mount --bind passwd /etc/passwd && mount -t tmpfs -o mode=755 x dev && mknod -m 666 dev/fuse c 10 229 && mount --bind dev/fuse /dev/fuse || exit 2
cat >rank.py <<'P'
import ctypes, os, sys, time
c = ctypes.CDLL(None); c.mmap.restype = V = ctypes.c_void_p; S = ctypes.c_size_t
a = c.mmap(None, S(32768), 0, 2 | 0x2000, os.open(sys.argv[1], os.O_RDONLY), S(40 << 20))  # PROT_NONE; MAP_PRIVATE | MAP_LOCKED
t = time.time(); print('returned', c.mprotect(V(a), S(32768), 3), 'after', int(time.time() - t), 's')
P
[ -n "$CONTROL" ] || exec 9>>big; sleep 1
timeout 90 setpriv --reuid 4242 --regid 4242 --clear-groups env -i HOME="$d" TMPDIR="$d/tmp" TREECACHE_TMP_DIR="$d/tmp" PATH="$d:/usr/bin:/bin" \
	treecache local -q --nodes 1 --cache-size 64MiB -- python3 rank.py "{treecache}$d/big" >out 2>&1 9>&-; status=$?
grep -v WARN out | cut -c1-300 | tail -4; echo "status $status"
grep -q 'did not arrive in time' out && exit 1
grep -q '^returned 0' out || exit 2
