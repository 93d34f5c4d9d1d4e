#!/bin/sh
# Usage: JOB RESTARTS REASON
#
# Puts the reason in a Slurm job's output and cancels it, unless it is ending already or has been requeued since.
jobs=$(squeue --noheader --jobs="$1" --Format='JobID: ,RestartCnt: ,State: ,BatchFlag: ,JobArrayID: ,HetJobID: ') || exit
echo "$jobs" | while read -r id restarts state batch name first; do
	if [ "$id $restarts" = "$1 $2" ] && [ "$state" != COMPLETING ]; then
		# Only the first component of a heterogeneous job has the script and its output.
		case $first in [1-9]*) id=$first name=$first ;; esac
		# The message is lost if the job ends before it arrives.
		scontrol notify "$id" "$3" && sleep 0.5
		# A script's status is the job's, and a plain cancel would let it exit 0. Both flags together mean its process group.
		# One task of an array has the number of the whole array, so its full name is needed.
		[ "$batch" = 0 ] || { scancel --quiet --batch --full --signal=KILL "$name" && sleep 0.5; }
		scancel --quiet "$name" || exit
	fi
done
