package helper

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/site/rpc"
)

// lodgings has each job's lodging, for an epilog that finds the site helper dead.
const lodgings = "/run/treecache/lodgings/"

// A lodging is where a job's cache runs on this node, and for how long after the epilog has begun.
//
// Slurm kills all that is in a step when the step ends, and even the extern step may end while ranks still run, here or on
// other nodes. So the cache has cgroups of its own, beside the steps and within the job's limits.
type lodging struct {
	Cgroups  []string
	KillWait time.Duration
}

// lodge returns the cgroups for j's cache, and makes those that are its own.
func lodge(j rpc.Job, killWait time.Duration) (cgroups []string, err error) {
	own := lodging{KillWait: killWait}
	for _, dir := range j.Cgroups {
		if ofJob, _, isStep := strings.Cut(dir, "/step_extern"); isStep {
			dir = ofJob + "/treecache"
			own.Cgroups, err = append(own.Cgroups, dir), errors.Join(err, makeCgroup(dir))
		}
		cgroups = append(cgroups, dir)
	}
	if len(own.Cgroups) == 0 && killWait == 0 { // the epilog needs to know nothing
		return cgroups, nil
	}
	text, _ := json.Marshal(own) // never fails
	return cgroups, errors.Join(err, os.MkdirAll(lodgings, 0o700), os.WriteFile(lodgings+j.ID, text, 0o600))
}

func makeCgroup(dir string) error {
	if err := os.Mkdir(dir, 0o755); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	for _, name := range []string{"/cpuset.cpus", "/cpuset.mems"} { // in cgroup v1 a new cpuset admits no process
		if all, err := os.ReadFile(filepath.Dir(dir) + name); err == nil {
			_ = os.WriteFile(dir+name, all, 0) // in v2 the file may be missing, and is not needed
		}
	}
	return nil
}

func lodgingOf(id string) (l lodging) {
	text, _ := os.ReadFile(lodgings + id)
	_ = json.Unmarshal(text, &l) // a job that has had no listener has none
	return l
}

// evict kills what is left of a job's cache, and removes its cgroups.
func evict(id string, by deadline) {
	await(by.cut(listenerGrace), func() bool {
		gone := true
		for _, dir := range lodgingOf(id).Cgroups {
			members, _ := os.ReadFile(dir + "/cgroup.procs") // it may be gone
			for member := range strings.FieldsSeq(string(members)) {
				if pid, _ := strconv.Atoi(member); pid > 0 {
					_ = unix.Kill(pid, unix.SIGKILL) // it may have ended
				}
			}
			if err := unix.Rmdir(dir); errors.Is(err, unix.EBUSY) {
				gone = false
			} else if err == nil {
				_ = unix.Rmdir(filepath.Dir(dir)) // Slurm removes the job's with its last step, if that comes later
			}
		}
		return gone
	})
	_ = os.Remove(lodgings + id)
}
