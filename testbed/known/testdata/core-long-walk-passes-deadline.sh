#!/bin/bash
# Storage is busy, and takes 1.2 s for a call. Nothing else is wrong. Two processes each make one system call:
# an open of a path with `..`, and an execve of a script whose interpreter is cached too.
# Each must give data or an error within 30 s.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: one open of a plain path that is as slow.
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
cd store; mkdir -p w/{x/a/b/c/d,y/a/b/c,s/a/b/c,i/a/b/c,p/a/b/c/d/e/f/g/h/i/j}; echo data | tee w/{y/a/b/c,p/a/b/c/d/e/f/g/h/i/j}/f >/dev/null
cp /bin/true w/i/a/b/c/run; echo '#!/mnt/shared/w/i/a/b/c/run' >w/s/a/b/c/tool; chmod 755 w/s/a/b/c/tool; cd ..
storage --dir /mnt/store --latency 1200ms; sleep 1
cat >rank.py <<'P'
import os, time
os.chdir('/mnt/shared/w'); os.listdir()
def timed(name, call, *args):
    began, got = time.time(), 'succeeded'
    try: call(*args)
    except OSError as e: got = 'failed'
    took = time.time() - began; print(f'{"LATE" if took > 30 else "timely"}: {name} {got} after {took:.0f} s;', flush=True)
calls = [('dot-dot', os.open, 'x/a/b/c/d/../../../../../y/a/b/c/f', 0), ('execve', os.posix_spawn, 's/a/b/c/tool', ['tool'], os.environ)]
for c in [('plain', os.open, 'p/a/b/c/d/e/f/g/h/i/j/f', 0)] if os.environ.get('CONTROL') else calls:
    if os.fork() == 0: timed(*c); os._exit(0)
try:
    while True: os.wait()
except ChildProcessError: pass
P
user ./treecache local --nodes 1 --no-remember --in-place /mnt/shared/w -- env TREECACHE_PLAIN_ERRORS=1 python3 /mnt/rank.py >job.log 2>&1; cut -c-250 job.log
grep -q ^LATE job.log && { echo WRONG: $(sed -n 's/^LATE://p' job.log); exit 1; }
grep -q ^timely job.log || fail 'the job did not run'
echo RIGHT: $(sed -n 's/^timely://p' job.log)
