package launch

import (
	"fmt"
	"path/filepath"

	"github.com/moby/sys/mountinfo"

	"kestrel.example/treecache/internal/door"
	"kestrel.example/treecache/internal/front/mount"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/cmdline"
)

// CheckTaskInTmp fails if a task that Slurm is about to start in /tmp was meant to start in a centre's cache.
// slurmstepd enters that directory while its real user is root, whom the cache's mount keeps out, and falls back to /tmp.
func CheckTaskInTmp(environ []string) error {
	j, err := door.ReadJob()
	if err != nil {
		return err
	}
	mounts, err := mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) { return m.Source != j.Source(), false })
	for _, dir := range meantDirs(j, environ) {
		for _, m := range mounts {
			if job.Within(filepath.Clean(dir), m.Mountpoint) {
				return fmt.Errorf("a task cannot start in %q, since Slurm cannot enter the cache and would use /tmp: "+
					"change directory in the task itself, as in `srun --chdir=/ env --chdir=DIR PROGRAM`", dir)
			}
		}
	}
	return err
}

// meantDirs returns the directories in which a task may have been meant to start, which Slurm does not tell it.
// They are those of the job's sruns on this host, or else of the task's shell and of the job.
func meantDirs(j door.Job, environ []string) (dirs []string) {
	for _, pid := range job.OtherProcesses() {
		start := mount.StartOf(pid)
		if line, _ := cmdline.Parse(start.Command); line.Srun && job.SchedulersJob(start.Environ) == j.ID { // its options are known up to any error
			if filepath.IsAbs(line.WorkDir) {
				start.Dir = "/"
			}
			dirs = append(dirs, filepath.Join(start.Dir, line.WorkDir))
		}
	}
	if shells := job.Getenv(environ, "PWD"); dirs == nil && shells != "/tmp" {
		return []string{shells, j.WorkDir}
	}
	return dirs
}
