package main

import (
	"os"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/launch"
	"kestrel.example/treecache/internal/supervisor"
)

// The commands that `treecache run` and `treecache start` run on the job's hosts.
func init() {
	a := launch.Agent{Notify: notify, Progress: showProgress}
	var cacheSize sizeFlag
	agent := &cobra.Command{
		Use:    "agent",
		Hidden: true,
		Args:   cobra.NoArgs,
		// It pays no heed to signals. A scheduler sends them to all of a job's
		// processes, and ranks that then save their work still need the cache.
		RunE: func(*cobra.Command, []string) error {
			noteSignals()
			a.CacheSize = int64(cacheSize)
			if !a.Run(os.Stdin, os.Stdout) {
				return exitStatus(1)
			}
			return nil
		},
	}
	stateFlag(agent, &a.Dir)
	cacheSizeFlag(agent, &cacheSize)
	agent.Flags().StringVar(&a.Host, "host", os.Getenv("SLURMD_NODENAME"), "")
	agent.Flags().StringVar(&a.Interface, "interface", "", "")
	agent.Flags().IntVar(&a.Port, "port", 0, "")

	rootCommand.AddCommand(agent, &cobra.Command{
		Use:    launch.OrderCommand,
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(c *cobra.Command, args []string) error {
			order, err := supervisor.Order(c.Context(), args[0])
			if err == nil {
				_, err = os.Stdout.Write(order)
			}
			return err
		},
	})
}
