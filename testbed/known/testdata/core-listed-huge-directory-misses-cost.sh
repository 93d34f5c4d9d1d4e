#!/bin/bash
# A rank lists a directory of 60,000 images, and then looks for an optional file beside 3,000 of them. The node has the whole listing,
# but each miss still goes to the root node, its ledger and storage.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: the directory has 20,000 images.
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
n=60000; [ "$CONTROL" ] && n=20000
mkdir store/train; (cd store/train; seq -f %06g.jpg $n | xargs touch); storage --dir /mnt/store; sleep 1
cat >rank.py <<'P'
import os, time
os.chdir(os.environ["TREECACHE_PREFIX"] + "/mnt/shared/train"); names = os.listdir(); print("listed", len(names), flush=True)
while not os.path.exists("/mnt/go"): time.sleep(.1)
began = time.time(); found = sum(os.path.exists(n + ".json") for n in names[:3000]); print(f"found {found} in {time.time() - began:.1f} s")
P
user ./treecache local -q --nodes 1 --no-remember -- python3 rank.py >job.log 2>&1 & job=$!
await ^listed job.log; ./standin counts --server 127.0.0.1:7000 --reset >/dev/null; touch go; wait $job; cat job.log
grep -q '^found 0' job.log || fail 'the job did not run'
asked=$(./standin counts --server 127.0.0.1:7000 --paths | grep -o 'jpg\.json' | wc -l)
[ $asked = 0 ] || { echo "WRONG: storage was asked for $asked names that the node's listing rules out"; exit 1; }
echo 'RIGHT: the misses cost storage nothing'
