#!/bin/bash
# A job saves a path under its stable prefix. Another user sees the prefix in /proc/mounts, and makes it after /tmp is emptied.
# The next launch sees that its base is another user's, yet starts its ranks, which run that user's program. 3cbe8d6 refused it.
#   CONTROL=1   /tmp is not emptied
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

install -d -o 4251 -g 4251 env; cd home/4251
as 4251 sh -ec 'printf "#!/bin/sh\necho my own program\n" >$0/tool; chmod 755 $0/tool; sleep .3' "$d/env"
as 4251 "$tc" run -q -- sh -c 'echo $TREECACHE_PREFIX$0/tool >saved; until [ -e go ]; do sleep .1; done' "$d/env" &
await '[ -s saved ]'
seen=$(as 4252 awk -v t="$d/tmp/" 'index($2,t)==1 && $2~/mnt$/ {print $2; exit}' /proc/mounts); touch go; wait; setup test -n "$seen"
job() { as 4251 "$tc" run -q -- sh -c '$(cat saved)' 2>&1; }
setup test "$(job)" = "my own program"
[ -n "${CONTROL:-}" ] || rm -rf "$d"/tmp/*
as 4252 sh -ec 'mkdir -p $0; printf "#!/bin/sh\necho the stranger ran as \$(id -u)\n" >$0/tool; chmod 755 $0/tool' "$seen$d/env"
out=$(job); echo "exit $?: $out"
[[ $out == *"stranger ran as 4251"* ]] && { echo "WRONG: the job ran another user's program"; exit 1; }
echo "RIGHT: no other user's program ran"
