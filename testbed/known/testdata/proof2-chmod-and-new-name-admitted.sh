#!/bin/bash
# After the start, staff open a directory that was closed (they release a new version), and put a note in it. The job must
# see it closed, or fail. Run as root. Needs bindfs and python3. CONTROL=1: no note.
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
for v in new old; do
	mkdir -p disk/apps/$v/1.0/lib/solver/__pycache__ && echo "print('imported the $v solver')" >disk/apps/$v/1.0/lib/solver/__init__.py || exit 2
done
mkdir disk/apps/a{1..100} # or all of so small a tree is listed at the start
lib=disk/apps/new/1.0; chmod 700 $lib; bindfs disk fs || exit 2
cat >home/rank.py <<'P'
import os, sys, time
apps = os.environ["TREECACHE_PREFIX"] + sys.argv[1]
open("ready", "w").close()
while not os.path.exists("go"): time.sleep(.01)
print(f"the directory has mode {os.stat(f'{apps}/new/1.0').st_mode & 0o777:o}", flush=True)
sys.path[:0] = f"{apps}/new/1.0/lib", f"{apps}/old/1.0/lib"
import solver
P
sleep 2
(cd home; as "$d/treecache" run -q -- python3 rank.py "$d/fs/apps" >out 2>err; echo "job's exit: $?" >>out) &
await home/ready; sleep 1
chmod 755 $lib; [ -n "$CONTROL" ] || touch $lib/RELEASED
touch home/go; wait; tail -2 home/err; cat home/out
! grep -qE 'new solver|mode 755' home/out
