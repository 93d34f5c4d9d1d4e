#!/bin/bash
# A job of one machine reads a local disk, where an on-access scanner wrongly denies a file of mode 644 for one second.
# That should be retried, or give EIO and fail the job. Instead the file gives EACCES for the rest of the job, which exits 0 without it.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: the same disk and denial are reached as shared storage.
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
mkdir -p store/data/deep; echo input >store/data/deep/f
python3 - >scanner.log <<'P' &
import ctypes, os, struct, time
c, CLASS_CONTENT, MARK_ADD, ACCESS_PERM, ALLOW, DENY = ctypes.CDLL(None), 4, 1, 0x20000, 1, 2
fd = c.fanotify_init(CLASS_CONTENT, os.O_RDONLY); until = None
assert c.fanotify_mark(fd, MARK_ADD, ctypes.c_uint64(ACCESS_PERM), -100, b'store/data/deep/f') == 0
print('ready', flush=True)
while True:
    file, = struct.unpack_from('i', os.read(fd, 24), 16); until = until or time.time() + 1
    os.write(fd, struct.pack('iI', file, DENY if time.time() < until else ALLOW)); os.close(file)
P
await ready scanner.log; top=store; [ "$CONTROL" ] && { top=shared; storage --dir /mnt/store; }; sleep 1
user ./treecache local --nodes 1 --no-remember -- sh -c 'cat $0/deep/f; sleep 6; echo "later: $(cat $0/deep/f 2>&1)"' "{treecache}/mnt/$top/data" >job.log 2>&1; status=$?
cut -c-250 job.log; user cat store/data/deep/f >/dev/null || fail 'the denial has not ended'
grep -q '^later.*denied' job.log && { echo "WRONG: 5 s after the denial ended, a file of mode 644 still gave EACCES, and the job exited $status"; exit 1; }
grep -q '^later: input' job.log || fail 'the job did not run'
echo 'RIGHT: the file was read once the denial had ended'
