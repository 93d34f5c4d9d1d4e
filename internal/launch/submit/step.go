package submit

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/cmdline"
	"kestrel.example/treecache/internal/sys/procfs"
)

// CheckBareStep is for an srun at a site that no launch has wrapped. It fails if the step relies on the site's prefix in a frozen
// job, and would yet run live code. A step that does not use the prefix is left alone, and so is one whose job cannot be told.
func CheckBareStep(ctx context.Context, srun procfs.Start) error {
	line, _ := cmdline.Parse(srun.Command) // or else it has no programs
	_, ranks := line.Split()
	if len(ranks) == 0 || job.Getenv(srun.Environ, job.DirVariable) != "" {
		return nil
	}
	paths := append([]string{programOf(ranks[0], srun)}, ranks[1:]...)
	if !slices.ContainsFunc(paths, func(path string) bool { _, under := job.CutSitePrefix(path); return under }) {
		return nil
	}
	r, _ := Find(ctx, time.Minute)
	if len(r.Dirs()) == 0 {
		return nil
	}
	return r.checkPaths(paths, jobAtSite().ID == os.Getenv("SLURM_JOB_ID"))
}

// checkPaths takes a step's program and its arguments.
func (r *Record) checkPaths(paths []string, hasCache bool) error {
	for i, path := range paths {
		plain, underPrefix := job.CutSitePrefix(path)
		isFrozen, isOrdinaryArgument := underPrefix && hasCache, !underPrefix && i > 0
		if isFrozen || isOrdinaryArgument || plain == "" {
			continue
		}
		name := realName(plain) // a venv's Python is a link out of it
		switch {
		case !job.WithinAny(name, r.Dirs()), job.WithinAny(name, r.Live):
		case hasCache:
			return fmt.Errorf("this job was frozen, but %q leads to live code; write %q, or put `treecache run --` before srun", path, job.SitePrefix+path)
		default:
			return fmt.Errorf("this job was frozen, but %q leads to live code, since the job shares its nodes; "+
				"submit it with --exclusive, or put `treecache run --` before srun", path)
		}
	}
	return nil
}

// programOf returns the file that a word names as a program, or "". It looks nowhere under the prefix, which could start the job's cache.
func programOf(word string, srun procfs.Start) string {
	if strings.Contains(word, "/") {
		return job.Absolute(filepath.Join("/", srun.Dir), word)
	}
	for _, dir := range filepath.SplitList(job.Getenv(srun.Environ, "PATH")) {
		file := filepath.Join(dir, word)
		plain, _ := job.CutSitePrefix(file)
		if _, absent := exec.LookPath(plain); absent == nil && filepath.IsAbs(file) {
			return file
		}
	}
	return ""
}
