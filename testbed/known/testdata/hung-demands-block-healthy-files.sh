#!/bin/bash
# Ranks open 200 files whose reads hang, as while they are on tape. Healthy files of the same file system should still come.
# Instead the root node takes 64 hung calls for an outage, and admits no more.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: no file hangs.
[ "$INSIDE" ] || INSIDE=1 exec timeout -k 5 220 unshare --mount --net --pid --fork --kill-child --mount-proc "$0"
fail() { echo "SET-UP FAILED: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755 work /mnt && mkdir -m 755 /mnt/store && mkdir -m 1777 /mnt/tmp &&
	cp "${TREECACHE:-$BIN/treecache}" /mnt && cd /mnt && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse || fail namespaces
export PATH=/usr/bin:/bin TMPDIR=/mnt/tmp GOMAXPROCS=4; umask 022
await() { for _ in {1..300}; do grep -qs "$1" "$2" && return; sleep .1; done; fail "$2"; }

python3 - >tape.log <<'P' &
import ctypes, glob, os
os.mkdir('store/data')
for i in range(2400): open(f'store/data/{"new" if i < 2000 else "old"}{i:04}', 'w').write(str(i))
for i in range(9): os.makedirs(f'store/other/{i}'); open(f'store/other/{i}/f', 'w').write('healthy')
# Reads of the old files wait for a permission that never comes, which is how hierarchical storage holds them.
c, CLASS_CONTENT, MARK_ADD, ACCESS_PERM = ctypes.CDLL(None), 4, 1, 0x20000
fd = c.fanotify_init(CLASS_CONTENT, os.O_RDONLY)
for f in [] if os.environ.get('CONTROL') else glob.glob('store/data/old*'):
    assert c.fanotify_mark(fd, MARK_ADD, ctypes.c_uint64(ACCESS_PERM), -100, f.encode()) == 0
hung = 0
while True: print(hung, 'reads hang', flush=True); hung += len(os.read(fd, 2400)) // 24
P
await hang tape.log
sleep 1

cat >rank.py <<'P'
import sys, time
top = sys.argv[1]
def read(path):
    began = time.time()
    try: open(top + path).read()
    except OSError as e:
        took = time.time() - began; open(path).read()
        sys.exit(f'WRONG: {path}: {e.strerror} after {took:.0f} s, though storage serves it in {time.time() - began - took:.1f} s')
import threading
for i in range(2000, 2400, 2): threading.Thread(target=lambda i=i: open(f"{top}/mnt/store/data/old{i}").read(), daemon=True).start()
for i in 5, 2, 7: time.sleep(5); read(f'/mnt/store/other/{i}/f')
print('all read')
P
setpriv --reuid 65534 --regid 65534 --clear-groups ./treecache local --nodes 3 --no-remember -- python3 rank.py '{treecache}' >job.log 2>&1; status=$?
tail -n 1 tape.log
grep -m 1 WRONG job.log && exit 1
[ $status = 0 ] && grep -q 'all read' job.log || fail 'the job did not run'
echo 'RIGHT: every healthy file was read'
