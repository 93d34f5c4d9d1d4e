#!/bin/sh
# Usage: JOB RESTARTS REASON
#
# Puts the reason in a Slurm job's output and cancels it, unless it is ending already or has been requeued since.
jobs=$(squeue --noheader --jobs="$1" --Format='JobID: ,RestartCnt: ,State: ,JobArrayID: ') || exit
echo "$jobs" | while read -r id restarts state name; do
	if [ "$id $restarts" = "$1 $2" ] && [ "$state" != COMPLETING ]; then
		# The message is lost if the job ends before it arrives.
		scontrol notify "$1" "$3" && sleep 0.5
		# One task of an array has the number of the whole array, so its full name is needed.
		scancel "$name" || exit
	fi
done
