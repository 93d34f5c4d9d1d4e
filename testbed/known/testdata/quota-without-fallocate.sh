#!/bin/bash
# A home on storage without fallocate has 100 MiB of quota. A job reads 70 MiB of software and writes 50 MiB of results there, which fits.
# Under treecache the memory takes the quota first, stays, and the job cannot write its results.
# CONTROL=1 adds --no-remember. It needs btrfs-progs, for a quota that statfs does not show.
tc=${TREECACHE:-$BIN/treecache}
[ -n "${INSIDE:-}" ] || INSIDE=1 exec timeout 170 unshare --mount --pid --net --fork --kill-child --mount-proc bash "$0" "$@"
setup() { "$@" || { echo "set-up failed: $*"; exit 2; }; }
d=$(mktemp -d) && chmod 755 "$d" || exit 2
trap 'cd /; umount -l "$d/home/4241" "$d"; rmdir "$d"' EXIT
setup mount -t tmpfs -o mode=755,size=1500m work "$d"
setup cp "$tc" "$d/treecache"; tc=$d/treecache; cd "$d" || exit 2
ip link set lo up; mkdir -m 1777 tmp; mkdir disk fs home
mknod -m 666 fuse c 10 229; setup mount --bind fuse /dev/fuse
{ cat /etc/passwd; for u in 4241 4242 4243; do echo "u$u:x:$u:$u::$d/home/$u:/bin/sh"; install -d -o $u -g $u home/$u; done; } >passwd
setup mount --bind passwd /etc/passwd
# as UID[:GROUPS] COMMAND...
as() { local u=${1%%:*} g=${1#*:}; shift; setpriv --reuid "$u" --regid "$u" --groups "$g" env -i HOME="$d/home/$u" TMPDIR="$d/tmp" TREECACHE_TMP_DIR="$d/tmp" TREECACHE_CACHE_SIZE=128MiB PATH=/usr/bin:/bin "$@"; }
setup install -d -o 4241 -g 4241 disk/env; mkdir quota
setup as 4241 sh -ec 'for i in $(seq 70); do head -c 1M /dev/urandom >disk/env/lib$i.so; done'
setup bindfs -o allow_other disk fs
truncate -s 1G home.img; setup mkfs.btrfs -q home.img >/dev/null; setup mount -o loop home.img quota
setup btrfs quota enable quota; setup btrfs -q subvolume create quota/u; setup btrfs qgroup limit 100M quota/u
chown 4241:4241 quota/u; setup bindfs -o allow_other quota/u home/4241 # which has no fallocate, as NFS 3 has none
sleep 42 # newer files are not remembered
as 4241 "$tc" local --nodes 1 --software "$d/fs/env" ${CONTROL:+--no-remember} -- sh -ec "
	cat {treecache}$d/fs/env/* >/dev/null; sleep 6
	dd if=/dev/urandom of=\$HOME/results bs=1M count=50 conv=fsync status=none" 2>log
status=$?; cat log; as 4241 "$tc" memory; ls -l home/4241
[ $status = 0 ] && exit 0
grep -qi 'quota exceeded' log || exit 2
echo "BUG: the memory took the room for the job's results"; exit 1
