package launch

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/cmdline"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/supervisor"
	"kestrel.example/treecache/internal/sys/fstype"
	"kestrel.example/treecache/internal/sys/mounttable"
)

// A step has the job's user and group, and may have a mount namespace of its own. The script that starts a cache need not share those.

// errOwnMounts refuses a script there. Any step that it did not have wrapped would find no files under the prefix, or miss the script's own mounts.
var errOwnMounts = errors.New("this script and its steps have different mount namespaces, so only wrapped ranks could see the cache; " +
	"instead of starting it for the whole script, " + wrap.EachStep)

// stepsHaveOwnMounts starts a step on this machine, and reports whether that is in another mount namespace than this process.
func (f *Fleet) stepsHaveOwnMounts(ctx context.Context) bool {
	const namespace = "/proc/self/ns/mnt"
	here := slices.IndexFunc(f.hosts, isHere)
	if !f.takesSteps() || here < 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	its, noStep := shells{}.output(ctx, f, f.hosts[here], "readlink", namespace) // a job that is ending gets none
	own, err := os.Readlink(namespace)
	return noStep == nil && err == nil && strings.TrimSpace(string(its)) != own
}

// stayBesideScript has the cache of a batch job of one node run in no step, if a step could not serve the script.
// It then ends with the script, even if ranks are still saving their work, so an srun line always gets a step.
func (f *Fleet) stayBesideScript(ctx context.Context) {
	line, _ := cmdline.Parse(f.command)
	step := os.Getenv(stepVariable) // in a batch script it is unset, or negative
	isScript := slices.Equal(f.hosts, []string{os.Getenv("SLURMD_NODENAME")}) && (step == "" || step[0] == '-')
	if !f.takesSteps() || !isScript || line.Srun {
		return
	}
	s := f.allocation.Slurm
	if s.Alone = hasLeftJobsIDs(); !s.Alone && !f.stepCanServe(ctx) {
		s.WithPlugins = true // one of which may have made the script's mounts
		s.Alone = !f.stepCanServe(ctx)
	}
}

// hasLeftJobsIDs reports whether this process has another group or user than its job, as after sg or in a user namespace.
func hasLeftJobsIDs() bool {
	ids := os.Getenv("SLURM_JOB_UID") + " " + os.Getenv("SLURM_JOB_GID")
	return len(strings.Fields(ids)) == 2 && ids != fmt.Sprint(os.Getuid(), os.Getgid())
}

// stepCanServe starts a step, and reports whether that has those of this process's mounts that it needs. A job that is ending gets no step.
func (f *Fleet) stepCanServe(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	table, err := shells{}.output(ctx, f, f.hosts[0], "cat", "/proc/self/mountinfo")
	if err != nil {
		return false
	}
	notCache := mountinfo.FilterFunc(func(m *mountinfo.Info) (skip, stop bool) { return fstype.Of(m.FSType).Class == fstype.Own, false })
	own, _ := mounttable.Read(notCache) // the plan has read them
	its, err := mounttable.Parse(table, notCache)
	return err == nil && hasAll(its, own)
}

// hasAll reports whether one table of mounts is of another's namespace, or has as many at each of its mount points.
// What is mounted there may differ, since each step can have a /tmp of its own.
func hasAll(its, own []*mountinfo.Info) bool {
	ids, spare := map[int]bool{}, map[string]int{}
	for _, m := range its {
		ids[m.ID] = true
		spare[m.Mountpoint]++
	}
	isSame := slices.ContainsFunc(own, func(m *mountinfo.Info) bool { return m.Mountpoint == "/" && ids[m.ID] })
	return isSame || !slices.ContainsFunc(own, func(m *mountinfo.Info) bool {
		spare[m.Mountpoint]--
		return spare[m.Mountpoint] < 0
	})
}

// showPrefix mounts the prefix for the script too, if this host's node has mounted it in another namespace.
func (f *Fleet) showPrefix() {
	line, _ := cmdline.Parse(f.command)
	if _, late := os.Stat(filepath.Join(f.Dir, wrap.ReadyFile)); late != nil || line.Srun || f.OnSite() || !f.OnHost() {
		return
	}
	if err := supervisor.Show(job.Dir(filepath.Dir(f.Prefix))); err != nil {
		f.notify("only ranks will find files under the prefix, and not this script: %v", err)
	}
}
