package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/launch"
	"kestrel.example/treecache/internal/launch/submit"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/sys/procfs"
)

func init() {
	siteCommand.AddCommand(&cobra.Command{
		Use: "srunprolog", Hidden: true, Args: takes(0),
		RunE: func(c *cobra.Command, _ []string) error {
			if why := submit.CheckBareStep(c.Context(), procfs.StartOf(os.Getppid())); why != nil {
				return launch.EndJobOfStep(c.Context(), why)
			}
			adviseBareSrun(os.Getppid())
			return launch.SrunProlog(c.Context())
		},
	}, &cobra.Command{
		Use: "srunepilog", Hidden: true, Args: takes(0),
		RunE: func(c *cobra.Command, _ []string) error { return launch.SrunEpilog(c.Context()) },
	}, &cobra.Command{
		Use: rpc.WorkDirCommand, Hidden: true, Args: takes(0),
		RunE: func(*cobra.Command, []string) error {
			err := launch.CheckJobsDir()
			if err != nil && !errors.Is(err, rpc.ErrNoHelper) {
				return exitStatus(rpc.RefusedStatus)
			}
			return err
		},
	}, &cobra.Command{
		Use: rpc.RefuseCommand, Hidden: true, Args: takes(0),
		RunE: func(c *cobra.Command, _ []string) error { return launch.RefuseScript(c.Context()) },
	}, &cobra.Command{
		Use: "taskprolog", Hidden: true, Args: takes(0),
		RunE: func(*cobra.Command, []string) error {
			err := launch.CheckTaskInTmp()
			if err != nil {
				fmt.Println("print treecache:", err) // Slurm shows only such lines
			}
			return err
		},
	})
}
