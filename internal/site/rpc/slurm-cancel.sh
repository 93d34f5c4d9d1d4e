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
		if [ "$batch" != 0 ] && scancel --quiet --batch --full --signal=KILL "$name"; then
			# Until Slurm has the script's status, `sbatch --wait` would take a cancelled job's for 0.
			for _ in 1 2 3 4 5 6 7 8; do
				sleep 0.25
				squeue --noheader --jobs="$name" --format=%T | grep -q RUNNING || break
			done
		fi
		scancel --quiet "$name" || exit
	fi
done
