#!/bin/bash
# One rank opens one small file in a directory of 30,000, on storage that takes 150 ms for a call. With no cache that takes a second.
# The cache first lists the whole directory, since it does not count as huge, and the open gives EIO after 25 s.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: the directory is twice as large, and so is huge.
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
files=30000; [ "$CONTROL" ] && files=60000 # tmpfs counts 20 bytes for a name
mkdir -p store/data/images; python3 -c "
for i in range($files): open(f'store/data/images/{i:08}.jpeg', 'w').write('pixels\n')"
storage --dir /mnt/store --latency 150ms; sleep 1
SECONDS=0; user cat shared/data/images/00000007.jpeg >/dev/null || fail storage; direct=$SECONDS
user ./treecache local --nodes 2 --no-remember -- sh -c 'cat $TREECACHE_PREFIX/mnt/shared/data/images/00012345.jpeg' >job.log 2>&1; status=$?
cut -c-250 job.log
grep -q '^cat.*Input/output' job.log && { echo "WRONG: one open gave EIO, where storage serves such a file in under $((direct + 1)) s"; exit 1; }
[ $status = 0 ] && grep -q pixels job.log || fail 'the job did not run'
echo 'RIGHT: the file was read'
