package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/launch"
)

func init() {
	siteCommand.AddCommand(&cobra.Command{
		Use: "srunprolog", Hidden: true, Args: takes(0),
		RunE: func(c *cobra.Command, _ []string) error {
			adviseBareSrun(os.Getppid())
			return launch.SrunProlog(c.Context())
		},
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
