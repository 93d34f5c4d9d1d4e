#!/bin/bash
# A batch script that is meant to start in the cache is refused, so `sbatch --wait` should fail.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
W=$(mktemp -d /var/tmp/refused.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir "$W/bin" && cp "${TREECACHE:?}" "$W/bin/treecache" || exit 2
CENTRE=treecache timeout 100 testbed/slurm/cluster 1 "$W" sh -c '! as-user sbatch --wait --chdir=/treecache/shared -o /shared/out --wrap true || exit 10'
case $? in
0) echo "RIGHT: sbatch failed" ;;
10) echo "WRONG: sbatch --wait exited 0"; exit 1 ;;
*) echo "the set-up failed"; exit 2 ;;
esac
