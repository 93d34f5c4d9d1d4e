package launch

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"kestrel.example/treecache/internal/launch/hosts"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/site/rpc"
)

// batchJob returns contact.Role.Batch. Under salloc the job's status is its command's, so nothing would be gained by ending it.
func (f *Fleet) batchJob() *rpc.Job {
	s := f.allocation.Slurm
	if s == nil || os.Getenv("ENVIRONMENT") != "BATCH" {
		return nil
	}
	restarts, _ := strconv.Atoi(os.Getenv("SLURM_RESTART_COUNT")) // it is not set at first
	j := &rpc.Job{ID: f.Job, Nodes: len(f.hosts), Cancel: rpc.SlurmCancel(f.Job, restarts), Env: []string{"PATH=" + filepath.Dir(s.Srun) + ":" + wrap.DefaultPath}}
	for _, setting := range os.Environ() {
		if slices.ContainsFunc(hosts.JobSettings, func(name string) bool { return strings.HasPrefix(setting, name) }) {
			j.Env = append(j.Env, setting)
		}
	}
	return j
}
