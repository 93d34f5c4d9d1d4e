#!/bin/bash
# No fault, fast storage. A rank has sampled input that outgrows the caches. It then reads neighbouring records of 4 KiB, with read-ahead off, and works
# for 0.15 s on each. Each call takes milliseconds, so none may fail. By default it is not dumpable, so /proc hides its calls. CONTROL=1: it is dumpable.
# HOW='full random splice' uses splice in a process that is not hidden, and HOW='full random hidden mmap' a mapping.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed.
export HOW=${HOW:-full random $([ "$CONTROL" ] || echo hidden)}
[ "$INSIDE" ] || { INSIDE=1 timeout -k 5 88 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"; code=$?; exit $((code > 2 ? 2 : code)); }
fail() { echo "SET-UP FAILED: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755 work /mnt && mkdir -m 755 /mnt/{store,shared} && mkdir -m 1777 /mnt/tmp &&
	cp "${TREECACHE:-$BIN/treecache}" /mnt && cd /mnt && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse &&
	mount -t tmpfs shm /dev/shm || fail namespaces
export PATH=/usr/bin:/bin:/usr/sbin:/sbin TMPDIR=/mnt/tmp TREECACHE_TMP_DIR=/mnt/tmp HOME=/mnt/home GOMAXPROCS=4; umask 022; install -d -o 65534 -g 65534 home
user() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
truncate -s 2G store/data; bindfs -o allow_other store shared || fail bindfs; sleep 1; cd home
cat >rank.py <<'P'
import ctypes, mmap, os, random, sys, time
how = os.environ['HOW'].split(); fd = os.open(sys.argv[1], os.O_RDONLY); r = random.Random(1); M = 1 << 20
if 'full' in how:
    for k in r.sample(range(1024), 300): os.pread(fd, 4096, k * M + 8192)
if 'hidden' in how: ctypes.CDLL(None).prctl(4, 0, 0, 0, 0)
if 'random' in how: os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_RANDOM)
rd, wr = os.pipe(); size = int(os.environ.get('SIZE', 4096)); m = mmap.mmap(fd, 0, prot=1)
if 'random' in how: m.madvise(mmap.MADV_RANDOM)
began = time.time(); at = 1500 * M
while time.time() - began < 34:
    t = time.time()
    try:
        if 'sendfile' in how: n = os.sendfile(wr, fd, at, 1 << 30); os.read(rd, n)
        elif 'splice' in how: n = os.splice(fd, wr, size, at); os.read(rd, n)
        elif 'mmap' in how: n = len(m[at:at + size])
        else: n = len(os.pread(fd, size, at))
    except OSError as e: sys.exit(f'GOT {e} after {time.time() - began:.1f} s, from a call that took {time.time() - t:.3f} s')
    at += n; time.sleep(.15)
print('read all')
P
user /mnt/treecache local -q --nodes 2 --ranks 1 --cache-size 64MiB --no-remember -- sh -c '[ $TREECACHE_RANK != 0 ] || exec python3 rank.py $0' {treecache}/mnt/shared/data >job.log 2>&1; status=$?; grep -v WARN job.log | cut -c-300
grep -q '^read all' job.log && [ $status = 0 ] && { echo RIGHT; exit 0; }
grep -q 'did not arrive' job.log || fail 'the job did not run'
echo "WRONG: a prompt read of healthy storage ran out of time"; exit 1
