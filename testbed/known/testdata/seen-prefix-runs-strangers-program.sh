#!/bin/bash
# A user who has seen a prefix in use can make it on a machine that lacks the owner's directory.
# Run as root. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec timeout 60 unshare --mount --pid --net --fork --kill-child --mount-proc bash "$0"
exec 3<"${TREECACHE:-$BIN/treecache}"
{ mount -t tmpfs none /tmp && mount -t tmpfs none /dev/shm && cd /tmp && cat <&3 >tc && chmod 755 tc && ip link set lo up &&
	mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse && cp /etc/passwd . && mount --bind passwd /etc/passwd; } || exit 2
for u in 4251 4252; do echo "u$u:x:$u:$u::/nonexistent:/bin/sh"; done >>passwd
as() { setpriv --reuid "$1" --regid "$1" --clear-groups env -i TREECACHE_CACHE_SIZE=64MiB PATH=/usr/bin:/bin "${@:2}"; }
seen=$(as 4251 ./tc run -q -- printenv TREECACHE_PREFIX) || exit 2
rm -r treecache4251 # as a reboot does
! as 4252 mkdir -p "$seen"
