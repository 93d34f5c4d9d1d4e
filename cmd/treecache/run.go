package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch"
	"kestrel.example/treecache/internal/rank"
	"kestrel.example/treecache/internal/status"
)

func init() {
	var flags launchFlags
	c := &cobra.Command{
		Use:   "run [flags] -- COMMAND...",
		Short: "Run srun, mpiexec or any command with the cache on the job's nodes",
		Long: `Start the cache on the nodes of this Slurm or PBS job (or on --hosts, or else on
this machine), run COMMAND, report, clean up, and exit as COMMAND did.

With --in-place DIR, ranks read DIR through the cache under its own name. Any
other path /a/b is cached as {treecache}/a/b in COMMAND and in variables, and as
$TREECACHE_PREFIX/a/b to ranks.

After "treecache start", this uses the cache that is running, and takes no flags.`,
		Example: `  treecache run --in-place "$CONDA_PREFIX" -- srun python train.py
  treecache run --path /projects/data -- mpiexec -n 512 ./solve {treecache}/projects/data`,
		Args: needsCommand,
		RunE: func(c *cobra.Command, command []string) error {
			if cache, ok := launch.Running(); ok {
				return runStep(c, cache, command)
			}
			return flags.run(c.Context(), command)
		},
	}
	c.Flags().SetInterspersed(false)
	flags.register(c)
	rootCommand.AddCommand(c)
}

func (f *launchFlags) run(ctx context.Context, command []string) error {
	interrupted := noteSignals()
	if _, err := rank.Find(command[0]); err != nil && !strings.Contains(command[0], "{treecache") {
		return shellStatus(err)
	}
	fleet, err := f.start(ctx, command)
	if err != nil {
		if ctx.Err() != nil {
			return interrupted()
		}
		return err
	}
	failure := runOn(fleet.Cache, command)
	// A command that catches a signal, saves its work and ends still gets its report.
	err = f.stop(context.WithoutCancel(ctx), fleet)
	if failure == nil {
		return err
	}
	if err != nil {
		notify("%v", err)
	}
	return failure
}

// runStep runs command on a cache that an earlier command started.
func runStep(c *cobra.Command, cache launch.Cache, command []string) (err error) {
	c.Flags().Visit(func(f *pflag.Flag) {
		if f.Name != "quiet" {
			err = fmt.Errorf("--%s: this job's cache is running already; give the flag where it is started, or stop it first", f.Name)
		}
	})
	if err != nil {
		return err
	}
	return runOn(cache, command)
}

func runOn(cache launch.Cache, command []string) error {
	argv, caveat, err := cache.Command(command)
	if err != nil {
		return err
	}
	if caveat != "" {
		notify("%s", caveat)
	}
	code, err := launch.Foreground(argv, cache.Environ())
	if err != nil {
		return shellStatus(&rank.StartError{Command: argv[0], Err: err})
	}
	if code != 0 {
		return exitStatus(code)
	}
	return nil
}

// launchFlags are the flags of the commands that start a cache on an allocation.
type launchFlags struct {
	jobFlags
	options                   launch.Options
	ending                    endFlags
	hosts, remoteShell, iface string
	cacheSize                 sizeFlag

	began, ready time.Time
}

func (f *launchFlags) register(c *cobra.Command) {
	f.jobFlags.register(c)
	f.ending.register(c)
	cacheSizeFlag(c, &f.cacheSize)
	tmpDirFlag(c, &f.options.Parent)
	flags := c.Flags()
	flags.StringVar(&f.hosts, "hosts", "", "a `file` that lists the machines (default those of the Slurm or PBS job)")
	flags.StringVar(&f.remoteShell, "remote-shell", "ssh -T -o BatchMode=yes", "the `command` that reaches the hosts of PBS or --hosts")
	flags.StringVar(&f.iface, "interface", "", "the network interface to use, by `name` or pattern, as in ib0 or 'hsn*' (default where host names lead)")
	flags.IntVar(&f.options.Port, "port", 0, "the first port that each node tries (default a random one from 10000 to 15999)")
	flags.DurationVar(&f.options.Timeout, "start-timeout", 2*time.Minute, "give up if most hosts are not ready in this time, not counting --preload")
}

func tmpDirFlag(c *cobra.Command, dir *string) {
	c.Flags().StringVar(dir, "tmp-dir", "/tmp", "a `directory` of each node's own, for its cache and mount")
}

func (f *launchFlags) check() error {
	switch {
	case f.options.Port != 0 && (f.options.Port < 1024 || f.options.Port > 65535):
		return fmt.Errorf("--port must be from 1024 to 65535, not %d", f.options.Port)
	case f.options.Timeout <= 0:
		return fmt.Errorf("--start-timeout must be more than 0s, not %v", f.options.Timeout)
	case !filepath.IsAbs(f.options.Parent):
		return fmt.Errorf("--tmp-dir must be an absolute path, not %q", f.options.Parent)
	case strings.TrimSpace(f.remoteShell) == "":
		return errors.New("--remote-shell is empty")
	}
	return f.ending.check()
}

// start plans a job for command, which may be nil, and starts its cache.
func (f *launchFlags) start(ctx context.Context, command []string) (*launch.Fleet, error) {
	f.began = time.Now()
	if err := f.check(); err != nil {
		return nil, err
	}
	allocation, err := launch.Find(ctx, f.hosts, strings.Fields(f.remoteShell))
	if err != nil {
		return nil, err
	}
	spec, err := f.plan(make([]job.Address, len(allocation.Hosts)), launch.Fill(command, ""))
	if err != nil {
		return nil, err
	}
	o := f.options
	if o.Port == 0 {
		o.Port = spec.Key.DefaultPort()
	}
	o.Notify, o.AgentFlags = notify, []string{"--interface=" + f.iface}
	if f.cacheSize != 0 {
		o.AgentFlags = append(o.AgentFlags, "--cache-size="+f.cacheSize.String())
	}
	fleet, err := launch.Start(ctx, allocation, spec, o)
	f.ready = time.Now()
	return fleet, err
}

// stop reports on the job and ends its cache.
func (f *launchFlags) stop(ctx context.Context, fleet *launch.Fleet) error {
	report, err := f.ending.finishOn(ctx, fleet, []status.Phase{
		{Name: "start", Seconds: f.ready.Sub(f.began).Seconds()},
		{Name: "ranks", Seconds: time.Since(f.ready).Seconds()},
	})
	if report != "" {
		notify("%s", report)
	}
	return errors.Join(err, fleet.Stop())
}

func (f *endFlags) finishOn(ctx context.Context, fleet *launch.Fleet, phases []status.Phase) (string, error) {
	var recordErr error
	if f.record != "" {
		order, err := fleet.Order(ctx)
		if err == nil {
			err = os.WriteFile(f.record, order, 0o600) // it names the user's files
		}
		if err != nil {
			recordErr = fmt.Errorf("--record: %w", err)
		}
	}
	if f.quiet && f.report == "" {
		return "", recordErr
	}
	j, err := fleet.Status(ctx)
	text, reportErr := f.tell(status.Report{Phases: phases, Summary: status.Summarize(j)}, err)
	return text, errors.Join(recordErr, reportErr)
}
