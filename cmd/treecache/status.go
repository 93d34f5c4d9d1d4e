package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/supervisor"
)

func init() {
	var (
		state              string
		asJSON, prometheus bool
	)
	c := &cobra.Command{
		Use:   "status [--dir STATE] [--json | --prometheus]",
		Short: "Show the health and load of a running job",
		Long:  `Ask one of this machine's nodes to gather the whole job's state through the tree.`,
		Example: `  treecache status --dir /tmp/myjob
  treecache status --dir /tmp/myjob --json | jq '.nodes[] | select(.root)'`,
		Args: takes(0),
		RunE: func(c *cobra.Command, _ []string) error {
			state = cmp.Or(state, os.Getenv(job.DirVariable))
			if state == "" {
				return errors.New("name the job with --dir; it can be left out under `treecache run`, and after `treecache start`")
			}
			if asJSON {
				return printJSON(supervisor.Status(c.Context(), state))
			}
			s, err := supervisor.Summary(c.Context(), state)
			switch {
			case err != nil:
			case prometheus:
				_, err = fmt.Print(s.Prometheus())
			default:
				_, err = fmt.Print(s)
			}
			return err
		},
	}
	c.Flags().StringVar(&state, "dir", "", "the `directory` on this machine that holds the job's caches and mounts (default $"+job.DirVariable+")")
	c.Flags().BoolVar(&asJSON, "json", false, "print every node's state as JSON")
	c.Flags().BoolVar(&prometheus, "prometheus", false, "print the job's totals in Prometheus's text format")
	c.MarkFlagsMutuallyExclusive("json", "prometheus")
	rootCommand.AddCommand(c)
}

// printJSON prints an answer, unless there is an error in its place.
func printJSON(answer any, err error) error {
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(answer)
}
