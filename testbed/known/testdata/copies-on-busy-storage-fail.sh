#!/bin/bash
# Since 824a0eaf, ranks that copy or populate their input from busy storage get EIO or are killed, though they are making progress
# Run as root. Exit 1: the bug shows. 0: all is right. 2: the set-up failed. CONTROL=1: ranks copy with dd.
# They map the file first, unless HOW=shutil, which is right now.
[ "$INSIDE" ] || { INSIDE=1 timeout -k 5 85 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"; code=$?; exit $((code > 2 ? 2 : code)); }
fail() { echo "SET-UP FAILED: $1"; exit 2; }
ip link set lo up && mount -t tmpfs -o mode=755 work /mnt && mkdir -m 755 /mnt/{store,shared} && mkdir -m 1777 /mnt/tmp &&
	cp "${TREECACHE:-$BIN/treecache}" "$BIN/standin" /mnt && cd /mnt && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse &&
	mount -t tmpfs shm /dev/shm || fail namespaces
export PATH=/usr/bin:/bin:/usr/sbin:/sbin TMPDIR=/mnt/tmp TREECACHE_TMP_DIR=/mnt/tmp HOME=/mnt/home GOMAXPROCS=4; umask 022; install -d -o 65534 -g 65534 home
user() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
mkdir store/d; for i in {0..15}; do head -c 10M /dev/urandom >store/d/$i; done; bindfs -o allow_other store shared || fail bindfs; sleep .5; cd home
case ${CONTROL:+dd}${HOW:-populate} in
dd*) copy='dd if=$f of=$o bs=1M status=none' ;;
cp) copy='cp $f $o' ;;
shutil) copy='python3 -c "import shutil; shutil.copyfile(\"$f\", \"$o\")"' ;;
populate) copy='python3 -c "import mmap, os; mmap.mmap(os.open(\"$f\", 0), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, 1)" && cp $f $o' ;;
esac
user /mnt/treecache local -q --nodes 2 --ranks 8 --cache-size 510MiB --no-remember --storage-ops ${OPS:-9} -- \
	sh -c 'f=$0/$TREECACHE_RANK o=/mnt/tmp/copy$TREECACHE_RANK; '"$copy"' && cmp $o /mnt/store/d/$TREECACHE_RANK' {treecache}/mnt/shared/d >job.log 2>&1 &&
	{ echo "RIGHT: all copies are whole after $SECONDS s"; exit 0; }
cut -c-250 job.log | head; grep -qE 'Input/output|killed process' job.log || fail 'the job did not run'
echo "WRONG: the job failed on storage that was only busy"; exit 1
