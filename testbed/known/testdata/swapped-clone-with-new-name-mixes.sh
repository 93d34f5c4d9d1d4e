#!/bin/bash
# Storage is an export of Btrfs whose server goes by paths (bindfs). An update of an environment is prepared in a Btrfs
# snapshot, which keeps inode numbers. During a job, the server renames it into place, and marks it as ready.
# Ranks should get the old files or ESTALE. They get one old module and one new one, and the job exits 0.
# CONTROL=1 prepares the update with `cp -a`.
tc=${TREECACHE:-$BIN/treecache}
[ -n "${INSIDE:-}" ] || INSIDE=1 exec timeout 200 unshare --mount --pid --net --fork --kill-child --mount-proc bash "$0" "$@"
setup() { "$@" || { echo "set-up failed: $*"; exit 2; }; }
d=$(mktemp -d) && chmod 755 "$d" || exit 2
trap 'cd /; umount -l "$d"; rmdir "$d"' EXIT
setup mount -t tmpfs -o mode=755,size=1500m work "$d"
setup cp "$tc" "$d/treecache"; tc=$d/treecache; cd "$d" || exit 2
ip link set lo up; mkdir -m 1777 tmp home; mkdir disk fs
mknod -m 666 fuse c 10 229; setup mount --bind fuse /dev/fuse; setup mount -t tmpfs shm /dev/shm
user() { setpriv --reuid 65534 --regid 65534 --clear-groups env -i HOME="$d/home" TREECACHE_TMP_DIR="$d/tmp" TREECACHE_CACHE_SIZE=128MiB PATH=/usr/bin:/bin "$@"; }

truncate -s 200m image; setup mkfs.btrfs -q image >/dev/null; setup mount -o loop image disk
setup btrfs -q subvolume create disk/env
setup /usr/bin/python3 -m venv --without-pip disk/env; site=$(cd disk/env; echo lib/*/site-packages)
mkdir disk/env/$site/{early,late}; echo 'V = "old"' | tee disk/env/$site/{early,late}/m.py >/dev/null
if [ -n "${CONTROL:-}" ]; then cp -a disk/env disk/env.new; else setup btrfs -q subvolume snapshot disk/env disk/env.new; fi
echo 'V = "new"  # updated' | tee disk/env.new/$site/{early,late}/m.py >/dev/null
cat >main.py <<'END'
import importlib, os, time
first = importlib.import_module('early.m').V
open('tmp/began', 'w').close()
while not os.path.exists('tmp/go'): time.sleep(.1)
print(first, importlib.import_module('late.m').V)
END
setup bindfs -o allow_other disk fs; sleep 2
{ until [ -e tmp/began ]; do sleep .1; done; mv disk/env disk/env.old; mv disk/env.new disk/env; touch disk/env/READY; sleep 2; touch tmp/go; } &
got=$(user "$tc" run --quiet -- "$d/fs/env/bin/python" -B main.py 2>log); status=$?
[ -e tmp/go ] || { cat log; echo "set-up failed"; exit 2; }
echo "the job printed '$got', and exited $status"
case $got in *new*) echo "BUG: one job ran modules of two versions"; exit 1; esac
echo right
