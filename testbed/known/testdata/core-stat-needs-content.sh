#!/bin/bash
# A directory has one small file whose content is offline, as on tape. Its attributes are online, so `ls -l` works on storage.
# No rank opens it. Through the cache its stat waits for the content, gives EIO after 25 s, and fails the job.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: the offline file is over 1 MiB.
[ "$INSIDE" ] || INSIDE=1 exec timeout -k 5 200 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"
fail() { echo "SET-UP FAILED: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755 work /mnt && mkdir -m 755 /mnt/{store,shared} && mkdir -m 1777 /mnt/tmp &&
	cp "${TREECACHE:-$BIN/treecache}" "$BIN/standin" /mnt && cd /mnt && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse &&
	mount -t tmpfs shm /dev/shm || fail namespaces
export PATH=/usr/bin:/bin:/usr/sbin:/sbin TMPDIR=/mnt/tmp HOME=/mnt/tmp GOMAXPROCS=4; umask 022
await() { for _ in {1..300}; do grep -qs "$1" "$2" && return; sleep .1; done; fail "$2"; }
user() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
storage() {
	./standin serve --listen 127.0.0.1:7000 "$@" >serve.log 2>&1 & await . serve.log
	./standin mount --server 127.0.0.1:7000 shared >mount.log 2>&1 & await mounted mount.log
}
mkdir -p store/data; echo healthy >store/data/new; head -c $([ "$CONTROL" ] && echo 2M || echo 500K) /dev/urandom >store/data/old
python3 - >tape.log <<'P' &
import ctypes, os
# Reads wait for a permission that never comes, which is how hierarchical storage holds them.
c, CLASS_CONTENT, MARK_ADD, ACCESS_PERM = ctypes.CDLL(None), 4, 1, 0x20000
fd = c.fanotify_init(CLASS_CONTENT, os.O_RDONLY)
assert c.fanotify_mark(fd, MARK_ADD, ctypes.c_uint64(ACCESS_PERM), -100, b'store/data/old') == 0
while True: print('offline', flush=True); os.read(fd, 2400)
P
await offline tape.log; storage --dir /mnt/store; sleep 1
user timeout 5 ls -l shared/data || fail 'storage does not give the attributes'
user ./treecache local --nodes 2 --no-remember -- sh -c 'ls -l $0; echo "ls exited $?"' '{treecache}/mnt/shared/data' >job.log 2>&1 &
for _ in {1..900}; do grep -q 'ls exited' job.log && break; sleep .1; done; cut -c-250 job.log
grep -q '^ls.*Input/output' job.log && { echo 'WRONG: ls -l gave EIO for a file whose attributes storage gives at once'; exit 1; }
grep -q 'ls exited 0' job.log || fail 'the job did not run'
echo 'RIGHT: ls -l worked'
