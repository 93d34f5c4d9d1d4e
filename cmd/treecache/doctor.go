package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/doctor"
	"kestrel.example/treecache/internal/site/checkup"
)

func init() {
	var (
		o            doctor.Options
		size, memory sizeFlag
	)
	c := &cobra.Command{
		Use:   "doctor [flags]",
		Short: "Check that this machine can run the cache, and name remedies",
		Long: `Try FUSE, user namespaces, cache space, clocks and ports as the present user.
Where a centre has installed treecache, check that installation too.
Run it on a compute node, which often differs from a login node. The exit status
is 1 if a check failed, and 0 if there were only warnings.`,
		Example: `  srun --nodes 1 treecache doctor`,
		Args:    takes(0),
		RunE: func(*cobra.Command, []string) (err error) {
			if o.Port == 0 {
				o.Port = job.NewKey().DefaultPort()
			}
			o.CacheSize, o.CacheMemory = int64(size), int64(memory)
			for _, finding := range append(doctor.Examine(o), checkup.Examine(checkDefaults)...) {
				fmt.Println(finding)
				if finding.Verdict == doctor.Failure {
					err = exitStatus(1)
				}
			}
			return err
		},
	}
	tmpDirFlag(c, &o.TmpDir)
	cacheSizeFlag(c, &size)
	c.Flags().Var(&memory, "cache-memory", "how much of the cache jobs will keep in RAM (default as for run)")
	c.Flags().StringVar(&o.Interface, "interface", "", "the network interface that jobs will use, by `name` or pattern (default any)")
	c.Flags().StringVar(&o.Storage, "storage", ".", "a `directory` on shared storage, where a file is made and removed to read its clock")
	c.Flags().DurationVar(&o.Skew, "clock-skew", job.DefaultSkew, "the difference of clocks that jobs will allow for")
	c.Flags().IntVar(&o.Port, "port", 0, "the first port that jobs will try (default a random one from 10000 to 15999)")
	rootCommand.AddCommand(c)
}
