#!/bin/bash
# The machine that plans the job mounts storage by another address than the nodes do, as a login node often does. The nodes then ignore
# all that was listed at the start. So one new file in a directory that --path names makes its listing give ESTALE.
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: all use the same address.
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
mkdir -p store/work; echo 1 >store/work/input; storage --dir /mnt/store; sleep 1
printf '127.0.0.%s\n' 1 2 3 >hosts
user ./treecache plan --hosts hosts --path /mnt/shared/work --out home/job || fail plan
address=127.0.0.9; [ "$CONTROL" ] && address=127.0.0.1
umount shared; ./standin mount --server $address:7000 shared >mount2.log 2>&1 & await mounted mount2.log
echo started >store/work/job.out
for h in 1 2 3; do user ./treecache node --job home/job --host 127.0.0.$h --dir /mnt/home/$h --cache-size 64MiB >node$h.log 2>&1 & done
await ready node3.log
user ./treecache exec --dir /mnt/home/3 -- sh -c 'cd $TREECACHE_PREFIX/mnt/shared/work; ls; cat optional' >job.log 2>&1; cut -c-200 job.log
grep -q Stale job.log && { echo 'WRONG: a directory that --path names gave ESTALE after it gained a name'; exit 1; }
grep -qx input job.log || fail 'the job did not run'
echo 'RIGHT: the directory kept its listing'
