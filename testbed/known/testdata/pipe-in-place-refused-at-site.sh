#!/bin/bash
# A directory in place has a named pipe, by which two processes of one rank talk, with O_NOFOLLOW. That should work, as on storage.
# CONTROL=1: the pipe is outside that directory.
# Run as root; acts as uid 4242 in private namespaces. Needs bindfs. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
T=${TREECACHE:-$BIN/treecache}
[ -n "$INSIDE" ] || INSIDE=1 exec timeout 110 unshare -m -n -p -f --kill-child --mount-proc bash "$0"
d=$(mktemp -d /var/tmp/case.XXXXXX); trap 'cd /; umount -l "$d"; rmdir "$d"' EXIT; mount -t tmpfs -o mode=755 work "$d" && cp "$T" "$d/treecache" && cd "$d" || exit 2
ip link set lo up; mount -t tmpfs shm /dev/shm; mkdir -m 1777 tmp; { cat /etc/passwd; echo "u:x:4242:4242::$d/fs:/bin/sh"; } >passwd
mount --bind passwd /etc/passwd && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse || exit 2
mkdir disk fs; chown 4242:4242 disk; bindfs -f disk fs & storage=$! # stands for shared storage
until mountpoint -q fs; do ((SECONDS < 20)) || exit 2; sleep 0.1; done; cd fs || exit 2
as() { setpriv --reuid 4242 --regid 4242 --groups 4300 env -i HOME="$d/fs" TMPDIR="$d/tmp" TREECACHE_TMP_DIR="$d/tmp" PATH="$d:/usr/bin:/bin" "$@"; }
right() { echo "RIGHT: $*"; exit 0; }; wrong() { echo "WRONG: $*"; exit 1; }; broken() { echo "the set-up failed"; exit 2; }
as mkdir proj other; pipe=$PWD/proj/pipe; [ -z "$CONTROL" ] || pipe=$PWD/other/pipe; as mkfifo "$pipe"
sleep 1; as treecache run -q --cache-size 64MiB --in-place proj -- sh -c 'echo passed | timeout 10 dd status=none oflag=nofollow of="$0" & timeout 10 dd status=none iflag=nofollow if="$0"' "$pipe" >"$d/log" 2>&1; status=$?
tail -3 "$d/log" | cut -c1-300
((status == 0)) && grep -qx passed "$d/log" && right "the pipe worked"
grep -q 'is a named pipe' "$d/log" && wrong "the job exited $status"
broken
