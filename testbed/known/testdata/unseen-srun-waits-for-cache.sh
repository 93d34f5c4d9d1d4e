#!/bin/bash
# In a job with CPUs per task and no count of tasks, a script's /usr/bin/srun waits for the cache's steps to end.
# CONTROL=1: it calls srun by its bare name.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
if [[ ! $CENTRE_SLURM ]]; then
	export CENTRE_SLURM=/var/cache/treecache-test/slurm
	testbed/slurm/unpack "$CENTRE_SLURM" || exit 2
fi
work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
install -D "${TREECACHE:?}" "$work/bin/treecache" || exit 2
srun=/usr/bin/srun; [[ $CONTROL ]] && srun=srun
timeout 170 testbed/slurm/cluster 2 "$work" as-user sbatch -Q --wait -N2 -c2 -o out --wrap "treecache run -q -- sh -c 'timeout 20 $srun hostname'" </dev/null
case $? in 0) exit 0 ;; 124) echo "the ranks never started"; exit 1 ;; *) exit 2 ;; esac
