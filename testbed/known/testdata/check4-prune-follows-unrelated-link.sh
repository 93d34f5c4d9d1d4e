#!/bin/bash
# A snapshot lies in a directory that also has an unrelated symlink into another file system, whose server has died. Prune must still remove an old version.
# FORM=hung: that server hangs. CONTROL=1: it is well.
# Run as root from the checkout's top. Needs bindfs. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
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
mkdir -p disk2/data scratch; bindfs -f -o attr_timeout=0,entry_timeout=0 disk2 scratch & server=$!
until [ -d scratch/data ]; do sleep .1; done
cd fs/alice; alice mkdir env; alice ln -s "$d/scratch/data" data || exit 2
for v in 1 2; do alice sh -ec "echo $v >env/f; sleep .3; treecache snapshot save env --out env.snap" >/dev/null 2>&1 || exit 2; done
if [ -n "$CONTROL" ]; then :; elif [ -n "$FORM" ]; then kill -STOP $server; else kill -KILL $server; wait $server 2>/dev/null; fi
sleep 2; alice treecache snapshot prune --older-than 1s env.snap & prune=$!
for _ in $(seq 400); do kill -0 $prune 2>/dev/null || break; sleep .1; done
kill -0 $prune 2>/dev/null && { echo "BUG: prune has hung for 40 s"; bug=1; }
kill -CONT $server 2>/dev/null; wait $prune || { echo "BUG: prune failed"; bug=1; }
ls env.snap.versions; exit ${bug:-0}
