#!/bin/bash
# One of two file systems hangs for all hosts, under 80 readers (more than the default --storage-calls). A read from the other, which is well, must get its data.
# CONTROL=1: only 4 readers wait on the hung one.
# Run as root; acts as uid 4242 in private namespaces. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
T=$(realpath -e "${TREECACHE:-$BIN/treecache}") || exit 2
if [ -z "$INSIDE" ]; then
	d=$(mktemp -d -p /var/tmp) || exit 2
	INSIDE=$d timeout -s KILL 170 unshare -mnpf --kill-child --mount-proc bash "$0" "$@"; rc=$?
	rmdir "$d"; exit $((rc > 1 ? 2 : rc))
fi
must() { "$@" || { echo "set-up failed: $*"; exit 2; }; }
d=$INSIDE; must mount -t tmpfs -o size=900m,mode=755 x "$d"; cd "$d"; must cp "$T" treecache; T=$d/treecache
must ip link set lo up; must mount -t tmpfs x /tmp; must mount -t tmpfs x /dev/shm
mkdir disk fs home; chown 4242:4242 . disk home; mknod -m 666 fuse c 10 229; must mount --bind fuse /dev/fuse
{ cat /etc/passwd; echo "u:x:4242:4242::$d/home:/bin/sh"; } >passwd; must mount --bind passwd /etc/passwd
as() { setpriv --reuid 4242 --regid 4242 --clear-groups env -i HOME="$d/home" PATH="$d:/usr/bin:/bin" TREECACHE_CACHE_SIZE=128MiB "$@"; }
await() { for _ in $(seq 1200); do [ -e "$1" ] && return; sleep .05; done; echo "set-up failed: no $1"; exit 2; }
mkdir fs2 disk2; chown 4242 disk2
must as sh -ec 'for i in $(seq 80); do mkdir disk/$i; head -c 8M /dev/zero >disk/$i/f; done; for i in $(seq 30); do mkdir -p disk2/$i/a/b; echo data >disk2/$i/a/b/f; done'
bindfs -f disk fs & hung=$!; must bindfs disk2 fs2; sleep .5
cat >rank.sh <<'END'
cd $TREECACHE_PREFIX$1; touch ~/up$TREECACHE_RANK
if [ $TREECACHE_RANK = 0 ]; then
	stat fs/*/f >/dev/null; touch ~/warm; until [ -e ~/hung ]; do sleep .05; done
	for i in $(seq $2); do dd if=fs/$i/f of=/dev/null bs=4k skip=1500 count=1 2>/dev/null & done; wait
else
	until [ -e ~/hung ]; do sleep .05; done; sleep 2; began=$SECONDS
	echo "the healthy file system gave: $(cat fs2/17/a/b/f 2>&1), after $((SECONDS - began)) s" >~/result
fi
END
as TREECACHE_CACHE_SIZE=64MiB treecache local -q --nodes 3 -- bash rank.sh "$d" "$([ -n "$CONTROL" ] && echo 4 || echo 80)" 2>log & job=$!
await home/warm; await home/up1; sleep 1; kill -STOP $hung; touch home/hung
await home/result; kill -CONT $hung; wait $job; cat home/result; grep fs2 log | head -1
grep -q 'gave: data' home/result
