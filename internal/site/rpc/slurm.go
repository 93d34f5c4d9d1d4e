package rpc

import (
	_ "embed"
	"strconv"
)

// NoComment is what squeue shows for a job that has never had a comment. One that was cleared shows as "".
const NoComment = "(null)"

//go:embed slurm-cancel.sh
var slurmCancel string

// SlurmCancel returns the Job.Cancel of a Slurm job.
func SlurmCancel(id string, restarts int) []string {
	return []string{"/bin/sh", "-c", slurmCancel, "treecache-cancel", id, strconv.Itoa(restarts)}
}

//go:embed slurm-fail.sh
var slurmFail string

// SlurmFail returns the command by which root's prolog fails a Slurm job, if that has a batch script.
func SlurmFail(id string, restarts int) []string {
	return []string{"/bin/sh", "-c", slurmFail, "treecache-fail", id, strconv.Itoa(restarts)}
}
