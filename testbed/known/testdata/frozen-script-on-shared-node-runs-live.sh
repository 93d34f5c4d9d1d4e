#!/bin/bash
# At a site, a frozen job that shares its node reads frozen code under /treecache with no srun, and gets the live file.
# CONTROL=1 gives the job the whole node.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
d=$(mktemp -d -p /var/tmp); trap 'rm -rf "$d"' EXIT; chmod 755 "$d"; mkdir "$d/bin"; cp "${TREECACHE:-$BIN/treecache}" "$d/bin/treecache" || exit 2
cat >"$d/main.sh" <<'MAIN'
mkdir -p disk/{code,home} fs; echo 'echo frozen' >disk/code/main.sh; chown -R scientist: disk; bindfs disk fs || exit 2
job=$(as-user HOME=/shared/fs/home treecache submit --software /shared/fs/code -- \
	sbatch --parsable --hold ${CONTROL:+--exclusive} -o /shared/out --wrap 'sh /treecache/shared/fs/code/main.sh') || exit 2
echo 'echo live' >fs/code/main.sh
scontrol release "$job"; while squeue -h | grep -q .; do sleep .2; done; cat out || exit 2
grep -qx live out || exit 0
echo "WRONG: the frozen job ran live code under /treecache"; exit 10
MAIN
CENTRE="treecache shared-nodes" timeout 220 testbed/slurm/cluster 1 "$d" bash main.sh 2>&1
case $? in 0) echo right ;; 10) exit 1 ;; *) echo "the set-up failed"; exit 2 ;; esac
