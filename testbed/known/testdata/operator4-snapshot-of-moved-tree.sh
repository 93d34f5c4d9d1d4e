#!/bin/bash
# After a save, the project is moved to other storage, and a symlink takes its old name. Every path still works, and
# snapshot diff accepts that. A job with --snapshot must start. Run as root. Needs bindfs. CONTROL=1: nothing is moved.
TC=${TREECACHE:-${BIN:?set BIN or TREECACHE}/treecache}
[ -n "$INSIDE" ] || INSIDE=1 exec timeout -s KILL ${LIMIT:-240} unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0" "$@"
top=$PWD d=$(mktemp -d) && chmod 755 "$d" && cd "$d" || exit 2
trap 'cd /; cut -d" " -f2 /proc/mounts | grep "^$d/" | tac | xargs -rn1 umount -l 2>/dev/null; rm -rf "$d"' EXIT
mkdir bin dev disk fs && mkdir -m 1777 tmp && cp "$TC" bin/treecache || exit 2
mkdir -p disk/{alice,bob,lab} && chown 4242:4242 disk/alice && chown 4243:4243 disk/bob && chown 4242:4300 disk/lab && chmod 2775 disk/lab
{ cat /etc/passwd; echo "alice:x:4242:4242::$d/fs/alice:/bin/sh"; echo "bob:x:4243:4243::$d/fs/bob:/bin/sh"; } >passwd
{ cat /etc/group; printf '%s\n' alice:x:4242: bob:x:4243: lab:x:4300:alice,bob; } >group
ip link set lo up && mount --bind passwd /etc/passwd && mount --bind group /etc/group && mount -t tmpfs x /dev/shm &&
	mount -t tmpfs -o mode=755 x dev && mknod -m 666 dev/fuse c 10 229 && mount --bind dev/fuse /dev/fuse && bindfs disk fs || exit 2
user() { setpriv --reuid $1 --regid $1 --groups 4300 env -i HOME="$d/fs/$2" PATH="$d/bin:/usr/bin:/bin" TMPDIR="$d/tmp" TREECACHE_TMP_DIR="$d/tmp" d="$d" "${@:3}"; }
alice() { user 4242 alice "$@"; }
bob() { user 4243 bob "$@"; }
cd fs/lab
alice sh -ec 'mkdir -p project/env new; echo saved >project/env/f; sleep .3; treecache snapshot save project/env --out env.snap' || exit 2
[ -n "$CONTROL" ] || alice sh -ec 'mv project new/; ln -s new/project project' || exit 2
sleep 1; alice treecache snapshot diff env.snap || exit 2
[ "$(alice treecache run -q --snapshot env.snap --in-place project/env -- cat project/env/f)" = saved ] || { echo "BUG: no job can use the snapshot"; exit 1; }
