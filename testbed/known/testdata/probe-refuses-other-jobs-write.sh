#!/bin/bash
# A home has 200 MiB of quota. A process outside the job keeps making and removing a file of 40 MiB there, which always fits.
# It gets "Disk quota exceeded" all the same, in the instant in which a first launch probes the quota.
#   CONTROL=1   --no-remember
# Run as root. It needs btrfs-progs, for a quota that statfs does not show. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
tc=${TREECACHE:-$BIN/treecache}
[ -n "${INSIDE:-}" ] || INSIDE=1 exec timeout 220 unshare --mount --pid --net --fork --kill-child --mount-proc bash "$0" "$@"
setup() { "$@" || { echo "set-up failed: $*"; exit 2; }; }
d=$(mktemp -d) && chmod 755 "$d" || exit 2
trap 'cd /; umount -l "$d"; rmdir "$d"' EXIT
setup mount -t tmpfs -o mode=755,size=1500m work "$d"
setup cp "$tc" "$d/treecache"; tc=$d/treecache; cd "$d" || exit 2
ip link set lo up; mkdir -m 1777 tmp; mkdir disk fs home; setup mount -t tmpfs shm /dev/shm
mknod -m 666 fuse c 10 229; setup mount --bind fuse /dev/fuse
{ cat /etc/passwd; for u in 4251 4252; do echo "u$u:x:$u:$u::$d/home/$u:/bin/sh"; install -d -o $u -g $u home/$u; done; } >passwd
setup mount --bind passwd /etc/passwd
as() { local u=$1; shift; setpriv --reuid "$u" --regid "$u" --clear-groups env -i HOME="$d/home/$u" TMPDIR="$d/tmp" TREECACHE_TMP_DIR="$d/tmp" TREECACHE_CACHE_SIZE=256MiB GOMAXPROCS=4 PATH=/usr/bin:/bin "$@"; }

setup install -d -o 4251 -g 4251 disk/env; mkdir quota
setup bindfs -o allow_other disk fs
truncate -s 4G home.img; setup mkfs.btrfs -q home.img >/dev/null; setup mount -o loop home.img quota
setup btrfs quota enable quota; setup btrfs -q subvolume create quota/u; setup btrfs qgroup limit 200M quota/u
chown 4251:4251 quota/u; setup mount --bind quota/u home/4251
as 4251 python3 -c 'import os
while True:
    with open("home/4251/scratch", "w") as f: os.posix_fallocate(f.fileno(), 0, 40 << 20)
    os.remove(f.name)' 2>refused &
while ((SECONDS < 60)); do
	setup as 4251 "$tc" local -q --nodes 1 --software "$d/fs/env" ${CONTROL:+--no-remember} -- true
	grep -q 'quota exceeded' refused && { echo "WRONG: a file that fits the quota was refused during a launch"; exit 1; }
	as 4251 "$tc" memory --clear >/dev/null
done
echo "RIGHT: the other process always had its room"
