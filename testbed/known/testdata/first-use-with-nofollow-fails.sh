#!/bin/bash
# A job's first use of /treecache opens a top-level directory with O_PATH and O_NOFOLLOW. The descriptor should lead into the cache.
#   CONTROL=1   `ls` has started the cache before
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
W=$(mktemp -d /var/tmp/nofollow.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir "$W/bin" && cp "${TREECACHE:?}" "$W/bin/treecache" || exit 2
echo 'import os; os.fstat(os.open("/treecache/shared", os.O_PATH | os.O_NOFOLLOW))' >"$W/look.py"
CENTRE=treecache timeout 100 testbed/slurm/cluster 1 "$W" as-user srun sh -c "${CONTROL:+ls /treecache;} /usr/bin/python3 look.py || exit 10"
case $? in
0) echo "RIGHT: the first use got the cache" ;;
10) echo "WRONG: the descriptor is stale"; exit 1 ;;
*) echo "the set-up failed"; exit 2 ;;
esac
