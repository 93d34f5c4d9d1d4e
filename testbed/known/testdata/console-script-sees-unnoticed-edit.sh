#!/bin/bash
# The user has a further group, so only the prefix serves an environment's snapshot. A package is edited in place after the save.
# The rank imports the saved code, and a console script that it starts by its full path imports the edited code.
# CONTROL=1 gives --in-place.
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
me() { setpriv --reuid 4241 --regid 4241 --groups 4300 env -i GOMAXPROCS=4 HOME="$d/fs/home" TMPDIR="$d/tmp" TREECACHE_TMP_DIR="$d/tmp" TREECACHE_CACHE_SIZE=128MiB PATH="$p/env/bin:$d:/usr/bin:/bin" "$@"; }
setup me python3 -m venv --without-pip env
package=$(echo env/lib/python3.*/site-packages)/model
setup me sh -ec "mkdir $package; echo 'word = \"saved\"' >$package/__init__.py
	printf '#!$p/env/bin/python -B\nimport model; print(model.word)\n' >env/bin/tool; chmod +x env/bin/tool"
sleep 1; setup me treecache snapshot save env --out env.snap
setup me sh -c "echo 'word = \"edited\"' >$package/__init__.py"; sleep 1
got=$(me treecache run --snapshot env.snap ${CONTROL:+--in-place env} -- python -Buc 'import model, os; print(model.word); os.system("'"$p"'/env/bin/tool")'); status=$?
got=${got//$'\n'/ }
[[ $got == saved* ]] || exit 2
[[ $status != 0 || $got == "saved saved" ]] || { echo "BUG: the rank and its child ran \"$got\", and the job exited 0"; exit 1; }
echo "right: \"$got\", exit $status"
