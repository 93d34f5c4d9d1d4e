package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch"
	"kestrel.example/treecache/internal/launch/signals"
	"kestrel.example/treecache/internal/launch/software"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/site/helper"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/supervisor/proc"
	"kestrel.example/treecache/internal/supervisor/rank"
	"kestrel.example/treecache/internal/sys/timed"
)

func init() {
	var flags launchFlags
	c := &cobra.Command{
		Use:   "run [flags] -- COMMAND...",
		Short: "Run srun, mpiexec or any command with the cache on the job's nodes",
		Long: `Start the cache on the nodes of this Slurm, Flux or PBS job (or on --hosts, or else
on this machine), run COMMAND, report, clean up, and exit as COMMAND did.
If the cache gave any process an error, the exit status is not 0.

With no flag, the conda environment or venv that holds the ranks' program is cached.
All else is uncached: modules, your own code, and an environment behind a
wrapper script. The launch prints the --software or --in-place flags that cache those.

With --in-place DIR, ranks read DIR through the cache under its own name. Any
other path /a/b is cached as {treecache}/a/b in COMMAND and in variables, and as
$TREECACHE_PREFIX/a/b to ranks.

After "treecache start", this uses the cache that is running, and takes no flags.`,
		Example: `  treecache run -- srun python train.py
  treecache run --software . -- srun python train.py
  treecache run --in-place /sw -- srun ./select_gpu app
  treecache run --path /projects/data -- mpiexec -n 512 ./solve {treecache}/projects/data`,
		Args: needsCommand,
		RunE: func(c *cobra.Command, command []string) error {
			interrupted := noteSignals()
			proc.IgnoreAsAtFirst()
			proc.IgnoreRealTime()
			var err error
			if cache, ok := wrap.Running(); ok && !cache.IsOver() {
				err = runStep(c, cache, command)
			} else {
				err = flags.run(c.Context(), command)
			}
			if errors.Is(err, errInterrupted) {
				return interrupted()
			}
			return err
		},
	}
	c.Flags().SetInterspersed(false)
	flags.register(c)
	flags.dryRunFlag(c)
	rootCommand.AddCommand(c)
}

// errInterrupted says that a signal came before the command had started.
var errInterrupted = errors.New("interrupted")

func (f *launchFlags) run(ctx context.Context, command []string) error {
	planned, restore := launch.SpareSitePrefix(command)
	inCache := strings.Contains(planned[0], "{treecache") || len(f.Snapshots) > 0
	if _, err := rank.Find(command[0]); err != nil && !inCache && !mayBeFrozen(ctx) {
		return err
	}
	fleet, err := f.startForSteps(ctx, planned)
	restore()
	if err != nil {
		if ctx.Err() != nil {
			return errInterrupted
		}
		return err
	}
	failure := runOn(ctx, fleet.Cache, command)
	// A command that catches a signal, saves its work and ends still gets its report.
	status, _ := errors.AsType[exitStatus](failure)
	if signals.Interruptible(func() { err = f.stop(ctx, fleet, fleet.Finish, ctx.Err() != nil || status < 0) }) {
		failure = killedBy(syscall.SIGINT) // or else the user's script would go on
	}
	return commandFirst(failure, err)
}

// commandFirst returns how the user's command has failed, or else how the cache has. If both have, it prints the latter.
func commandFirst(command, cache error) error {
	if command != nil && cache != nil {
		notify("%v", cache)
	}
	return cmp.Or(command, cache)
}

// runStep runs command on a cache that an earlier command started.
func runStep(c *cobra.Command, cache wrap.Cache, command []string) (err error) {
	c.Flags().Visit(func(f *pflag.Flag) {
		if f.Name != "quiet" {
			err = fmt.Errorf("--%s: this job's cache is running already; give the flag where it is started, or stop it first", f.Name)
		}
	})
	if err = cmp.Or(cache.Check(), err); err == nil {
		cache, err = forStep(cache, command)
	}
	if err != nil {
		return err
	}
	end, err := cache.BeginRun(command)
	if err != nil {
		return err
	}
	return commandFirst(runOn(c.Context(), cache, command), end())
}

// startForSteps is start, for a cache on which further commands may be launched.
func (f *launchFlags) startForSteps(ctx context.Context, command []string) (*launch.Fleet, error) {
	centre, _ := helper.ReadConfig(helper.ConfigFile) // most machines have none
	f.steps, f.options.Coverable = true, centre.Mounts
	fleet, err := f.start(ctx, command)
	if err != nil {
		return nil, err
	}
	if err := fleet.PrepareSteps(f.found.Installed); err != nil {
		return nil, errors.Join(fmt.Errorf("--tmp-dir: %w", err), fleet.Stop())
	}
	return fleet, nil
}

// forStep returns a cache that is already running as a step should now use it, and tells the user what it will not serve.
func forStep(cache wrap.Cache, command []string) (wrap.Cache, error) {
	installed, err := cache.Installed()
	if err := cmp.Or(err, checkMarkedPaths(slices.Concat(command, os.Environ()))); err != nil {
		return cache, err
	}
	if err := installed.CheckSaved(stepOf(job.MarkedFor(command, cache.Prefix), cache.Prefix)); err != nil {
		return cache, err
	}
	// A step that needs only what is cached must start while storage stalls.
	const lookTime = 10 * time.Second
	var stalled error
	if cache.OnStorage, stalled = timed.Call(lookTime, func() ([]string, error) { return installed.Changed(), nil }); stalled != nil {
		notify("storage does not answer, so this step uses its software as it was when the cache started")
		return cache, nil //nolint:nilerr // the rest is advice
	} else if err := installed.CheckLeaving(cache.OnStorage); err != nil {
		return cache, err
	} else if len(cache.OnStorage) > 0 {
		notify("packages were installed in %s, or removed, after the cache started, so this step reads it from storage; "+
			"start the cache again to cache it", firstFew(cache.OnStorage))
	}
	// A program that is named by the prefix is cached, and to look for it on a login node would fail the job.
	byPrefix := slices.ContainsFunc(command, func(word string) bool { return strings.Contains(word, cache.Prefix) })
	if mounts, err := storage.ReadMounts(); err == nil && !byPrefix {
		if env := installed.Unknown(searchFor(command, mounts)); env != "" {
			notify("left on storage: %q (the environment of this step's program); to cache it, activate it before the cache starts", env)
		}
	}
	if files := slices.DeleteFunc(cache.Changed(), func(file string) bool { return job.WithinAny(file, cache.OnStorage) }); len(files) > 0 {
		notify("%s changed after the cache started, and --software still serves the old version; start the cache again to see the new", firstFew(files))
	}
	adviseStep(cache, command)
	return cache, nil
}

// stepOf describes a step's ranks, with the mark in place of prefix.
func stepOf(command []string, prefix string) software.Search {
	step := searchFor(command, storage.Mounts{})
	step.Environ = job.MarkedFor(step.Environ, prefix)
	return step
}

func runOn(ctx context.Context, cache wrap.Cache, command []string) error {
	argv, err := cache.Command(command, notify)
	if err != nil {
		return err
	}
	argv, environ, err := cache.SeekLauncher(command, argv, cache.Environ(command))
	if err != nil {
		return err
	}
	status, err := signals.Foreground(ctx, argv, environ, command)
	switch {
	case errors.Is(err, context.Canceled):
		return errInterrupted
	case err != nil:
		return rank.Failed(argv[0], err)
	case status.Signaled():
		return killedBy(status.Signal())
	case status.ExitStatus() != 0:
		return exitStatus(status.ExitStatus())
	}
	return nil
}

// runShim becomes the real launcher, with the ranks of its line wrapped.
func runShim() error {
	argv, cache, wraps, err := wrap.LeaveShims()
	if wraps {
		if cache, err = forStep(cache, argv); err == nil {
			argv, err = cache.Command(argv, notify)
		}
	}
	if err != nil {
		return err
	}
	return rank.Exec(argv, os.Environ())
}
