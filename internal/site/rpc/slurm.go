package rpc

import (
	_ "embed"
	"strconv"
)

//go:embed slurm-cancel.sh
var slurmCancel string

// SlurmCancel returns the Job.Cancel of a Slurm job.
func SlurmCancel(id string, restarts int) []string {
	return []string{"/bin/sh", "-c", slurmCancel, "treecache-cancel", id, strconv.Itoa(restarts)}
}
