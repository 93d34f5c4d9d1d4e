package launch

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"kestrel.example/treecache/internal/door"
)

// Once a launcher has ended and left ranks running, no command can fail for their errors, and the script need never look
// at their status. So in a Slurm batch job the agents then end the job, as a centre's installation would.

// A batchJob is what an agent needs for that.
type batchJob struct {
	ID              string
	Restarts, Nodes int
	Env             []string
}

// announceBatchJob posts endsJob, if this is one. Under salloc the job's status is its command's, so nothing would be gained.
func (f *Fleet) announceBatchJob() {
	s, ok := f.allocation.executor.(slurm)
	if !ok || os.Getenv("ENVIRONMENT") != "BATCH" {
		return
	}
	j := batchJob{ID: f.Job, Nodes: len(f.hosts), Env: []string{"PATH=" + filepath.Dir(s.srunPath) + ":" + defaultPath}}
	j.Restarts, _ = strconv.Atoi(os.Getenv("SLURM_RESTART_COUNT")) // it is not set at first
	for _, setting := range os.Environ() {
		if slices.ContainsFunc(jobSettings, func(name string) bool { return strings.HasPrefix(setting, name) }) {
			j.Env = append(j.Env, setting)
		}
	}
	text, _ := json.Marshal(j) // never fails
	f.bulletin.post(endsJob, launchersRun, string(text))
}

// endBatchJob ends it, if there is one and its launcher has left.
func (o *overseer) endBatchJob(reason string) {
	if j := o.batch.Load(); j != nil && o.launcher.dismissed.Load() {
		o.ending.Do(func() {
			door.Job{ID: j.ID, Nodes: j.Nodes, Env: j.Env, Cancel: door.SlurmCancel(j.ID, j.Restarts)}.End(reason, func(door.Ending) {})
		})
	}
}
