#!/bin/bash
# At a site, a job on a shared node has a hard limit of 500 MB of address space, and does not use the cache. Its step should run.
# CONTROL=1: the limit is a soft one.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
W=$(mktemp -d /var/tmp/case.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir "$W/bin" && cp "${TREECACHE:-${BIN:?}/treecache}" "$W/bin/treecache" || exit 2
cat >"$W/drive" <<'END'
as-user sbatch -Q --wait -n1 -o out --wrap "ulimit ${CONTROL:+-S} -v 500000; srun sh -c 'sleep 1; echo done'"
grep -E '^(fatal|srun|done)' out || exit 2
if grep -q '^fatal' out || ! grep -qx done out; then echo "WRONG: a hook has crashed in a job that does not use the cache"; exit 10; fi
echo RIGHT
END
CENTRE="treecache shared-nodes" CONTROL=${CONTROL-} timeout 115 testbed/slurm/cluster 1 "$W" bash drive </dev/null
case $? in 0) exit 0 ;; 10) exit 1 ;; *) echo "the set-up failed"; exit 2 ;; esac
