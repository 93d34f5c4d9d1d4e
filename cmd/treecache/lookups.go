package main

// This file tells a large launch what its nodes will ask storage for themselves, and how to avoid that.

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch"
	"kestrel.example/treecache/internal/launch/cmdline"
	"kestrel.example/treecache/internal/launch/software"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/sys/procfs"
)

const (
	// usualRate is the operations a second that busy storage serves. A cost of under a second at that rate is not mentioned.
	usualRate = 2000
	// fewNodes would each have to look up more paths than any launch has, so they are not worth the search.
	fewNodes = 32
)

// adviceOnLookups is for the launcher's line that `run` starts a cache for. It is "" for any other command, and if there is nothing to say.
func (f *jobFlags) adviceOnLookups(spec *job.Spec, command []string, mounts storage.Mounts) string {
	line, err := cmdline.Parse(command)
	nodes := line.Nodes(machines(spec))
	if err != nil || nodes <= fewNodes || !f.steps {
		return ""
	}
	l := f.found.Lookups(!line.Srun && !line.Flux, mounts.Shared)
	// A launcher's files are written in the real directory, and a site installation caches one in place for Slurm too.
	workDir, asksWorkDir := f.found.WorkDir, !f.found.WorkDirCached && !line.RelativeFiles
	if asksWorkDir = asksWorkDir && walkCost(mounts, workDir) > 0 && (!job.WithinAny(workDir, spec.InPlace) || !launch.SitePrefixIsFree()); asksWorkDir {
		l.Paths = slices.Insert(l.Paths, 0, workDirNote(workDir))
	}
	cost := costOfLookups(nodes, mounts, l.Paths...)
	if cost == "" {
		return ""
	}
	changes, caveat := change("add the flags", slices.Concat(f.coveringFlags(), l.Flags)...), "What is cached is read-only"
	if len(l.Settings) > 0 {
		changes += change("put before the launcher", slices.Concat([]string{"env"}, l.Settings)...)
	}
	if asksWorkDir && canStartInCache(line) {
		changes, caveat = changes+startInCache(line), caveat+", "+workDirCaveat
	}
	_, typed := line.Split()
	for at, word := range l.Command {
		if word != typed[at] {
			changes += change("in place of "+shellWords(typed[at]), word)
		}
	}
	if changes == "" {
		return cost
	}
	return fmt.Sprintf("%s These changes avoid all that can be avoided. %s:%s", cost, caveat, changes)
}

// change returns a line of advice, or "" if there are no words. Advice never repeats the user's
// command, in which the shell has replaced variables such as SLURM_JOB_ID by this job's values.
func change(where string, words ...string) string {
	if len(words) == 0 {
		return ""
	}
	return "\n  " + where + ": " + shellWords(words...)
}

// currentDir is how advice names the working directory.
const currentDir = `"$(pwd -P)"`

// startInCache returns the change that has a line's ranks start under the prefix.
func startInCache(line cmdline.Line) string {
	const give, dir = "\n  give the launcher: ", "'" + job.PrefixMark + "'" + currentDir
	switch {
	case line.WorkDir != "" || line.Srun && wrap.SrunsDir(os.Environ()) != "":
		return "\n  give the ranks' directory by its full path, with " + job.PrefixMark + " before it"
	case line.Srun:
		return give + "--chdir=" + dir
	case line.Flux:
		return give + "--cwd=" + dir
	}
	return give + "-wdir " + dir
}

func workDirNote(dir string) software.Note {
	return software.Note{Dir: dir, Why: "the working directory"}
}

const workDirCaveat = "so give output a full path"

// adviseStep is for a launcher's line that uses a running cache.
func adviseStep(cache wrap.Cache, command []string) {
	here, _ := syscall.Getwd() // with none, the launcher says so
	if line, cost := costOfWorkDir(procfs.Start{Command: command, Environ: os.Environ(), Dir: here}, append(cache.Covered, cache.Prefix)); cost != "" {
		adviseWorkDir(cost, startInCache(line))
	}
}

// adviseBareSrun is for an srun that names a site installation's prefix, in a job with no treecache command.
func adviseBareSrun(pid int) {
	srun := procfs.StartOf(pid)
	words := slices.Concat(srun.Command, srun.Environ)
	if job.Getenv(srun.Environ, job.DirVariable) != "" || slices.Equal(words, job.Marked(words)) {
		return
	}
	if caller, err := cmdline.Parse(procfs.StartOf(procfs.ID(pid).Parent()).Command); err == nil && !caller.Srun {
		return // mpirun has written this line, so the user cannot change it
	}
	if line, cost := costOfWorkDir(srun, nil); cost != "" {
		dir := currentDir
		if line.WorkDir != "" || wrap.SrunsDir(srun.Environ) != "" {
			dir = "DIR, where DIR is the full path of the ranks' directory"
		}
		// Slurm cannot enter the cache, and the shell of its TaskProlog would look up PWD.
		adviseWorkDir(cost, change("put before the launcher", "env", "--unset=PWD")+change("give the launcher", "--chdir=/")+
			change("put before the program", "/usr/bin/env", "--chdir="+job.SitePrefix)+dir)
	}
}

func adviseWorkDir(cost, changes string) {
	notify("%s You can avoid it. That directory is then read-only, %s:%s", cost, workDirCaveat, changes)
}

// costOfWorkDir is costOfLookups for the directory in which a launcher in a Slurm job starts its ranks, unless that is in one of cached.
func costOfWorkDir(launcher procfs.Start, cached []string) (line cmdline.Line, cost string) {
	line, _ = cmdline.Parse(launcher.Command) // or else it has no programs
	all, _ := strconv.Atoi(job.Getenv(launcher.Environ, "SLURM_JOB_NUM_NODES"))
	dir := cmp.Or(line.WorkDir, wrap.SrunsDir(launcher.Environ))
	if line.Nodes(all) <= fewNodes || !canStartInCache(line) || line.RelativeFiles || strings.HasPrefix(dir, job.PrefixMark) {
		return line, ""
	}
	if !filepath.IsAbs(dir) {
		dir = filepath.Join("/", launcher.Dir, dir)
	}
	mounts, err := storage.ReadMounts()
	if err != nil || job.WithinAny(dir, append(cached, job.SitePrefix)) { // to look there could start the job's own cache
		return line, ""
	}
	if dir, err = filepath.EvalSymlinks(dir); err != nil {
		return line, ""
	}
	return line, costOfLookups(line.Nodes(all), mounts, workDirNote(dir))
}

// canStartInCache reports whether a line's ranks can be given a directory under the prefix.
func canStartInCache(line cmdline.Line) bool {
	_, ranks := line.Split()
	return len(line.Programs) == 1 && !slices.Contains(ranks, wrap.ExecMark)
}

// costOfLookups says how long storage takes to answer if each node looks up paths, or is "" if that is not worth saying.
func costOfLookups(nodes int, mounts storage.Mounts, paths ...software.Note) string {
	var dirs, names []string
	for _, p := range paths {
		if dirs = append(dirs, p.Dir); walkCost(mounts, p.Dir) > 0 && !slices.Contains(names, p.Why) {
			names = append(names, p.Why)
		}
	}
	each := walkCost(mounts, dirs...)
	if each*nodes < usualRate {
		return ""
	}
	return fmt.Sprintf("each of the %d nodes will ask storage for %d or more paths itself (%s). That takes at least %.0f s if storage serves %d operations a second; "+
		"the manual's large-jobs.md explains it.", nodes, each, strings.Join(names, ", "), float64(each*nodes)/usualRate, usualRate)
}
