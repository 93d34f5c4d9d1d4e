#!/bin/bash
# "If the site helper dies or hangs, the listener cancels the job", and the epilog cleans up "even if the helper has died" (docs/centre.md).
# If the helper is dead and a rank then gets ESTALE, the mount process ends the job by itself, and takes the cache's own processes for the job's. It stops them all,
# and dies with its parent before it has killed the standby. That keeps the mount open, so the reader cannot be killed, and Slurm drains the node.
# It is a race that shows in about a quarter of the jobs, so up to 8 are run, and a run can miss it. CONTROL=1 leaves the helper alive.
# Run as root from the checkout's top. Exits 1 if the bug shows, 0 if not, 2 if the set-up fails.
d=$(mktemp -d -p /var/tmp); trap 'rm -rf "$d"' EXIT; chmod 755 "$d"; mkdir "$d/bin"; cp "${TREECACHE:-$BIN/treecache}" "$d/bin/treecache" || exit 2
cat >"$d/main.sh" <<'MAIN'
# submit runs its input as a job of the user's. finish waits for all jobs, and prints that one's output and state.
submit() { { echo '#!/bin/bash'; cat; } >job.sh; job=$(as-user CONTROL="$CONTROL" sbatch --parsable -t 3 -o /shared/out "$@" /shared/job.sh); }
finish() { while squeue -h | grep -q .; do sleep .2; done; cat out; state=$(scontrol show job $job | grep -oP 'JobState=\K\w+'); echo $state; }
await() { until [ -e $1 ] || ! squeue -h | grep -q .; do sleep .1; done; [ -e $1 ] || exit; }
# storage shows disk/ as fs/, the shared file system. A write to disk/ stands for one from another machine.
storage() { chown -R scientist: disk; mkdir fs; bindfs -o attr_timeout=0,entry_timeout=0 disk fs || exit; }
mkdir -p disk/code disk/data/shards; echo x >disk/code/settings; head -c 3M /dev/zero >disk/data/shards/1; storage
for try in {1..8}; do
	rm -f up? go
	submit -N2 <<'JOB'
srun sh -c 'cat /treecache/shared/fs/code/settings; touch up$SLURM_PROCID; until [ -e go ]; do sleep .1; done
	[ $SLURM_PROCID = 0 ] || wc -c /treecache/shared/fs/data/shards/1'
JOB
	await up0; await up1
	helper=$(on n2 grep -oP '"Holder":\K\d+' /run/treecache/job/job.json) || exit
	[ "$CONTROL" ] || kill -KILL $helper
	echo more >>disk/data/shards/1; sleep 1; touch go; finish
	if sinfo -hR | grep 'Kill task'; then ps -u scientist -o pid,stat,wchan:20,args; echo "result: wrong in job $try"; exit; fi
done
echo "result: right"
MAIN
CENTRE=treecache CENTRE_CONF=$'KillWait=1\nUnkillableStepTimeout=12' timeout 120 testbed/slurm/cluster 2 "$d" bash main.sh >"$d/log" 2>&1; cat "$d/log"
grep -q ^result: "$d/log" || { echo "the set-up failed"; exit 2; }
if grep -q '^result: wrong' "$d/log"; then echo "WRONG: a reader was left unkillable, and Slurm drained its node"; exit 1; fi
echo right
