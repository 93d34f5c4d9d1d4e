#!/bin/bash
# A user publishes a snapshot with --public in their own directory of a sticky scratch. A user of another group runs from it.
#   CONTROL=1   scratch has mode 755
# Run as root. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
tc=${TREECACHE:-$BIN/treecache}
[ -n "${INSIDE:-}" ] || INSIDE=1 exec timeout 220 unshare --mount --pid --net --fork --kill-child --mount-proc bash "$0" "$@"
setup() { "$@" || { echo "set-up failed: $*"; exit 2; }; }
await() { until eval "$1"; do ((SECONDS < 150)) || { echo "gave up on: $1"; exit 2; }; sleep 0.1; done; }
d=$(mktemp -d) && chmod 755 "$d" || exit 2
trap 'cd /; umount -l "$d"; rmdir "$d"' EXIT
setup mount -t tmpfs -o mode=755,size=1500m work "$d"
setup cp "$tc" "$d/treecache"; tc=$d/treecache; cd "$d" || exit 2
ip link set lo up; mkdir -m 1777 tmp; mkdir disk fs home; setup mount -t tmpfs shm /dev/shm
mknod -m 666 fuse c 10 229; setup mount --bind fuse /dev/fuse
{ cat /etc/passwd; for u in 4251 4252; do echo "u$u:x:$u:$u::$d/home/$u:/bin/sh"; install -d -o $u -g $u home/$u; done; } >passwd
setup mount --bind passwd /etc/passwd
as() { local u=$1; shift; setpriv --reuid "$u" --regid "$u" --clear-groups env -i HOME="$d/home/$u" TMPDIR="$d/tmp" TREECACHE_TMP_DIR="$d/tmp" TREECACHE_CACHE_SIZE=256MiB GOMAXPROCS=4 PATH=/usr/bin:/bin "$@"; }

mkdir -m 1777 scratch; own=$d/scratch/apps; install -d -o 4252 -g 4252 "$own"; [ -z "${CONTROL:-}" ] || chmod 0755 scratch
as 4252 sh -ec 'mkdir -p $0/env/bin; printf "#!/bin/sh\necho the tool ran\n" >$0/env/bin/tool; chmod 755 $0/env/bin/tool; sleep .3' "$own"
setup as 4252 "$tc" snapshot save "$own/env" --out "$own/env.snap" --public
cd home/4251
a=$(as 4251 "$tc" run --snapshot "$own/env.snap" -- "$own/env/bin/tool" 2>&1); echo "--snapshot: exit $?: $a"
[[ $a == *"tool ran"* ]] || { echo "WRONG: a public snapshot is refused"; exit 1; }
echo "RIGHT: the job ran"
