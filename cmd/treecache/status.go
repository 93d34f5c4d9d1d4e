package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/site/rpc"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/supervisor"
)

func init() {
	var (
		state, number      string
		asJSON, prometheus bool
	)
	c := &cobra.Command{
		Use:   "status [--dir STATE | --job ID] [--json | --prometheus]",
		Short: "Show the health and load of a running job",
		Long: `Ask one of this machine's nodes to gather the whole job's state.
With a site installation, --job finds a job from any machine, for its user and the superuser.`,
		Example: `  treecache status --job 1234
  treecache status --dir /tmp/myjob
  treecache status --dir /tmp/myjob --json | jq '.nodes[] | select(.root)'`,
		Args: takes(0),
		RunE: func(c *cobra.Command, _ []string) error {
			state = cmp.Or(state, os.Getenv(job.DirVariable))
			var asked interface {
				Status(context.Context) (status.Job, error)
				Summary(context.Context) (status.Summary, error)
			} = jobIn(state)
			if held, _ := rpc.ReadJob(); number != "" || state == "" && held.ID != "" {
				asked = numberedJob(cmp.Or(strings.TrimSpace(number), held.ID))
			} else if state == "" {
				return errors.New("name the job with --dir or --job; it can be left out under `treecache run`, and after `treecache start`")
			} else if err := (wrap.Cache{Dir: state}).BecomeItsBuild(); err != nil {
				return err
			}
			if asJSON {
				return printJSON(asked.Status(c.Context()))
			}
			s, err := asked.Summary(c.Context())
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
	c.Flags().StringVar(&number, "job", "", "the scheduler's `ID` of a job that has its nodes to itself; this needs a site installation")
	c.MarkFlagsMutuallyExclusive("dir", "job")
	c.MarkFlagsMutuallyExclusive("json", "prometheus")
	rootCommand.AddCommand(c)
}

func (j jobIn) Status(ctx context.Context) (status.Job, error) {
	return supervisor.Status(ctx, string(j))
}

// printJSON prints an answer, unless there is an error in its place.
func printJSON(answer any, err error) error {
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(answer)
}
