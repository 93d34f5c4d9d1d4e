#!/bin/bash
# A listed directory has `data`, and gains the hard link `DATA` during the job. That name must be missing by the prefix, as any other
# new one is. Run as root. Needs bindfs. CONTROL=1: DATA is a copy.
TC=${TREECACHE:-${BIN:?set BIN or TREECACHE}/treecache}
[ -n "$INSIDE" ] || INSIDE=1 exec timeout -s KILL 170 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0"
d=$(mktemp -d) && chmod 755 "$d" && cd "$d" || exit 2
trap 'cd /; cut -d" " -f2 /proc/mounts | grep "^$d/" | tac | xargs -rn1 umount -l 2>/dev/null; rm -rf "$d"' EXIT
mkdir dev disk fs home tmp && chown 4242:4242 disk home tmp && cp "$TC" treecache || exit 2
{ cat /etc/passwd; echo "u:x:4242:4242::$d/home:/bin/sh"; } >passwd
ip link set lo up && mount --bind passwd /etc/passwd && mount -t tmpfs x /dev/shm && mount -t tmpfs -o mode=755 x dev &&
	mknod -m 666 dev/fuse c 10 229 && mount --bind dev/fuse /dev/fuse || exit 2
as() { setpriv --reuid 4242 --regid 4242 --clear-groups env -i HOME="$d/home" PATH=/usr/bin:/bin TREECACHE_TMP_DIR="$d/tmp" "$@"; }
await() { for _ in $(seq 600); do [ -e "$1" ] && return; sleep .05; done; echo "set-up: no $1"; exit 2; }
as sh -c 'mkdir disk/in; echo old >disk/in/data' && bindfs disk fs || exit 2
sleep 1; cd home
(as "$d/treecache" local --nodes 1 -q -- sh -c 'touch ready; until [ -e go ]; do sleep .1; done; cat $0/DATA; true' "{treecache}$d/fs/in" >out 2>&1; echo "job's exit: $?" >>out; touch ready) &
await ready; sleep 1
if [ -z "$CONTROL" ]; then as ln ../fs/in/data ../fs/in/DATA; else as cp ../fs/in/data ../fs/in/DATA; fi || exit 2
touch go; wait; cat out
grep -q 'No such file' out && grep -q 'exit: 0' out
