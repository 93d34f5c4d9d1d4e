#!/bin/bash
# In a user namespace, `--tmp-dir` may be a directory that root has given to another user.
# Run as root. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec timeout 60 unshare --mount --pid --net --fork --kill-child --mount-proc bash "$0"
exec 3<"${TREECACHE:-$BIN/treecache}"
{ mount -t tmpfs none /tmp && mount -t tmpfs none /dev/shm && cd /tmp && cat <&3 >tc && chmod 755 tc && ip link set lo up &&
	mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse && cp /etc/passwd . && mount --bind passwd /etc/passwd; } || exit 2
for u in 4251 4252; do echo "u$u:x:$u:$u::/nonexistent:/bin/sh"; done >>passwd
as() { setpriv --reuid "$1" --regid "$1" --clear-groups env -i TREECACHE_CACHE_SIZE=64MiB PATH=/usr/bin:/bin "${@:2}"; }
mkdir disk; mount -t tmpfs -o mode=755 none disk && install -d -o 4252 -m 1777 disk/theirs && as 4251 unshare -Urm true || exit 2
! as 4251 unshare -Urm ./tc run -q --tmp-dir /tmp/disk/theirs -- true
