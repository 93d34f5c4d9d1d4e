#!/bin/bash
# No fault. Storage is busy, so that each open takes some seconds. Twenty ranks read small files of one directory, and every other step try to make
# __pycache__ there, which is refused. No call waits half of the deadline, so none may fail. CONTROL=1: no mkdir.
# HOW=one: only one rank calls mkdir. HOW=import: the ranks merely import Python modules that have no bytecode.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed.
export HOW=${HOW:-all}
[ "$INSIDE" ] || { INSIDE=1 timeout -k 5 88 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"; code=$?; exit $((code > 2 ? 2 : code)); }
fail() { echo "SET-UP FAILED: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755 work /mnt && mkdir -m 755 /mnt/{store,shared} && mkdir -m 1777 /mnt/tmp &&
	cp "${TREECACHE:-$BIN/treecache}" /mnt && cd /mnt && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse &&
	mount -t tmpfs shm /dev/shm || fail namespaces
export PATH=/usr/bin:/bin:/usr/sbin:/sbin TMPDIR=/mnt/tmp TREECACHE_TMP_DIR=/mnt/tmp HOME=/mnt/home GOMAXPROCS=4; umask 022; install -d -o 65534 -g 65534 home
user() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
mkdir store/d; for i in {0..399}; do mkdir store/d/$i; echo x >store/d/$i/f; echo $i | tee store/d/m$i.py >store/d/f$i; done; bindfs -o allow_other store shared || fail bindfs; sleep 8; cd home
cat >rank.py <<'P'
import os, random, sys, time
how = os.environ['HOW'].split(); d = sys.argv[1]; k = int(os.environ['TREECACHE_RANK']); r = random.Random(k)
if 'import' in how: sys.path.append(d); sys.dont_write_bytecode = bool(os.environ.get('CONTROL'))
began = time.time(); worst = n = 0
while time.time() - began < 45:
    t = time.time(); n += 1
    try:
        if 'import' in how: __import__(f'm{r.randrange(400)}')
        elif k == 0 or 'all' in how and n % 2:
            os.stat(d + '/f0')
            try: os.environ.get('CONTROL') or os.mkdir(d + '/__pycache__')
            except OSError as e:
                if e.errno != 30: raise
            time.sleep(.05)
        else: open(f'{d}/f{r.randrange(400)}').read()
    except OSError as e: sys.exit(f'GOT {e.errno} after {time.time() - began:.1f} s, call {time.time() - t:.1f} s')
    worst = max(worst, time.time() - t)
print(f'{n}/{worst:.1f}')
P
user /mnt/treecache local -q --nodes 1 --ranks 20 --cache-size 64MiB --no-remember --storage-ops 9 -- python3 rank.py {treecache}/mnt/shared/d >job.log 2>&1; status=$?; grep -v WARN job.log | cut -c-250 | head -n 4
[ $status = 0 ] && { echo RIGHT; exit 0; }
grep -qE '^GOT 5 |killed process' job.log && ! grep -q 'show its clock' job.log || fail 'the job did not run'
echo "WRONG: the job exited $status on storage that was only busy: $(grep -m1 ^GOT job.log)"; exit 1
