package main

import (
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/launch"
)

func init() {
	siteCommand.AddCommand(&cobra.Command{
		Use: "taskprolog", Hidden: true, Args: takes(0),
		RunE: func(*cobra.Command, []string) error {
			environ, err := io.ReadAll(os.Stdin)
			if err == nil {
				err = launch.CheckTaskInTmp(strings.Split(string(environ), "\x00"))
			}
			if err != nil {
				fmt.Println("print treecache:", err) // Slurm shows only such lines
			}
			return err
		},
	})
}
