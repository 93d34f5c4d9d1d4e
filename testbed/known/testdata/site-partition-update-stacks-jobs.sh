#!/bin/bash
# slurm.conf has OverSubscribe=EXCLUSIVE, and staff open the partition to small jobs with `scontrol update`. Two users' jobs then share a node,
# so each should find storage under /treecache. But the prolog gives it to each in turn, though it can see that the first job is running.
# The second mounts over the first, whose input is then "missing". That job exits 0.
#   CONTROL=1   the partition is shared in slurm.conf too
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
set -u
export CENTRE_SLURM= # only 22.05 shows it
W=$(mktemp -d /var/tmp/partition.XXXXXX) || exit 2
trap 'rm -rf "$W"' EXIT
chmod 755 "$W"; mkdir -p "$W"/{bin,fs,disk} && mkdir -m 777 "$W/work" && cp "${TREECACHE:?}" "$W/bin/treecache" || exit 2
touch "$W"/disk/{1,2,3}.dat
cat >"$W/bin/job" <<'E'
#!/bin/sh
look() { /usr/bin/python3 -Ic 'import glob; print(len(glob.glob("/treecache/shared/fs/*.dat")), "inputs")'; }
look; touch $USER.up
until [ -e $1 ]; do sleep 0.1; done
look; touch $USER.done
E
cat >"$W/bin/drive" <<'E'
#!/bin/bash
await() { until "$@"; do ((SECONDS < 100)) || exit 2; sleep 0.2; done; }
idle() { [[ -z $(squeue -h) ]]; }
bindfs /shared/disk /shared/fs && sleep 1 && cd work && scontrol update PartitionName=main OverSubscribe=NO || exit 2
as-user sbatch --quiet --ntasks=1 -o first ../bin/job postdoc.up; await test -e scientist.up
AS=postdoc as-user sbatch --quiet --ntasks=1 -o second ../bin/job scientist.done; await idle
grep . first second; squeue -h --states=all -o '%u %T'
[[ $(cat first second | grep -c '^3 inputs') == 4 ]] || exit 10
E
chmod 755 "$W"/bin/*
CENTRE="treecache ${CONTROL:+shared-nodes}" timeout 170 testbed/slurm/cluster 1 "$W" drive
case $? in
0) echo "RIGHT: both jobs found their input" ;;
10) echo "WRONG: another user's job took /treecache from a running job"; exit 1 ;;
*) echo "the set-up failed"; exit 2 ;;
esac
