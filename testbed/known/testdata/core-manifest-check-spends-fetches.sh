#!/bin/bash
# A data set that outgrows the caches lies in one huge directory, and ranks have its names from a manifest. Four nodes in turn check a few hundred
# files' sizes, and one then reads them once. Each stat fetches the content, so the fetches are used up before any file has been opened.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: each rank lists the directory first.
[ "$INSIDE" ] || { INSIDE=1 timeout -k 5 85 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"; code=$?; exit $((code > 2 ? 2 : code)); }
fail() { echo "SET-UP FAILED: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755 work /mnt && mkdir -m 755 /mnt/{store,shared} && mkdir -m 1777 /mnt/tmp &&
	cp "${TREECACHE:-$BIN/treecache}" "$BIN/standin" /mnt && cd /mnt && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse &&
	mount -t tmpfs shm /dev/shm || fail namespaces
export PATH=/usr/bin:/bin:/usr/sbin:/sbin TMPDIR=/mnt/tmp TREECACHE_TMP_DIR=/mnt/tmp HOME=/mnt/home GOMAXPROCS=4; umask 022; install -d -o 65534 -g 65534 home
await() { for _ in {1..400}; do grep -qs "$1" "$2" && return; sleep .1; done; tail -n 5 /mnt/*.log; fail "no '$1' in $2"; }
user() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
storage() {
	./standin serve --listen 0.0.0.0:7000 "$@" >serve.log 2>&1 & await . serve.log
	./standin mount --server 127.0.0.1:7000 shared >mount.log 2>&1 & await mounted mount.log
}
python3 - <<'P'
import os
os.makedirs("store/lab/train")
for i in range(60000): open(f"store/lab/train/{i}.bin", "wb").write(os.urandom(1000000) if i < 280 else b"")
P
storage --dir /mnt/store --ops 0; sleep 1
cat >home/rank.py <<'P'
import os, random, sys, time
node, names = int(os.environ["TREECACHE_NODE"]), [f"{sys.argv[1]}/{i}.bin" for i in range(280)]
def failures(do):
    failed = 0
    for name in names:
        try: do(name)
        except OSError: failed += 1
    return failed
while node and not os.path.exists(f"/mnt/tmp/turn{node}"): time.sleep(.1)
if sys.argv[2]: os.listdir(sys.argv[1])
print("stat failed for", failures(os.path.getsize), flush=True); open(f"/mnt/tmp/turn{node + 1}", "w")
if node == 3: print("the first pass failed for", failures(lambda name: open(name, "rb").read()))
P
user env -C home ../treecache local --nodes 4 --cache-size 32MiB --no-remember -- python3 rank.py '{treecache}/mnt/shared/lab/train' "$CONTROL" >job.log 2>&1; status=$?
grep 'failed for' job.log
grep -q 'failed for [1-9]' job.log && { echo "WRONG: stat used up the fetches, and the job exited $status"; exit 1; }
[ $status = 0 ] && grep -q 'pass failed for 0' job.log || fail 'the job did not run'
echo 'RIGHT: all was read'
