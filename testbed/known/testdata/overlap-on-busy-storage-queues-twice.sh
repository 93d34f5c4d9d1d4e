#!/bin/bash
# No fault. Input outgrows the caches, and storage is busy, so that each read queues for about 17 s. One rank reads 4 KiB of a record, and
# just after that another reads the whole record. No read needs more than one turn, so none may fail. CONTROL=1: the two do not overlap.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed.
[ "$INSIDE" ] || { INSIDE=1 timeout -k 5 88 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"; code=$?; exit $((code > 2 ? 2 : code)); }
fail() { echo "SET-UP FAILED: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755 work /mnt && mkdir -m 755 /mnt/{store,shared} && mkdir -m 1777 /mnt/tmp &&
	cp "${TREECACHE:-$BIN/treecache}" /mnt && cd /mnt && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse &&
	mount -t tmpfs shm /dev/shm || fail namespaces
export PATH=/usr/bin:/bin:/usr/sbin:/sbin TMPDIR=/mnt/tmp TREECACHE_TMP_DIR=/mnt/tmp HOME=/mnt/home GOMAXPROCS=4; umask 022; install -d -o 65534 -g 65534 home
user() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
truncate -s 4G store/data; bindfs -o allow_other store shared || fail bindfs; sleep 1; cd home
cat >rank.py <<'P'
import os, random, sys, threading, time
M, K = 1 << 20, 1 << 18; rank = int(os.environ['TREECACHE_RANK']); r = random.Random(1); took = []
def opened():
    fd = os.open(sys.argv[1], os.O_RDONLY); os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_RANDOM); return fd
def read(name, at, size):
    fd, t = opened(), time.time()
    try: got = f'{len(os.pread(fd, size, at))} bytes'
    except OSError as e: got = f'errno {e.errno}'
    print(f'{name}: {got} of {size} in {time.time() - t:.1f} s', flush=True)
def wait_for(name):
    while not os.path.exists(name): time.sleep(.01)
at = 4000 * M + 2 * K
fd = opened(); chunks = r.sample(range(3900), 3900)[rank::3]
for _ in range(50): os.pread(fd, 4096, chunks.pop() * M + 8192)
if rank == 0:  # the shuffled pass goes on in many threads
    time.sleep(1); end = time.time() + 24
    def work():
        while time.time() < end: t = time.time(); os.pread(fd, 4096, chunks.pop() * M + 8192); took.append(time.time() - t)
    threads = [threading.Thread(target=work, daemon=True) for _ in range(int(os.environ.get('THREADS', 310)))]
    [t.start() for t in threads]; time.sleep(2); open('busy', 'w'); [t.join() for t in threads]
    print(f'others: {len(took)} reads, the slowest in {max(took):.1f} s')
elif rank == 1: wait_for('busy'); read('small', at + 8192 + (2 * M if os.environ.get('CONTROL') else 0), 4096)
elif rank == 2: wait_for('busy'); time.sleep(.5); read('large', at, K)
P
user /mnt/treecache local -q --nodes 3 --ranks 1 --cache-size 16MiB --no-remember --storage-ops 20 -- python3 rank.py {treecache}/mnt/shared/data >job.log 2>&1; status=$?; grep -v WARN job.log | cut -c-300 | tail -n 8
grep -q '^large: 262144 bytes' job.log && [ $status = 0 ] && { echo RIGHT; exit 0; }
grep -q '^small: 4096 bytes' job.log && grep -q '^others' job.log && ! grep -q Traceback job.log || fail 'other reads failed too'
echo "WRONG: a read that overlaps another queued twice, and the job exited $status"; exit 1
