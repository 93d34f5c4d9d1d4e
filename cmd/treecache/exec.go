package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/supervisor"
	"kestrel.example/treecache/internal/supervisor/mountns"
	"kestrel.example/treecache/internal/supervisor/rank"
)

func init() {
	var (
		state, workDir string
		unset, set     string
		runs           string
		slot, shell    int
		onStorage      []string
		asSrun         bool
	)
	c := &cobra.Command{
		Use:   "exec --dir STATE [--slot I] -- COMMAND...",
		Short: "Run a command as a rank of a node on this machine",
		Long: `Wait until the node is ready, then become COMMAND, with TREECACHE_PREFIX and
TREECACHE_NODE set. If the job has --in-place paths, COMMAND sees them through
the cache. It keeps the process, its descriptors and its CPU binding.`,
		Example: `  srun treecache exec --dir /tmp/myjob -- python train.py`,
		Args:    needsCommand,
		RunE: func(c *cobra.Command, command []string) error {
			if shell > 0 {
				if err := wrap.TakeEnviron(shell); err != nil {
					return err
				}
			}
			_ = os.Unsetenv(unset) // it never fails
			if name, value, found := strings.Cut(set, "="); found {
				_ = os.Setenv(name, value) // the launcher had that setting
			}
			state, err := filepath.Abs(state)
			if err != nil {
				return err
			}
			dir, node, err := supervisor.Join(c.Context(), state, slot)
			if err == nil && workDir != "" {
				workDir = strings.ReplaceAll(workDir, job.PrefixMark, dir.Prefix())
				err = errors.Join(os.Chdir(workDir), os.Setenv("PWD", workDir))
			}
			if err == nil && mountns.MustEnter(dir) {
				err = wrap.KeepShims()
			}
			if err != nil {
				return err
			}
			var settings []string
			if len(onStorage) > 0 {
				settings = []string{rank.OnStorageVariable + "=" + strings.Join(onStorage, ":")}
			}
			if runs != "" {
				settings = append(settings, job.RunsVariable+"="+runs)
			}
			if job.WrapsWorkers(state) { // the rank finds that shim by a variable which its launcher need not have passed on
				settings = append(settings, job.DirVariable+"="+state)
			}
			if asSrun {
				var setting string
				command, setting = rank.AsSrun(command)
				settings = append(settings, setting)
			}
			args, environ, err := rank.Prepare(dir, node, command, settings...)
			if err != nil {
				return err
			}
			return rank.Become(args, environ)
		},
	}
	c.Flags().SetInterspersed(false)
	stateFlag(c, &state)
	c.Flags().IntVar(&slot, "slot", 0, "which of this machine's nodes, from 0")
	c.Flags().StringVar(&workDir, "chdir", "", "a `directory` to start in, which may lie under the prefix")
	// A step gives this as a flag, since a launcher need not pass variables on.
	c.Flags().StringArrayVar(&onStorage, "on-storage", nil, "an environment that has changed since the cache started")
	_ = c.Flags().MarkHidden("on-storage")
	c.Flags().StringVar(&runs, "runs", "", "the commands that report this rank's errors")
	_ = c.Flags().MarkHidden("runs")
	c.Flags().IntVar(&shell, wrap.EnvironFlag, 0, "a child that has the command's environment")
	_ = c.Flags().MarkHidden(wrap.EnvironFlag)
	c.Flags().BoolVar(&asSrun, "as-srun", false, "name the program as srun would have")
	_ = c.Flags().MarkHidden("as-srun")
	c.Flags().StringVar(&unset, "unset", "", "a variable that the launcher has set only for the cache's sake")
	_ = c.Flags().MarkHidden("unset")
	c.Flags().StringVar(&set, "set", "", "a variable that the launcher has changed only for the cache's sake, as it was before")
	_ = c.Flags().MarkHidden("set")
	rootCommand.AddCommand(c)
}
