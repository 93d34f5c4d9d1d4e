package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/launch/hostlist"
	"kestrel.example/treecache/testbed/bench"
)

func localCommand() *cobra.Command {
	var f flags
	c := &cobra.Command{
		Use:     "local",
		Short:   "Run storage and all nodes on this machine",
		Example: "  tcbench local --workload stack --nodes 8 --method live,snapshot,stage,warm,floor",
		Args:    cobra.NoArgs,
		RunE: func(c *cobra.Command, _ []string) error {
			const loopback = "127.0.0.1"
			f.Hosts, f.Collector = []string{loopback}, loopback
			return f.run(c.Context(), loopback)
		},
	}
	f.register(c)
	return c
}

func machineCommand() *cobra.Command {
	var (
		f                   flags
		hosts, struck, name string
	)
	c := &cobra.Command{
		Use:     "machine",
		Short:   "Do one machine's part; give every machine the same flags but for --host",
		Example: `  tcbench machine --collector m0 --hosts 'm[1-8]' --host "$(hostname -s)" --dir /var/tmp/tcbench`,
		Args:    cobra.NoArgs,
		RunE: func(c *cobra.Command, _ []string) (err error) {
			if f.Hosts, err = hostNames(hosts); err != nil {
				return fmt.Errorf("--hosts: %w", err)
			}
			if f.Struck, err = hostNames(struck); err != nil {
				return fmt.Errorf("--struck: %w", err)
			}
			if f.Port < 1 {
				return errors.New("--port must be above 0, so that machines can find the collector")
			}
			return f.run(c.Context(), name)
		},
	}
	c.Flags().StringVar(&hosts, "hosts", "", "the machines that run nodes, such as 'm[1-64]'")
	c.Flags().StringVar(&f.Collector, "collector", "", "the `machine` that serves storage and prints the results; it may be among --hosts")
	c.Flags().StringVar(&name, "host", "", "this machine's `name`")
	c.Flags().IntVar(&f.Port, "port", 7400, "first of the benchmark's own ports, which are two and one for each node")
	c.Flags().StringVar(&struck, "struck", "", "machines that you will cut off or stop yourself, to be counted apart")
	c.Flags().Int64Var(&f.StartAt, "start-at", 0, "hold the first launch until this Unix `time`, in seconds")
	f.register(c)
	for _, required := range []string{"hosts", "collector", "host", "dir"} {
		_ = c.MarkFlagRequired(required) // fails only for an unknown flag
	}
	return c
}

func hostNames(list string) (names []string, err error) {
	if list == "" {
		return nil, nil
	}
	hosts, err := hostlist.Parse(list)
	for _, host := range hosts {
		names = append(names, host.Name)
	}
	return names, err
}

// run does a host's part, and prints the results if it is the collector.
func (f *flags) run(ctx context.Context, host string) error {
	config, err := f.config()
	if err != nil {
		return err
	}
	if os.Geteuid() == 0 && !f.asRoot {
		return f.runAsUser(ctx)
	}
	remove, err := f.makeDir()
	if err != nil {
		return err
	}
	defer remove()
	records := json.NewEncoder(io.Discard)
	if f.json != "" && host == f.Collector {
		file, err := os.Create(f.json)
		if err != nil {
			return err
		}
		defer file.Close()
		records = json.NewEncoder(file)
	}
	var (
		rows, failed int
		unwritten    error
	)
	err = bench.Run(ctx, config, host, func(r bench.Report) {
		if rows++; rows == 1 {
			bench.WriteHeading(os.Stdout)
		}
		if len(r.Problems) > 0 {
			failed++
		}
		r.WriteRow(os.Stdout)
		if f.byMachine {
			r.WriteMachines(os.Stdout)
		}
		unwritten = errors.Join(unwritten, records.Encode(r))
	})
	if err == nil && failed > 0 {
		err = fmt.Errorf("%d of %d runs failed", failed, rows)
	}
	return errors.Join(err, unwritten)
}
