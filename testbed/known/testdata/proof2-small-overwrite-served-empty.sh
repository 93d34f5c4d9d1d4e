#!/bin/bash
# Sparse files of 40 KB are overwritten during the job (open with O_TRUNC) by a process of low priority on a busy core. A rank that comes
# to one just then must get its old bytes or an error. Run as root. Needs bindfs, python3 and ext4. FULL=1: they are full, and it is rare.
TC=${TREECACHE:-${BIN:?set BIN or TREECACHE}/treecache}
[ -n "$INSIDE" ] || INSIDE=1 exec timeout -s KILL 170 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0"
top=$PWD d=$(mktemp -d) && chmod 755 "$d" && cd "$d" || exit 2
trap 'cd /; cut -d" " -f2 /proc/mounts | grep "^$d/" | tac | xargs -rn1 umount -l 2>/dev/null; rm -rf "$d"' EXIT
mkdir dev disk fs home tmp && chown 4242:4242 disk home tmp && cp "$TC" treecache || exit 2
{ cat /etc/passwd; echo "u:x:4242:4242::$d/home:/bin/sh"; } >passwd
ip link set lo up && mount --bind passwd /etc/passwd && mount -t tmpfs x /dev/shm && mount -t tmpfs -o mode=755 x dev &&
	mknod -m 666 dev/fuse c 10 229 && mount --bind dev/fuse /dev/fuse || exit 2
as() { setpriv --reuid 4242 --regid 4242 --clear-groups env -i HOME="$d/home" PATH=/usr/bin:/bin TREECACHE_TMP_DIR="$d/tmp" "$@"; }
await() { for _ in $(seq 600); do [ -e "$1" ] && return; sleep .05; done; echo "set-up: no $1"; exit 2; }
size=40000; [ -z "$FULL" ] || size=400000
as python3 - $size <<'P' || exit 2
import os, sys
for i in range(3000):
    os.makedirs(f"disk/d{i % 200}/{i}")
    with open(f"disk/d{i % 200}/{i}/f", "w+b") as f:
        if int(sys.argv[1]) > 40000: f.write(b"o" * int(sys.argv[1]))
        else: f.truncate(40000); f.read()
P
sync -f disk; bindfs disk fs || exit 2
sleep 2; cd home; head -c 8 /dev/zero >at; chown 4242 at
cat >writer.py <<'P'
import mmap, os, sys, time
at = mmap.mmap(os.open("at", os.O_RDWR), 8)
for i in range(3000):
    at[:4] = i.to_bytes(4, "big")
    os.close(os.open(f"../disk/d{i % 200}/{i}/f", os.O_WRONLY | os.O_TRUNC))
    if os.path.exists("done"): break
at[4] = 1
P
cat >rank.py <<'P'
import mmap, os, sys, time
at, began, seen, empty = mmap.mmap(os.open("at", os.O_RDWR), 8), time.time(), set(), 0
open("ready", "w").close()
while not at[4] and time.time() < began + 60 and empty < 3:
    i = int.from_bytes(at[:4], "big"); name = f"d{i % 200}/{i}/f"
    s = os.stat("../disk/" + name)  # only to time the read
    if s.st_size == 0 and s.st_ctime < began and i not in seen:
        time.sleep(.001); s = os.stat("../disk/" + name)
        if s.st_ctime >= began: continue
        seen.add(i)
        try: empty += open(f"{sys.argv[1]}/{name}", "rb").read() == b""
        except OSError: pass
print(f"{len(seen)} files were read during their truncation; {empty} were empty, with no error"); open("done", "w").close()
P
(as "$d/treecache" run -q -- python3 rank.py "{treecache}$d/fs" >out 2>err; echo "job's exit: $?" >>out; touch ready) & job=$!
await ready; sleep 1; cpu=$(($(nproc) - 1))
taskset -c $cpu timeout 65 sh -c 'while :; do :; done' & busy=$!
as taskset -c $cpu nice -n 19 timeout 65 python3 writer.py
wait $job; kill $busy; cat out
grep -q '^[1-9][0-9]* files were' out || exit 2
grep -q '; 0 were empty' out
