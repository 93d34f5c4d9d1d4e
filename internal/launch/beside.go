package launch

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/cmdline"
	"kestrel.example/treecache/internal/mounttable"
	"kestrel.example/treecache/internal/supervisor"
)

// A step has the job's user and group, and may have a mount namespace of its own. The script that starts a cache need not share those.

// stayBesideScript has the cache of a batch job of one node run in no step, if a step could not serve the script.
// It then ends with the script, even if ranks are still saving their work, so an srun line always gets a step.
func (f *Fleet) stayBesideScript(ctx context.Context) {
	s, isSlurm := f.allocation.steps()
	_, byShells := f.transport.(shells)
	line, _ := cmdline.Parse(f.command)
	step := os.Getenv(stepVariable) // in a batch script it is unset, or negative
	isScript := slices.Equal(f.hosts, []string{os.Getenv("SLURMD_NODENAME")}) && (step == "" || step[0] == '-')
	if isSlurm && byShells && isScript && !line.Srun && (hasLeftJobsIDs() || hasOwnMounts() && !f.stepSharesMounts(ctx, s)) {
		s.alone = true
		f.allocation.executor, f.transport = s, shells{s}
	}
}

// hasLeftJobsIDs reports whether this process has another group or user than its job, as after sg or in a user namespace.
func hasLeftJobsIDs() bool {
	ids := os.Getenv("SLURM_JOB_UID") + " " + os.Getenv("SLURM_JOB_GID")
	return len(strings.Fields(ids)) == 2 && ids != fmt.Sprint(os.Getuid(), os.Getgid())
}

// hasOwnMounts reports whether this process sees storage that the user has mounted.
func hasOwnMounts() bool {
	mounts, _ := mounttable.Read(nil) // the plan has read them
	return slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool {
		return m.FSType != "fuse.treecache" && slices.Contains(strings.Split(m.VFSOptions, ","), fmt.Sprint("user_id=", os.Getuid()))
	})
}

// stepSharesMounts starts a step, and reports whether that is in this process's mount namespace.
func (f *Fleet) stepSharesMounts(ctx context.Context, s slurm) bool {
	const namespace = "/proc/self/ns/mnt"
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	own, _ := os.Readlink(namespace) // or else it matches nothing
	its, err := shells{s}.output(ctx, f, f.hosts[0], "readlink", namespace)
	return err == nil && string(its) == own+"\n"
}

// showPrefix mounts the prefix for the script too, if this host's node has mounted it in another namespace.
func (f *Fleet) showPrefix() {
	line, _ := cmdline.Parse(f.command)
	if _, late := os.Stat(filepath.Join(f.Dir, readyFile)); late != nil || line.Srun || f.onSite() || !f.onHost() {
		return
	}
	if err := supervisor.Show(job.Dir(filepath.Dir(f.Prefix))); err != nil {
		f.notify("only ranks will find files under the prefix, and not this script: %v", err)
	}
}
