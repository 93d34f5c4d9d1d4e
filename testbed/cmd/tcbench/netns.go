package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/testbed/bench/netns"
)

func netnsCommand() *cobra.Command {
	var (
		f        flags
		machines int
		uneven   float64
	)
	c := &cobra.Command{
		Use:     "netns",
		Short:   "Run each machine in a network namespace of this one, as root",
		Example: "  tcbench netns --machines 8 --link 1Gbit --workload input --method live,floor",
		Args:    cobra.NoArgs,
		RunE: func(c *cobra.Command, _ []string) (err error) {
			if _, err := f.config(); err != nil {
				return err
			}
			remove, err := f.makeDir()
			if err != nil {
				return err
			}
			defer remove()
			network, err := netns.New(machines, f.LinkBits, uneven)
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, network.Close()) }()
			return runMachines(c.Context(), network, append(withoutFlag(withoutFlag(os.Args[2:], "--machines"), "--uneven"), "--dir", f.Dir))
		},
	}
	c.Flags().IntVar(&machines, "machines", 4, "machines that run nodes; storage has one more, whose link is not capped")
	c.Flags().Float64Var(&uneven, "uneven", 1, "uplinks go down in four steps from --link to that over this `factor`")
	f.register(c)
	return c
}

// withoutFlag drops a flag and its value from args.
func withoutFlag(args []string, flag string) (rest []string) {
	for i := 0; i < len(args); i++ {
		if args[i] == flag {
			i++
		} else if !strings.HasPrefix(args[i], flag+"=") {
			rest = append(rest, args[i])
		}
	}
	return rest
}

// runMachines runs "tcbench machine" on each machine, until the collector ends.
func runMachines(ctx context.Context, network *netns.Network, args []string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var hosts []string
	for _, m := range network.Machines {
		hosts = append(hosts, m.Address)
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	run := func(m netns.Machine) error {
		own := []string{self, "machine", "--hosts", strings.Join(hosts, ","), "--collector", network.Hub.Address, "--host", m.Address}
		argv := m.Command(slices.Concat(own, args)...)
		cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
		cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
		cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
		return cmd.Run()
	}
	for _, m := range network.Machines {
		running.Go(func() { _ = run(m) }) // the collector reports a machine that fails
	}
	if err := run(network.Hub); err != nil {
		return fmt.Errorf("collector: %w", err)
	}
	return nil
}
