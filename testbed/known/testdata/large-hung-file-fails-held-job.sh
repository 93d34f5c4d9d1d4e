#!/bin/bash
# Below the --path of a job of 400 ranks is ONE file of 600 MiB whose reads hang, as while it is on tape. No rank wants it, and storage serves all else at once.
# The ranks must start, and read the healthy input.
# CONTROL=1: no file hangs. MIB=20: the file is small. The job waits five minutes before it fails; this script stops after 100 s.
# Run as root. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
[ "$1" != --control ] || export CONTROL=1
[ "$INSIDE" ] || INSIDE=1 exec timeout -k 5 500 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0"
fail() { echo "the set-up failed: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755 work /mnt && mkdir -m 755 /mnt/store && mkdir -m 1777 /mnt/tmp && mount -t tmpfs -o mode=755 store /mnt/store &&
	cp "${TREECACHE:-$BIN/treecache}" /mnt && cd /mnt && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse && mount -t tmpfs shm /dev/shm || fail namespaces
export PATH=/usr/bin:/bin:/usr/sbin:/sbin TMPDIR=/mnt/tmp TREECACHE_TMP_DIR=/mnt/tmp HOME=/mnt/tmp GOMAXPROCS=4; umask 022
user() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
mkdir -p store/in/{train/d{0..9},vault}; for f in store/in/train/d{0..9}/s{0..19}; do echo sample >$f; done
mkdir store/in/train2; (cd store/in/train2 && seq 20000 | split -l 1 -a 5 - label)
head -c "${MIB:-600}M" /dev/zero >store/in/vault/2019.tar; chown -R 65534 store/in
python3 - >tape.log <<'P' & tape=$!
import ctypes, os
# Reads wait for a permission that never comes, which is how hierarchical storage holds them.
c, CLASS_CONTENT, MARK_ADD, ACCESS_PERM = ctypes.CDLL(None), 4, 1, 0x20000
fd, hung = c.fanotify_init(CLASS_CONTENT, os.O_RDONLY), 0
if not os.environ.get('CONTROL'): assert c.fanotify_mark(fd, MARK_ADD, ctypes.c_uint64(ACCESS_PERM), -100, b'store/in/vault/2019.tar') == 0
while True: print(hung, 'reads hang', flush=True); hung += len(os.read(fd, 2400)) // 24
P
for _ in {1..300}; do grep -qs hang tape.log || sleep .1; done; grep -q hang tape.log || fail fanotify
sleep 1; SECONDS=0; cd /mnt/tmp; echo 127.0.0.1 >hosts
user /mnt/treecache plan --hosts hosts --port 12000 --out job --ranks "${RANKS:-400}" --no-remember --path /mnt/store/in || fail plan
setpriv --reuid 65534 --regid 65534 --clear-groups /mnt/treecache node --job job --dir /mnt/tmp/node --host 127.0.0.1 --cache-size 2GiB >/mnt/job.log 2>&1 & node=$!
while kill -0 $node 2>/dev/null && ((SECONDS < ${WAIT:-100})) && ! grep -qE '^ready|cannot start' /mnt/job.log; do sleep .2; done; took=$SECONDS
plain=$(user timeout 20 cat /mnt/store/in/train/*/* | wc -l); prefix=$(awk '$1 == "ready" { print $3 }' /mnt/job.log)
[ "$prefix" ] && user /mnt/treecache exec --dir /mnt/tmp/node -- bash -c 'echo "read $(cat $0/*/* | wc -l) samples"' "$prefix/mnt/store/in/train" >>/mnt/rank.log 2>&1
tail -n 1 /mnt/tape.log; cut -c1-300 /mnt/job.log /mnt/rank.log 2>/dev/null | head -20; kill $tape; kill $node 2>/dev/null; wait $node
((plain == 200)) || fail 'storage does not serve the healthy files'
grep -qx 'read 200 samples' /mnt/rank.log 2>/dev/null && { echo "RIGHT: the rank started after $took s, and read all of the healthy input"; exit 0; }
[ "$prefix" ] && { echo "WRONG: the rank started after $took s, and could not read the healthy input"; exit 1; }
grep -q 'waiting for a preload' /mnt/job.log || fail 'the node did not start'
echo "WRONG: no rank has started after $took s, though only one file hangs and storage serves all 200 samples"; exit 1
