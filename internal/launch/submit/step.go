package submit

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/cmdline"
	"kestrel.example/treecache/internal/launch/outline"
	"kestrel.example/treecache/internal/sys/procfs"
)

// CheckBareStep is for an srun at a site that no launch has wrapped. It fails if the step relies on the site's prefix in a frozen
// job, and would yet run live code. A step that does not use the prefix is left alone, and so is one whose job cannot be told.
// So is an srun from outside the job, which only looks into it.
func CheckBareStep(ctx context.Context, srun procfs.Start) error {
	if job.Getenv(srun.Environ, "SLURMD_NODENAME") == "" || job.Getenv(srun.Environ, "SLURM_JOB_ID") != os.Getenv("SLURM_JOB_ID") {
		return nil
	}
	line, _ := cmdline.Parse(srun.Command) // or else it has no programs
	_, ranks := line.Split()
	searchPath := job.Getenv(srun.Environ, "PATH")
	if len(ranks) == 0 || job.Getenv(srun.Environ, job.DirVariable) != "" || !strings.Contains(fmt.Sprint(ranks, searchPath, srun.Dir), job.SitePrefix+"/") {
		return nil
	}
	r, _ := Find(ctx, time.Minute)
	if len(r.Dirs()) == 0 {
		return nil
	}
	o, err := r.Outlined(ctx)
	if err != nil {
		return fmt.Errorf("read what was frozen for this job: %w", err)
	}
	p := job.Inspect(ranks, srun.Environ, filepath.Join("/", srun.Dir), offPrefix{outline.Layout{Outline: o, Dirs: r.Dirs(), Live: r.Live}})
	if p.ByPrefix {
		p.Interpreter = job.SitePrefix + p.Interpreter
	}
	used := slices.DeleteFunc(append([]string{p.File, p.Interpreter}, ranks...), func(path string) bool { return plainPath(path) == path })
	if len(used) == 0 {
		return nil
	}
	const remedy = "put `treecache run --` before srun"
	for _, path := range []string{p.File, p.Interpreter} {
		if r.holds(path) {
			return fmt.Errorf("this job was frozen, but %q runs %q, which is live code; %s", ranks[p.At], path, remedy)
		}
	}
	for _, path := range used {
		if r.holds(plainPath(path)) && jobAtSite().ID != os.Getenv("SLURM_JOB_ID") {
			return fmt.Errorf("this job was frozen, but %q leads to live code, since the job shares its nodes; %s", path, remedy)
		}
	}
	return nil
}

// holds reports whether path is the ordinary one of something frozen.
func (r *Record) holds(path string) bool {
	return path != "" && plainPath(path) == path && job.WithinBut(realName(path), r.Dirs(), r.Live) // a venv's Python is a link out of it
}

// offPrefix is a Layout for job.Inspect. It looks nowhere under the prefix, which could start the job's cache.
type offPrefix struct{ outline.Layout }

func plainPath(file string) string {
	plain, _ := job.CutSitePrefix(file)
	return plain
}

func (l offPrefix) CanRun(file string) bool              { return l.Layout.CanRun(plainPath(file)) }
func (l offPrefix) Head(file string) string              { return l.Layout.Head(plainPath(file)) }
func (l offPrefix) Readlink(file string) (string, error) { return l.Layout.Readlink(plainPath(file)) }
