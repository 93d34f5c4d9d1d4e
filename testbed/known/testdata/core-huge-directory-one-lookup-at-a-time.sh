#!/bin/bash
# 800 loader threads each read one small file of a flat data set that --path names. FUSE storage is idle, and 50 ms away.
# With no cache that takes a second or two. The root node looks up a huge directory's names one at a time, so reads give EIO.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: the directory is just under the size that counts as huge.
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
files=54000; [ "$CONTROL" ] && files=50000 # tmpfs counts 20 bytes for a name
mkdir -p store/data/images; python3 -c "
for i in range($files): open(f'store/data/images/sample-of-the-training-set-{i:08}.jpeg', 'w').write(str(i))"
storage --dir /mnt/store --latency 50ms; sleep 1
cat >rank.py <<'P'
import os, sys, threading, time
node, errors, began = int(os.environ.get('TREECACHE_NODE', 9)), [], time.time()
def read(i):
    try: assert open(f'{sys.argv[1]}/images/sample-of-the-training-set-{i:08}.jpeg').read() == str(i)
    except OSError as e: errors.append(e.strerror)
threads = [threading.Thread(target=read, args=(i * 60 + node,)) for i in range(int(sys.argv[2]))]
[t.start() for t in threads]; [t.join() for t in threads]
print(f'{len(errors)} of {len(threads)} reads failed {set(errors) or ""} in {time.time() - began:.1f} s')
P
direct=$(user python3 rank.py /mnt/shared/data 800); echo "with no cache: $direct"
user ./treecache local --nodes 2 --no-remember --path /mnt/shared/data -- python3 rank.py '{treecache}/mnt/shared/data' 400 >job.log 2>&1; status=$?
cut -c-250 job.log | tail -n 30
line=$(grep -m 1 'reads failed.*Input/output' job.log) && { echo "WRONG: on one node $line; with no cache $direct"; exit 1; }
[ $status = 0 ] || fail 'the job did not run'
echo "RIGHT: $(grep -m 1 'reads failed' job.log)"
