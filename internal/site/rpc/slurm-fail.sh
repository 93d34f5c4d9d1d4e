#!/bin/sh
# Usage: JOB RESTARTS
#
# Fails a batch job from its prolog, before its script starts. A job that is cancelled then has no status, so `sbatch --wait` would exit 0.
# One that misses its deadline has a status, and needs no nodes to get it. But only root can set a deadline, and only on a job that waits.
jobs=$(squeue --noheader --jobs="$1" --Format='JobID: ,RestartCnt: ,BatchFlag: ,JobArrayID: ,HetJobID: ') || exit

requeue() { scontrol update job="$name" Requeue=1 && scontrol requeue "$name"; }

# A minute's work cannot end in 59 s. Slurm sees that at the start time, which it would otherwise put two minutes away.
doom() { scontrol update job="$name" TimeMin=1 TimeLimit=1 Deadline=now+59 StartTime=now+3; }

echo "$jobs" | while read -r id restarts batch name first; do
	if [ "$id" = "$1" ] && [ "$batch" != 0 ]; then
		case $first in [1-9]*) name=$first ;; esac # a heterogeneous job is requeued whole
		if [ "$restarts" = "$2" ]; then
			requeue && doom
		else
			doom # an earlier try ran out of time
		fi || scancel --quiet "$name" || exit
	fi
done
