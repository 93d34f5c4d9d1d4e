#!/bin/bash
# A rank binds a directory in place, by its ordinary path, at another path, as `apptainer --bind /proj/tree:/data` does. It copies that with `cp -a`, and
# writes output through a symlink there. The copy's link must be storage's, and the write must succeed. CONTROL=1: it uses the ordinary path.
# Run as root; acts as uid 4242 in private namespaces. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
T=${TREECACHE:-$BIN/treecache}
[ -n "$INSIDE" ] || INSIDE=1 exec timeout 150 unshare -m -n -p -f --kill-child --mount-proc bash "$0"
d=$(mktemp -d /var/tmp/case.XXXXXX); trap 'cd /; umount -l "$d"; rmdir "$d"' EXIT; mount -t tmpfs -o mode=755 work "$d" && cp "$T" "$d/treecache" && cd "$d" || exit 2
ip link set lo up; mount -t tmpfs shm /dev/shm; mkdir -m 1777 tmp; { cat /etc/passwd; echo "u:x:4242:4242::$d:/bin/sh"; } >passwd
mount --bind passwd /etc/passwd && mknod -m 666 fuse c 10 229 && mount --bind fuse /dev/fuse || exit 2
as() { setpriv --reuid 4242 --regid 4242 --clear-groups env -i HOME="$d/tmp" TMPDIR="$d/tmp" TREECACHE_TMP_DIR="$d/tmp" PATH="$d:/usr/bin:/bin" "$@"; }
mkdir -p s/tree s/out data; echo old >s/out/f; ln -s "$d/s/out" s/tree/out; chown -hR 4242:4242 s
cat >rank <<'END'
mount --bind s/tree data || exit; cp -a "$1/." s/copy && echo copied
echo result >"$1/out/new" && echo written; exit 0
END
way=$d/data; [ -z "$CONTROL" ] || way=$d/s/tree
sleep 1; as treecache local -q --nodes 1 --cache-size 64MiB --no-remember --in-place "$d/s/tree" -- unshare -rm bash rank "$way" >out 2>&1; status=$?
cut -c1-200 out; grep -qx copied out || { echo "the set-up failed, with status $status"; exit 2; }
[ -e s/copy/out/f ] && grep -qx written out && { echo "RIGHT: the symlink is unchanged"; exit 0; }
echo "WRONG: the copy's link leads to $(readlink s/copy/out), which ended with the job; the write $(grep -x written out || echo failed); the job exited $status"; exit 1
