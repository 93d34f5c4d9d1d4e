#!/bin/bash
# A job has read Makefile and listed its directory. The user then saves Makefile, as an editor does, and the cache rightly keeps the old one.
# `make` also looks for `makefile`, which never existed. That gives ESTALE instead of "not found", and the job fails.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: the missing name is GNUmakefile.
[ "$INSIDE" ] || INSIDE=1 exec timeout -k 5 200 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"
fail() { echo "SET-UP FAILED: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755 work /mnt && mkdir -m 755 /mnt/{store,shared} && mkdir -m 1777 /mnt/tmp &&
	cp "${TREECACHE:-$BIN/treecache}" "$BIN/standin" /mnt && cd /mnt && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse &&
	mount -t tmpfs shm /dev/shm || fail namespaces
export PATH=/usr/bin:/bin:/usr/sbin:/sbin TMPDIR=/mnt/tmp HOME=/mnt/tmp GOMAXPROCS=4; umask 022
await() { for _ in {1..300}; do grep -qs "$1" "$2" && return; sleep .1; done; fail "$2"; }
user() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
storage() {
	./standin serve --listen 127.0.0.1:7000 "$@" >serve.log 2>&1 & await . serve.log
	./standin mount --server 127.0.0.1:7000 shared >mount.log 2>&1 & await mounted mount.log
}
mkdir -p store/proj; echo old >store/proj/Makefile; storage --dir /mnt/store; sleep 1
name=makefile; [ "$CONTROL" ] && name=GNUmakefile
user ./treecache local --nodes 1 --no-remember --path /mnt/shared/proj -- sh -c 'ls $0; cat $0/Makefile; until [ -e /mnt/go ]; do sleep .1; done; cat $0/$1; cat $0/Makefile' '{treecache}/mnt/shared/proj' $name >job.log 2>&1 & job=$!
await '^old' job.log; sed -i s/old/new/ store/proj/Makefile; touch go; wait $job; status=$?; cut -c-300 job.log
grep -q 'Stale' job.log && { echo "WRONG: a name that a listed directory never had gave ESTALE, and the job exited $status"; exit 1; }
[ $status = 0 ] && grep -q 'No such file' job.log || fail 'the job did not run'
echo 'RIGHT: the name was not found'
