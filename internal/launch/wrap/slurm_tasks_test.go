package wrap

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyALineThatSlurmWouldHoldGainsACount(t *testing.T) {
	t.Setenv("SLURM_JOB_CPUS_PER_NODE", "8(x2),9")
	gained := regexp.MustCompile(`\+\S+`)
	for line, variables := range map[string]string{
		"srun a -c2":                                            "",
		"mpiexec -c 2 a":                                        "",
		"srun +--ntasks-per-node=4 a -n3":                       "SLURM_CPUS_PER_TASK=2",
		"env X=1 srun +--ntasks-per-node=2 -lc 4 a":             "SLURM_CPUS_PER_TASK=2",
		"srun +--ntasks-per-node=4 --bcast --uenv=x a":          "SLURM_TRES_PER_TASK=gres/gpu=1,cpu=2",
		"srun --bcast --uenv=x -n3 a":                           "SLURM_CPUS_PER_TASK=2",
		"srun --uenv x -n3 a":                                   "SLURM_CPUS_PER_TASK=2",
		"srun +--overlap --new a -c4":                           "SLURM_CPUS_PER_TASK=2",
		"env -u SLURM_CPUS_PER_TASK srun a":                     "SLURM_CPUS_PER_TASK=2",
		"env SLURM_CPUS_PER_TASK=2 srun +--ntasks-per-node=4 a": "",
		"srun -c2 a":                                            "SLURM_NTASKS=3",
		"srun -c2 --overlap a":                                  "",
		"srun -c2 -m arbitrary -w n1,n1 a":                      "",
		"srun -c2 --jobid=8 a":                                  "SLURM_JOB_ID=7",
		"srun +--overlap -c3 a":                                 "",
		"srun +--overlap -c2 --hint=nomultithread a":            "",
		"srun a : +--ntasks-per-node=3 b":                       "SLURM_CPUS_PER_TASK_HET_GROUP_1=2 SLURM_JOB_CPUS_PER_NODE_HET_GROUP_1=6",
		"srun +--ntasks-per-node=4 --tres-per-task=cpu:2 a":     "",
	} {
		t.Run(line, func(t *testing.T) {
			for setting := range strings.FieldsSeq(variables) {
				name, value, _ := strings.Cut(setting, "=")
				t.Setenv(name, value)
			}
			got, perNode, err := countTasks(strings.Fields(gained.ReplaceAllString(line, "")))
			require.NoError(t, err)
			assert.Equal(t, strings.ReplaceAll(line, "+", ""), strings.Join(got, " "))
			assert.Equal(t, strings.Contains(line, "+--ntasks"), perNode)
		})
	}
	for _, line := range []string{"srun --exclusive -c3 a", "srun -G4 -c2 --hint=nomultithread a", "env SLURM_GPUS=4 srun -c3 a"} {
		_, _, err := countTasks(strings.Fields(line))
		assert.ErrorContains(t, err, "give srun --ntasks", line)
	}
}
