#!/bin/bash
# Host 1 mounts a project's directory, and hosts 2 and 3 the whole file system, with the same paths. After host 1 is lost,
# the new root takes every directory for another inode, so unchanged files give errors on healthy nodes for the rest of the job.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: all mount the whole.
[ "$INSIDE" ] || { INSIDE=1 timeout -k 5 85 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"; code=$?; exit $((code > 2 ? 2 : code)); }
fail() { echo "SET-UP FAILED: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755 work /mnt && mkdir -m 755 /mnt/{store,shared} && mkdir -m 1777 /mnt/tmp &&
	cp "${TREECACHE:-$BIN/treecache}" "$BIN/standin" /mnt && cd /mnt && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse &&
	mount -t tmpfs shm /dev/shm || fail namespaces
export PATH=/usr/bin:/bin:/usr/sbin:/sbin TMPDIR=/mnt/tmp TREECACHE_TMP_DIR=/mnt/tmp HOME=/mnt/home GOMAXPROCS=4; umask 022; install -d -o 65534 -g 65534 home
await() { for _ in {1..400}; do grep -qs "$1" "$2" && return; sleep .1; done; tail -n 5 /mnt/*.log; fail "no '$1' in $2"; }
user() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
storage() {
	./standin serve --listen 0.0.0.0:7000 "$@" >serve.log 2>&1 & await . serve.log
	./standin mount --server 127.0.0.1:7000 shared >mount.log 2>&1 & await mounted mount.log
}
mkdir -p store/lab/in part; mkdir -p store/lab/in/{a,b}/x; echo content 1 >store/lab/in/a/x/1; echo content 2 >store/lab/in/b/x/2; storage --dir /mnt/store; sleep 1
printf '127.0.0.%s\n' 1 2 3 >hosts
host() { # the first plans the job
	[ $1 != 1 -o -n "$CONTROL" ] || { mount --bind shared/lab part && umount -l shared && mkdir -p shared/lab && mount --move part shared/lab; } || exit
	[ $1 != 1 ] || { user env -C home ../treecache plan --hosts ../hosts --out job && echo planned; } || exit
	exec setpriv --reuid 65534 --regid 65534 --clear-groups ./treecache node --job home/job --host 127.0.0.$1 --dir /mnt/home/$1 --cache-size 64MiB
}
export -f user host
for h in 1 2 3; do unshare --mount bash -c "host $h" >node$h.log 2>&1 & node[h]=$!; disown; await planned node1.log; done
rank() { nsenter -t ${node[3]} -m setpriv --reuid 65534 --regid 65534 --clear-groups env TREECACHE_PLAIN_ERRORS=1 /mnt/treecache exec --dir /mnt/home/3 -- \
	sh -c "echo storage: \$(cat $1); echo cache: \$(cat \$TREECACHE_PREFIX$1 2>&1)"; }
for h in 1 2 3; do await ready node$h.log; done
rank /mnt/shared/lab/in/a/x/1 >first.log 2>&1; grep -q 'cache: content 1' first.log || { tail first.log node?.log; fail 'the first read'; }
kill -KILL ${node[1]} $(cat /proc/${node[1]}/task/*/children); sleep 5
for try in 1 2; do rank /mnt/shared/lab/in/b/x/2; sleep 6; done >job.log 2>&1; cat job.log; grep -h 'given an error' node3.log | cut -c-400
grep -q 'storage: content 2' job.log || fail 'the job did not run'
grep -q 'cache: content 2' job.log || { echo 'WRONG: a healthy node cannot read an unchanged file'; exit 1; }
echo 'RIGHT: the new root served the file'
