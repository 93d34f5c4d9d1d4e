#!/bin/bash
# Where a snapshot is served only by the prefix, an argument such as "data" reads live storage, and the job exits 0.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
tc=${TREECACHE:-$BIN/treecache}
[ -n "${INSIDE:-}" ] || INSIDE=1 exec timeout 200 unshare --mount --pid --net --fork --kill-child --mount-proc bash "$0" "$@"
setup() { "$@" || { echo "set-up failed: $*"; exit 2; }; }
d=$(mktemp -d) && chmod 755 "$d" || exit 2
trap 'cd /; umount -l "$d"; rmdir "$d"' EXIT
setup mount -t tmpfs -o mode=755,size=1500m work "$d"
setup cp "$tc" "$d/treecache"; cd "$d" || exit 2
ip link set lo up; mkdir -m 1777 tmp; mkdir disk fs; install -d -o 4241 -g 4241 disk/home disk/p
mknod -m 666 fuse c 10 229; setup mount --bind fuse /dev/fuse; setup mount -t tmpfs shm /dev/shm
{ cat /etc/passwd; echo "u:x:4241:4241::$d/fs/home:/bin/sh"; } >passwd; setup mount --bind passwd /etc/passwd
setup bindfs -o allow_other disk fs; p=$d/fs/p; cd "$p" || exit 2
me() { setpriv --reuid 4241 --regid 4241 --clear-groups env -i GOMAXPROCS=4 HOME="$d/fs/home" TMPDIR="$d/tmp" TREECACHE_TMP_DIR="$d/tmp" TREECACHE_CACHE_SIZE=128MiB PATH="$p/env/bin:$d:/usr/bin:/bin" "$@"; }
ln -s "$p" "$d/scratch"; s=$d/scratch; [ -z "${CONTROL:-}" ] || s=$p
setup mount --bind /dev/null /usr/bin/nsenter
setup me python3 -m venv --without-pip "$s/env"
setup me sh -c 'mkdir work code data; echo "V = \"saved\"" >code/model.py; echo saved >data/a'
sleep 1; cd work || exit 2
for n in code data; do setup me treecache snapshot save "$s/$n" --out "$s/$n.snap"; done
setup me sh -c 'echo "V = \"later\"" >../code/model.py; echo later >../data/a'; sleep 1; cd .. || exit 2
got=$(me PYTHONPATH="$s/code" treecache run --snapshot "$s/code.snap" --snapshot "$s/data.snap" -- \
	python -B -c 'import sys, model; print(model.V, open(sys.argv[1] + "/a").read())' data); status=$?
[[ $status != 0 || $got != *later* ]] || { echo "BUG: with --snapshot, the rank's code and data were \"$got\", and the job exited 0"; exit 1; }
echo "right: \"$got\", exit $status"
