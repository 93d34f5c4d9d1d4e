#!/bin/bash
# A job reads me/run/in on bindfs. Ten times a second, results are copied into me/run with cp -a, and a log is made in me.
# The input never changes, so the job should succeed. It uses up a file's fetches and gets EIO.
tc=${TREECACHE:-$BIN/treecache}
[ -n "${INSIDE:-}" ] || INSIDE=1 exec timeout 100 unshare --mount --pid --net --fork --kill-child --mount-proc bash "$0" "$@"
setup() { "$@" || { echo "set-up failed: $*"; exit 2; }; }
d=$(mktemp -d) && chmod 755 "$d" || exit 2
trap 'cd /; umount -l "$d"; rmdir "$d"' EXIT
setup mount -t tmpfs -o mode=755,size=1500m work "$d"
setup cp "$tc" "$d/treecache"; tc=$d/treecache; cd "$d" || exit 2
ip link set lo up; mkdir -m 1777 tmp home; mkdir disk fs
mknod -m 666 fuse c 10 229; setup mount --bind fuse /dev/fuse; setup mount -t tmpfs shm /dev/shm
user() { setpriv --reuid 65534 --regid 65534 --clear-groups env -i HOME="$d/home" TREECACHE_TMP_DIR="$d/tmp" TREECACHE_CACHE_SIZE=128MiB PATH=/usr/bin:/bin "$@"; }

setup bindfs -o allow_other disk fs
copy_results() {
	local n=0
	until [ -e "tmp/$1.began" ] || [ -e "tmp/$1.ended" ]; do sleep .02; done
	until [ -e "tmp/$1.ended" ]; do
		n=$((n + 1)); : >"results$1/$n"; sleep .1
		: >"disk/$1/me/log$n"; cp -a "results$1/." "disk/$1/me/run/"
	done
}
for job in 1 2 3 4 5 6; do
	mkdir -p "results$job" "disk/$job/me/run/in/a"
	for i in $(seq 600); do echo "$i" >"disk/$job/me/run/in/a/$i"; done
done
sleep 1.5
launch() {
	local in="{treecache}$d/fs/$1/me/run/in"
	copy_results "$1" &
	user "$tc" run --quiet -- sh -ec "ls $in; touch tmp/$1.began; sleep .3; for f in $in/a/*; do cat \$f; done" >/dev/null 2>"$1.log" || touch failed
	touch "tmp/$1.ended"; wait
}
(for job in 1 2 3 4 5 6; do launch "$job" & done; wait)
[ -e failed ] || { echo right; exit 0; }
grep -q 'the most that this job may' ./*.log || { cat ./*.log; echo "set-up failed"; exit 2; }
echo "BUG: $(grep -l 'the most that this job may' ./*.log | wc -l) of 6 jobs could not read input that never changed"; exit 1
