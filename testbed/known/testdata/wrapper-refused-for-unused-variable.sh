#!/bin/bash
# A data set is served from its snapshot by the prefix alone. The batch script exports DATA, and gives {treecache}$DATA to a program
# behind a wrapper script, which never looks at the variable. It must read the snapshot.   CONTROL=1 does not export DATA.
# Run as root; acts as uid 4242 in private namespaces. Needs bindfs. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
T=${TREECACHE:-$BIN/treecache}
[ -n "$INSIDE" ] || INSIDE=1 exec timeout 110 unshare -m -n -p -f --kill-child --mount-proc bash "$0"
d=$(mktemp -d /var/tmp/case.XXXXXX); trap 'cd /; umount -l "$d"; rmdir "$d"' EXIT; mount -t tmpfs -o mode=755 work "$d" && cp "$T" "$d/treecache" && cd "$d" || exit 2
ip link set lo up; mount -t tmpfs shm /dev/shm; mkdir -m 1777 tmp; { cat /etc/passwd; echo "u:x:4242:4242::$d/fs:/bin/sh"; } >passwd
mount --bind passwd /etc/passwd && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse || exit 2
mkdir disk fs; chown 4242:4242 disk; bindfs -f disk fs & storage=$! # stands for shared storage
until mountpoint -q fs; do ((SECONDS < 20)) || exit 2; sleep 0.1; done; cd fs || exit 2
as() { setpriv --reuid 4242 --regid 4242 --groups 4300 env -i HOME="$d/fs" TMPDIR="$d/tmp" TREECACHE_TMP_DIR="$d/tmp" PATH="$d:/usr/bin:/bin" "$@"; }
right() { echo "RIGHT: $*"; exit 0; }; wrong() { echo "WRONG: $*"; exit 1; }; broken() { echo "the set-up failed"; exit 2; }
as sh -c 'mkdir data; echo saved >data/f; sleep 1; treecache snapshot save data --out data.snap; echo live >data/f' >/dev/null || broken
printf '#!/bin/sh\nexport OMP_NUM_THREADS=1\nexec "$@"\n' >"$d/wrapper"; chmod 755 "$d/wrapper"
name=DATA; [[ $CONTROL ]] && name=UNUSED; value=$PWD/data; [[ $CONTROL ]] && value=1
sleep 1; as "$name=$value" treecache run -q --cache-size 64MiB --snapshot data.snap --path data -- "$d/wrapper" cat "{treecache}$PWD/data/f" >"$d/log" 2>&1; status=$?
cat "$d/log"
grep -qx saved "$d/log" && right "it came from the snapshot"
((status)) && grep -qE 'live storage|leads there' "$d/log" && wrong "a launch that names its input by the prefix was refused"
broken
