package launch

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"kestrel.example/treecache/internal/launch/hosts"
	"kestrel.example/treecache/internal/site/rpc"
)

// No command can fail for the errors of a plain step after `start`, or of ranks that have outlived their launcher, and the script need never look
// at their status. So in a Slurm batch job the agents then end the job, as a centre's installation would.

// A batchJob is what an agent needs for that.
type batchJob struct {
	ID              string
	Restarts, Nodes int
	Env             []string
}

// announceBatchJob posts endsJob, if this is one. Under salloc the job's status is its command's, so nothing would be gained.
func (f *Fleet) announceBatchJob() {
	s := f.allocation.Slurm
	if s == nil || os.Getenv("ENVIRONMENT") != "BATCH" {
		return
	}
	j := batchJob{ID: f.Job, Nodes: len(f.hosts), Env: []string{"PATH=" + filepath.Dir(s.Srun) + ":" + defaultPath}}
	j.Restarts, _ = strconv.Atoi(os.Getenv("SLURM_RESTART_COUNT")) // it is not set at first
	for _, setting := range os.Environ() {
		if slices.ContainsFunc(hosts.JobSettings, func(name string) bool { return strings.HasPrefix(setting, name) }) {
			j.Env = append(j.Env, setting)
		}
	}
	text, _ := json.Marshal(j) // never fails
	f.bulletin.post(endsJob, launchersRun, string(text))
}

// endBatchJob ends it, if there is one and its launcher has left, or has said that it has no command to fail.
func (o *overseer) endBatchJob(reason string) {
	o.mu.Lock()
	failing, known := o.failing[launchersRun]
	o.mu.Unlock()
	if j := o.batch.Load(); j != nil && (o.launcher.dismissed.Load() || known && !failing) {
		o.ending.Do(func() {
			o.launcher.dismissed.Store(true) // it ends with the job, so no news need be kept for it
			rpc.Job{ID: j.ID, Nodes: j.Nodes, Env: j.Env, Cancel: rpc.SlurmCancel(j.ID, j.Restarts)}.End(reason, func(rpc.Ending) {})
		})
	}
}
