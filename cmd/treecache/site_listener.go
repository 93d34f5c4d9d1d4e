package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch"
	"kestrel.example/treecache/internal/launch/cmdline"
	"kestrel.example/treecache/internal/launch/software"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/supervisor/proc"
)

// inputVariable is a list of directories that stands for --path in a job's own cache. It gains and costs what that flag does.
const inputVariable = "TREECACHE_PATH"

func init() {
	siteCommand.AddCommand(&cobra.Command{
		Use: rpc.ListenerCommand, Hidden: true, Args: takes(0),
		RunE: func(*cobra.Command, []string) error {
			proc.IgnoreRanksSignals(true) // ranks that have been told to end may be saving their work
			helper, err := rpc.Inherit(noteEnding)
			if err != nil {
				return err
			}
			return launch.Listen(helper, rootCommand.Version)
		},
	}, &cobra.Command{
		Use: rpc.StandbyCommand, Hidden: true, Args: takes(0),
		RunE: func(*cobra.Command, []string) error {
			proc.IgnoreRanksSignals(true)
			helper, err := rpc.Inherit(noteEnding)
			if err != nil {
				return err
			}
			<-helper.Ended
			if _, err := os.Stat(rpc.Path); err == nil { // the job goes on, with a new listener
				return nil
			}
			return launch.Tidy()
		},
	}, &cobra.Command{
		Use: rpc.TidyCommand, Hidden: true, Args: takes(0),
		RunE: func(*cobra.Command, []string) error { return launch.Tidy() },
	}, &cobra.Command{
		Use: launch.StarterCommand, Hidden: true, Args: takes(0),
		RunE: func(c *cobra.Command, _ []string) error {
			use, err := launch.ReadFirstUse(os.Stdin)
			if err != nil {
				return errors.New("only a job's listener runs a starter")
			}
			return launch.StartOwn(c.Context(), *use, planOwn)
		},
	})
}

func noteEnding(e rpc.Ending) {
	if e.Uncancelled {
		launch.HaltScript(context.Background(), e.Reason)
	} else {
		launch.NoteInRecord(context.Background(), e.Reason)
	}
}

// planOwn plans a job's own cache as `treecache run` would in the place of the process that has first used
// the prefix. Nothing will be relocated, so its software is only what that process names under the prefix.
func planOwn(a launch.Allocation, use launch.FirstUse) (*job.Spec, launch.Options, error) {
	command, environ, paths := use.OnStorage()
	j, _ := rpc.ReadJob() // the starter has just read it
	for _, setting := range environ {
		name, value, _ := strings.Cut(setting, "=")
		_ = os.Setenv(name, value) // a program may have written anything there
	}
	f, c := unflaggedLaunch()
	if err := cmp.Or(applySiteDefaults(c), f.check()); err != nil {
		return nil, launch.Options{}, err
	}
	_ = os.Chdir(use.Dir) // it may be hidden, or gone
	for _, dir := range filepath.SplitList(os.Getenv(inputVariable)) {
		if dir == "" {
			continue
		}
		dir = job.Absolute(filepath.Join("/", os.Getenv("SLURM_SUBMIT_DIR")), dir)
		if _, err := os.Stat(dir); err != nil {
			return nil, launch.Options{}, fmt.Errorf("%s: %w", inputVariable, err)
		}
		f.Paths = append(f.Paths, dir)
	}
	var bins []string
	for _, path := range paths {
		if top := software.EnvironmentOf(path); top != "" {
			bins = append(bins, top+"/bin")
		}
		f.Pins = append(f.Pins, filepath.Clean(path))
	}
	if filepath.IsAbs(j.WorkDir) { // the job may write there, wherever its first use came from
		workDir, _ := job.CutSitePrefix(filepath.Clean(j.WorkDir))
		f.Pins = append(f.Pins, workDir)
	}
	if job.Getenv(j.Env, "SLURM_CONF") != "" { // a process that came by ssh has none of Slurm's variables
		_ = os.Setenv("SLURM_JOB_ID", j.ID)
	}
	_ = os.Setenv("PATH", strings.Join(append(bins, "/usr/bin", "/bin", job.Getenv(j.Env, "PATH")), ":")) // it is valid
	line, _ := cmdline.Parse(command)                                                                     // any other is the ranks' own
	_, ranks := line.Split()
	if slices.ContainsFunc(ranks, func(word string) bool { return filepath.Base(word) == "slurm_script" }) {
		ranks = append(ranks, os.Getenv("SLURM_JOB_NAME")) // every batch script has that one name, but each needs a trace of its own
	}
	f.Lasting, f.steps, f.noFind = true, true, len(bins) == 0
	spec, o, err := f.planOn(context.Background(), a, ranks)
	if err == nil {
		spec.InPlace = nil // no tree may be swapped under the job's running processes
	}
	return spec, o, err
}
