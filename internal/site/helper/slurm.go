package helper

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/fstype"
	"kestrel.example/treecache/internal/sys/mounttable"
	"kestrel.example/treecache/internal/sys/procfs"
)

// SlurmJob returns the job for which slurmd runs this prolog, and whether it has all its nodes to itself.
func SlurmJob() (j Job, whole bool, err error) {
	if os.Getenv("SLURM_SCRIPT_CONTEXT") != "prolog_slurmd" {
		return j, false, errors.New("this is not Slurm's Prolog, so describe the job with --job and the other flags")
	}
	j.Slurm, j.ID, j.Hosts, j.Host = true, os.Getenv("SLURM_JOB_ID"), os.Getenv("SLURM_NODELIST"), os.Getenv("SLURMD_NODENAME")
	for name, to := range map[string]any{"SLURM_JOB_UID": &j.UID, "SLURM_JOB_GID": &j.GID, "SLURM_JOB_RESTART_COUNT": &j.Restarts} {
		if _, err := fmt.Sscan(os.Getenv(name), to); err != nil {
			return j, false, fmt.Errorf("%s is not a number: %w", name, err)
		}
	}
	j.Heterogeneous = os.Getenv("SLURM_HET_JOB_ID") != ""
	var hasComment bool
	if j.Comment, hasComment = os.LookupEnv("SLURM_JOB_COMMENT"); !hasComment {
		j.Comment = rpc.NoComment
	}
	file := os.Getenv("SLURM_CONF")
	// slurmd goes by the file as it was at its start, and staff may be editing it.
	conf, err := readSlurmConf(file, os.Getenv("SLURM_CLUSTER_NAME"))
	if err != nil {
		j.Refusal = err.Error()
	} else if !conf.externStep {
		j.Refusal = file + " lacks PrologFlags=Contain"
	}
	if !j.Heterogeneous || os.Getenv("SLURM_HET_JOB_ID") == j.ID { // only the first component has the script
		j.WorkDir, j.Input = os.Getenv("SLURM_JOB_WORK_DIR"), os.Getenv("SLURM_JOB_STDIN")
	}
	j.KillWait = conf.killWait()
	j.Cancel, j.Env = rpc.SlurmCancel(j.ID, j.Restarts), []string{"SLURM_CONF=" + file}
	j.ChecksScript, j.SlurmTime = !slices.Contains(conf.files, Hooks+"/taskprolog"), conf.fitted(5*time.Minute, "prologtimeout")
	j.Needs = slices.Concat(conf.files, slurmPrograms())
	whole = conf.givesWholeNodes(os.Getenv("SLURM_JOB_PARTITION"), j.Hosts, os.Getenv("SLURM_JOB_CPUS_PER_NODE"), jobsSharing(), &j)
	return j, whole, nil
}

func (j *Job) sharingOfJob() string {
	for row := range strings.Lines(j.askController("squeue", "--noheader", "--all", "--format=%A %h", "--jobs", j.ID)) { // an array's first ID gives all of its jobs
		if sharing, found := strings.CutPrefix(row, j.ID+" "); found {
			return strings.TrimSpace(sharing)
		}
	}
	return ""
}

func (j *Job) sharingOfPartition(name string) string {
	for setting := range strings.FieldsSeq(j.askController("scontrol", "--all", "show", "partition", name)) {
		if sharing, found := strings.CutPrefix(setting, "OverSubscribe="); found {
			return sharing
		}
	}
	return ""
}

// askController returns the output of one of Slurm's commands. The wait costs nothing, since no job starts while slurmctld is away.
func (j *Job) askController(command ...string) string {
	end := time.Now().Add(j.SlurmTime)
	defer func() { j.SlurmTime = time.Until(end) }()
	ctx, cancel := context.WithTimeout(context.Background(), max(j.SlurmTime, rpc.Tick))
	defer cancel()
	for {
		c := exec.CommandContext(ctx, "/usr/bin/env", append([]string{"PATH=" + searchPath()}, command...)...)
		c.Env, c.WaitDelay = j.Env, rpc.Tick
		began := time.Now()
		if output, err := c.Output(); err == nil || time.Since(began) < rpc.Tick { // then it has not timed out
			return string(output)
		}
	}
}

// jobsSharing returns the job's OverSubscribe as it was until Slurm 26.05: NO only with whole nodes. Since then it is NO for most jobs.
func jobsSharing() string {
	sharing, exclusive := os.Getenv("SLURM_JOB_OVERSUBSCRIBE"), os.Getenv("SLURM_JOB_EXCLUSIVE")
	switch {
	case exclusive == "", sharing == "YES":
		return sharing
	case exclusive == "NODE", exclusive == "TOPO":
		return "NO"
	}
	return "OK"
}

// slurmPrograms returns where Slurm's commands may be, and the programs from which this process descends.
func slurmPrograms() (files []string) {
	for _, dir := range filepath.SplitList(searchPath()) {
		files = append(files, dir+"/squeue", dir+"/scontrol", dir+"/scancel")
	}
	for pid := os.Getppid(); pid > 1; pid = procfs.ProcessOf(pid).Parent {
		files = append(files, procfs.Link(pid, "exe"))
	}
	return files
}

// slurmNamespace returns the file on which job_container/tmpfs or namespace/linux keeps a job's mount namespace, if any.
func slurmNamespace(id string) string {
	mounts, _ := mounttable.Read(nil) // without /proc nothing runs
	for _, m := range mounts {
		if fstype.Of(m.FSType).Namespaces && strings.HasPrefix(m.Root, "mnt:") && strings.Contains(m.Mountpoint+"/", "/"+id+"/.ns/") {
			return m.Mountpoint
		}
	}
	return ""
}

// awaitExternStep returns the place that Slurm keeps for a job's processes which it did not start, such as those of ssh.
func awaitExternStep(id string) rpc.Place {
	for pause := epilogPoll; ; pause = min(pause+pause/4, rpc.Patience/4) {
		time.Sleep(pause)
		pids := procfs.Others()
		if i := slices.IndexFunc(pids, func(pid int) bool { return isExternStep(pid, id) }); i >= 0 {
			keeper := placeholderOf(pids[i])
			return rpc.Place{Keeper: keeper, Cgroups: externCgroups(procfs.Read(keeper, "cgroup"))}
		}
	}
}

// placeholderOf returns the `sleep` that the step's slurmstepd has started, or else that slurmstepd.
func placeholderOf(stepd int) int {
	for _, p := range procfs.Processes() {
		if p.Parent == stepd {
			return p.ID
		}
	}
	return stepd
}

// isExternStep reports whether a process is the step's slurmstepd on this host, and has set the step up. Its output is a pipe to slurmd until then.
func isExternStep(pid int, id string) bool {
	return strings.HasPrefix(procfs.Read(pid, "comm"), "slurmstepd") &&
		procfs.ProcessOf(pid).UID == 0 &&
		strings.Contains(procfs.Read(pid, "cmdline"), "["+id+".extern") &&
		procfs.Link(pid, "ns/uts") == procfs.Link(os.Getpid(), "ns/uts") &&
		!strings.HasPrefix(procfs.Link(pid, "fd/1"), "pipe:")
}

// externCgroups returns the directories of those that belong to the step, given a process's cgroups as /proc lists them.
// From Slurm 26.05 the step has no process, and with cgroup v1 its slurmstepd is in the job's own.
func externCgroups(list string) (dirs []string) {
	for line := range strings.Lines(list) {
		if line = strings.TrimSpace(line); strings.HasPrefix(filepath.Base(line), "job_") {
			line += "/step_extern"
		}
		if fields := strings.SplitN(line, ":", 3); strings.Contains(line, "/step_extern") {
			dirs = append(dirs, filepath.Join("/sys/fs/cgroup", fields[1], fields[2]))
		}
	}
	return dirs
}
