#!/bin/bash
# A symlink in an environment's site-packages is unchanged, so it must be readable though its target has been overwritten.
# Run as root. CONTROL=1: the target stays as it is.
TC=${TREECACHE:-${BIN:?set BIN or TREECACHE}/treecache}
[ -n "$INSIDE" ] || INSIDE=1 exec timeout -s KILL 170 unshare --mount --net --pid --fork --kill-child --mount-proc bash "$0"
d=$(mktemp -d) && cd "$d" || exit 2
trap 'kill $node; wait; cd /; rm -rf "$d"' EXIT
export HOME=$d
ip link set lo up && python3 -m venv --without-pip env || exit 2
package=$(echo "$d"/env/lib/*/site-packages)/package
mkdir "$package" && echo old >"$package/data" && ln -s data "$package/current" && echo 127.0.0.1 >hosts || exit 2
sleep 1
"$TC" plan --hosts hosts --software env --no-remember --out job -- "$d/env/bin/python" || exit 2
sleep .2
[ -n "$CONTROL" ] || echo new >"$package/data"
"$TC" node --job job --dir state --cache-size 64MiB &
node=$!
TREECACHE_PLAIN_ERRORS=1 "$TC" exec --dir state -- /bin/readlink -v "$d/state/0/mnt$package/current" >out 2>&1
cat out
grep -qx data out && exit 0
grep -q 'Stale file handle' out && exit 1
exit 2
