package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/launch"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/supervisor/proc"
)

// daemonFlag makes `start` the background process that keeps the cache going.
const daemonFlag = "daemon"

// endScript is what a failed start gives to eval, which would otherwise succeed, and let the script go on with no prefix. It spares an interactive shell.
const endScript = "case $- in *i*) false ;; *) exit 1 ;; esac\n"

func init() {
	var (
		flags  launchFlags
		daemon bool
	)
	c := &cobra.Command{
		Use:   "start [flags]",
		Short: "Start the cache for a script with several steps",
		Long: `Start the cache as "treecache run" does, leave it running, and print the shell
commands that set TREECACHE_PREFIX and lead later commands to it. Storage is
served as it is now, so steps must not read each other's output through the cache.`,
		Example: `  eval "$(treecache start)"
  treecache run -- srun python train.py
  treecache run -- srun python evaluate.py
  treecache stop`,
		Args: takes(0),
		RunE: func(c *cobra.Command, _ []string) error {
			if daemon {
				return flags.runDaemon(c.Context())
			}
			exports, err := launch.StartDaemon(c.Context(), append(os.Args[1:], "--"+daemonFlag))
			fmt.Print(exports)
			return err
		},
	}
	flags.register(c)
	c.Flags().BoolVar(&daemon, daemonFlag, false, "")
	_ = c.Flags().MarkHidden(daemonFlag)
	rootCommand.AddCommand(c)
}

func (f *launchFlags) runDaemon(ctx context.Context) error {
	noteSignals()
	proc.IgnoreRealTime()
	if cache, ok := wrap.Running(); ok && !cache.IsOver() && !cache.IsKilled() {
		return errors.New("this job's cache is running already; `treecache stop` ends it")
	}
	_, restore := launch.SpareSitePrefix(nil)
	fleet, err := f.startForSteps(ctx, nil)
	restore()
	if err != nil {
		return err
	}
	if fleet.StallsBareSrun() {
		notify("this job has CPUs per task and no count of tasks, so Slurm would hold a bare srun until the cache stops; write `treecache run -- srun`, or give srun --ntasks")
	}
	var exports strings.Builder
	for _, setting := range fleet.Variables() {
		name, value, _ := strings.Cut(setting, "=")
		fmt.Fprintf(&exports, "export %s=%s;\n", name, shellescape.Quote(value))
	}
	exports.WriteString("# Unless eval has run these lines, paste them into your shell, so that later commands find the cache.\n")
	end, err := fleet.BecomeDaemon(ctx, exports.String())
	if err != nil {
		return errors.Join(err, fleet.Stop())
	}
	return end(f.stop(ctx, fleet, fleet.Stop, !fleet.StopAsked()))
}
