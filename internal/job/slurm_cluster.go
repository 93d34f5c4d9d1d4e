package job

import (
	"os"
	"strings"
)

// SlurmCluster returns the setting, if one is needed, that leads squeue to the cluster of this shell's allocation.
// `salloc --clusters` sets a variable that only srun reads. Before Slurm 23.11 that is also set on every node, whose own cluster is the job's.
func SlurmCluster() []string {
	name, _, _ := strings.Cut(os.Getenv("SLURM_WORKING_CLUSTER"), ":")
	if name == "" || os.Getenv("SLURMD_NODENAME") != "" {
		return nil
	}
	return []string{"SLURM_CLUSTERS=" + name}
}
