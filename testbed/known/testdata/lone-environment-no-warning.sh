#!/bin/bash
# A launch from a snapshot warns if packages were installed since the save. A project has twenty environments, each at a path that is unlike the others,
# and a script activates one. A package is upgraded in each in turn. For one of them, the launch runs the old package with no warning.
#   CONTROL=1   the project has twelve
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

count=20; [ -z "${CONTROL:-}" ] || count=12
setup install -d -o 4251 -g 4251 lab lab/project; project=$d/lab/project
upgrade() { as 4251 sh -ec 'cd $0/lib/python3*/site-packages; rm -rf model*; mkdir model-$1.dist-info; echo "print($1)" >model.py; sleep .3' "$@"; }
envs=$(for i in $(seq -w $count -1 1); do echo "part$i/env$i"; done)
for i in $envs; do setup as 4251 python3 -m venv --without-pip "$project/$i"; setup upgrade "$project/$i" 1; done
cd home/4251 || exit 2; echo '. $PROJECT/$1/bin/activate; python -B -m model' >job
launch() { as 4251 PROJECT="$project" "$tc" run -q --snapshot "$project.snap" -- sh job "$1"; }
for i in $envs; do
	setup as 4251 "$tc" snapshot save "$project" --out "$project.snap" >/dev/null 2>&1
	[ "$(launch "$i" 2>before)" = 1 ] || { cat before; exit 2; }
	setup upgrade "$project/$i" 2
	if [ "$(launch "$i" 2>after)" = 1 ] && (($(wc -l <after) <= $(wc -l <before))); then
		cat after; echo "WRONG: $i ran the old package with no warning"; exit 1
	fi
done
echo "RIGHT: every launch warned"
