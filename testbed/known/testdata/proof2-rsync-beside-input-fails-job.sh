#!/bin/bash
# During a job, "rsync -a" adds one new file to a directory of its input. No file that was there changes. The job must go on
# reading the old files. Run as root. Needs bindfs and rsync. CONTROL=1: the file is added by cp.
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
as sh -c 'mkdir -p disk/runs/r{1,2} disk/instrument/2026/raw new; for i in $(seq 100); do mkdir disk/instrument/d$i; done' 2>/dev/null
as sh -c 'echo old >disk/instrument/2026/raw/scan1; mkdir home/incoming; echo new >home/incoming/scan2' && bindfs disk fs || exit 2
sleep 3; cd home
(as "$d/treecache" local --nodes 2 -q -- sh -c 'touch ready; until [ -e go ]; do sleep .1; done; cat $0/instrument/2026/raw/scan1' "{treecache}$d/fs" >out 2>err; echo "job's exit: $?" >>out; touch ready) &
await ready; sleep 1
if [ -z "$CONTROL" ]; then as rsync -a incoming/ ../fs/instrument/2026/raw/; else as cp incoming/scan2 ../fs/instrument/2026/raw/; fi || exit 2
touch go; wait; head -3 err; cat out
grep -q '^old' out && grep -q 'exit: 0' out
