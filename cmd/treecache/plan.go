package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/hostlist"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/supervisor"
)

func init() {
	var (
		flags                jobFlags
		hostFile, out        string
		perHost, port, ranks int
	)
	c := &cobra.Command{
		Use:   "plan --hosts FILE --out JOBFILE [flags] [-- COMMAND...]",
		Short: "Write the file from which each machine starts its part of a job",
		Long: `Write a job's key, nodes and start time to a file that only you can read.
Give it to "treecache node" on each host. Plan afresh for each job: storage is
served as it was when the job was planned. COMMAND is what ranks will run. It is
not started here: its directories are listed, and its Python imports are prefetched.

This is for launchers of your own. "treecache run" does it for you.`,
		Example: `  treecache plan --hosts hosts.txt --software /projects/env --out job.treecache`,
		RunE: func(c *cobra.Command, command []string) error {
			if len(command) > 0 && c.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q: the ranks' command goes after --", command[0])
			}
			hosts, err := hostlist.ReadFile(hostFile)
			if err != nil {
				return err
			}
			if most := job.MaxNodes / len(hosts); perHost < 1 || perHost > most {
				return fmt.Errorf("--nodes-per-host must be from 1 to %d, not %d", most, perHost)
			}
			if ranks < 0 {
				return fmt.Errorf("--ranks must be 1 or more, not %d", ranks)
			}
			if err := supervisor.CheckCacheSize(0, int64(flags.cacheMemory)); err != nil {
				return err
			}
			flags.Ranks = ranks * len(hosts) * perHost
			sign := job.Signer()
			spec, err := flags.plan(c.Context(), nodesOn(hosts, perHost), command)
			if err != nil {
				return err
			}
			if port == 0 {
				port = spec.Key.DefaultPort()
			}
			if spec.Nodes, err = place(hosts, perHost, port); err != nil {
				return err
			}
			if spec.File, err = filepath.Abs(out); err != nil {
				return err
			}
			sign(spec)
			if err := job.Save(out, spec); err != nil {
				return err
			}
			if err := job.ResetStarts(out); err != nil {
				return err
			}
			// Whatever is changed once this command has ended must come after the instant.
			return storage.AwaitClock(c.Context(), spec.Instant.Add(spec.Skew))
		},
	}
	c.Flags().StringVar(&hostFile, "hosts", "", "a `file` that lists the job's machines, as NAME or NAME:PORT")
	c.Flags().StringVar(&out, "out", "", "the job `file` to write")
	c.Flags().IntVar(&perHost, "nodes-per-host", 1, "how many nodes each machine runs, on consecutive ports")
	c.Flags().IntVar(&ranks, "ranks", 0, "how many ranks each node will run (default as many as it has cores)")
	c.Flags().IntVar(&port, "port", 0, "the port of each machine's first node (default a random one from 10000 to 15999)")
	flags.register(c)
	flags.dryRunFlag(c)
	flags.noFind = true
	_ = c.MarkFlagRequired("hosts")
	c.MarkFlagsOneRequired("out", "dry-run")
	rootCommand.AddCommand(c)
}

// place gives each host its nodes, from its own port or else from usualPort.
func place(hosts []hostlist.Host, perHost, usualPort int) (nodes []job.Address, err error) {
	taken := make(map[job.Address]bool)
	for _, h := range hosts {
		if h.Port == 0 {
			h.Port = usualPort
		}
		for i := range perHost {
			a := job.Address{Host: h.Name, Port: h.Port + i}
			if a.Port < 1 || a.Port > 65535 {
				return nil, fmt.Errorf("a node on %q would have port %d, which is not from 1 to 65535", a.Host, a.Port)
			}
			if taken[a] {
				return nil, fmt.Errorf("two nodes on %q would both have port %d", a.Host, a.Port)
			}
			taken[a] = true
			nodes = append(nodes, a)
		}
	}
	return nodes, nil
}
