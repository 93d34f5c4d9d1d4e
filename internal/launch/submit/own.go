package submit

// This file tells which job a process is in.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/procfs"
)

// environs yields the variables of this process, and then those with which it and its ancestors started.
func environs(yield func([]string) bool) {
	more := yield(os.Environ())
	for pid := os.Getppid(); more && pid > 1; pid = procfs.ID(pid).Parent() {
		more = yield(procfs.EnvironOf(pid))
	}
}

// nearest returns a variable of this process, or else of the nearest ancestor that has it. Both `env -i` and Flux hide a job's ID.
func nearest(variable string) string {
	for environ := range environs {
		if value := job.Getenv(environ, variable); value != "" {
			return value
		}
	}
	return ""
}

var slurmCgroup = regexp.MustCompile(`(?m)slurm.*/job_(\d+)(/|$)`)

// ownSlurmJob returns the ID of Slurm's job that this process is in, or "", and its comment if a site's prolog has passed that on.
// A process that came by ssh has no variables, but may be on a node that the job has to itself, or in the job's cgroup.
func ownSlurmJob() (id, comment string) {
	id = nearest("SLURM_JOB_ID")
	if match := slurmCgroup.FindStringSubmatch(procfs.Read(os.Getpid(), "cgroup")); id == "" && match != nil {
		id = match[1]
	}
	if j := jobAtSite(); job.Getenv(j.Env, "SLURM_CONF") != "" && (id == "" || id == j.ID) {
		return j.ID, j.Comment
	}
	return id, ""
}

// jobAtSite returns the user's job that a site installation has given this node to, or the zero Job.
func jobAtSite() rpc.Job {
	if j, err := rpc.ReadJob(); err == nil && int(j.UID) == os.Getuid() {
		return j
	}
	return rpc.Job{}
}

// recordHere is for a process that shows no job. One that came by ssh may yet be a part of a frozen job that runs here.
// It returns that job's record if the job has the node to itself, and else fails.
func recordHere(ctx context.Context) (string, error) {
	const variable = "SSH_CONNECTION"
	if value, isSet := os.LookupEnv(variable); isSet && value == "" || nearest(variable) == "" {
		return "", nil
	}
	host, _ := os.Hostname() // cannot fail on Linux
	host, _, _ = strings.Cut(host, ".")
	for _, s := range []nodeScheduler{slurm{}, pbs{}} {
		daemon, idVariable := s.onNodes()
		if !mayRun(daemon) {
			continue
		}
		jobs, _ := untilAnswered(ctx, func(ctx context.Context) ([]listed, error) { return s.runningOn(ctx, host) }) // this may be no node of its
		for _, j := range jobs {
			if file, err := j.record(ctx, s); err != nil || j.id == jobAtSite().ID {
				return file, err
			} else if file != "" {
				return "", fmt.Errorf("this command came by ssh, and your frozen job %[1]s is running here. "+
					"If it is a part of that job, put %[2]s=%[1]s before it. If not, put %[3]s= there", j.id, idVariable, variable)
			}
		}
	}
	return "", ctx.Err()
}

// mayRun reports whether a daemon is running on this machine, or would be hidden if it were.
func mayRun(daemon string) bool {
	_, err := os.ReadFile(procfs.Path(1, "comm"))
	return errors.Is(err, os.ErrNotExist) || errors.Is(err, os.ErrPermission) ||
		slices.ContainsFunc(procfs.Others(), func(pid int) bool { return strings.TrimSpace(procfs.Read(pid, "comm")) == daemon })
}
