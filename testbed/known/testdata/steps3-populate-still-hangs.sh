#!/bin/bash
# A process that is not dumpable maps a changed file with MAP_POPULATE. FORM=mremap: an ordinary one grows a locked mapping.
# The call must end within 30 s; the rank's own alarm comes at 40. CONTROL=1: MAP_POPULATE in an ordinary process.
# Run as root; acts as uid 4242 in a private mount namespace. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
how=${FORM:-undumpable}; [ -z "$CONTROL" ] || how=populate
T=${TREECACHE:-$BIN/treecache}
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -m "$0"
d=$(mktemp -d /var/tmp/steps3.XXXXXX); trap 'cd /; umount -l "$d/dev" 2>/dev/null; rm -rf "$d"' EXIT; cp "$T" "$d/treecache" && cd "$d" || exit 2
mkdir dev tmp; head -c 64M /dev/zero >big; chown 4242:4242 . tmp big; chmod 755 .; { cat /etc/passwd; echo "u:x:4242:4242::$d:/bin/sh"; } >passwd
mount --bind passwd /etc/passwd && mount -t tmpfs -o mode=755 x dev && mknod -m 666 dev/fuse c 10 229 && mount --bind dev/fuse /dev/fuse || exit 2
cat >rank.py <<'P'
import ctypes, os, signal, sys
how, prefix, f = sys.argv[1:]
c = ctypes.CDLL(None, use_errno=True); c.mmap.restype = c.mremap.restype = V = ctypes.c_void_p; S = ctypes.c_size_t
fd = os.open(prefix + f, os.O_RDONLY); N = 4 << 20; at = S(40 << 20)
if how == 'mremap': a = c.mmap(None, S(4096), 1, 1 | 0x2000, fd, S(0)); N = 6 << 20  # MAP_LOCKED
if how == 'undumpable': c.prctl(4, 0, 0, 0, 0)
os.pwrite(os.open(f, os.O_WRONLY), b'x', 0)  # the file changes on storage
signal.alarm(40); print('calling', flush=True)
if how == 'mremap': r = c.mremap(V(a), S(4096), S(N), 1)
if how in ('undumpable', 'populate'): r = c.mmap(None, S(N), 1, 2 | 0x8000, fd, at)  # MAP_POPULATE
if how == 'madvise': r = c.madvise(V(c.mmap(None, S(N), 1, 1, fd, at)), S(N), 22)  # MADV_POPULATE_READ
if how == 'mlock': r = c.mlock(V(c.mmap(None, S(N), 1, 1, fd, at)), S(N))
if how == 'read':
    try: r = len(os.pread(fd, N, at.value))
    except OSError as e: r = e
print('returned', r, ctypes.get_errno())
P
sleep 1
timeout 90 setpriv --reuid 4242 --regid 4242 --clear-groups env -i HOME="$d" TMPDIR="$d/tmp" TREECACHE_TMP_DIR="$d/tmp" TREECACHE_PLAIN_ERRORS=1 PATH="$d:/usr/bin:/bin" \
	treecache local -q --nodes 1 -- python3 rank.py $how {treecache} "$d/big" >out 2>&1; status=$?
grep -v WARN out | cut -c1-170 | tail -4; echo "$how: status $status after $SECONDS s"
grep -q ^calling out || exit 2
! grep -q SIGALRM out
