package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"kestrel.example/treecache/testbed/bench"
	"kestrel.example/treecache/testbed/standin"
	"kestrel.example/treecache/testbed/workload"
)

// flags are what every subcommand takes.
type flags struct {
	bench.Config
	options               workload.Options
	workloads, methods    []string
	nodes, ranks          []int
	repeat                int
	asRoot, byMachine     bool
	bytes, inputBytes     string
	link, cacheSize, json string
	request               string
}

func (f *flags) register(c *cobra.Command) {
	s := c.Flags()
	s.SortFlags = false
	s.StringSliceVar(&f.workloads, "workload", []string{"stack"}, "launch, launch-parts, import, short-import, stack, input, parts, samples, mixed, view, walk, random, strided, mmap or memcpy (a list)")
	s.StringSliceVar(&f.methods, "method", []string{"live"}, "live, remembered, centre, order, snapshot, snapshot-order, snapshot-remembered, direct, stage, squashfs, squashfs-ring, squashfs-kernel, ring, warm or floor (a list)")
	s.IntSliceVar(&f.nodes, "nodes", []int{1}, "nodes on each machine (a list)")
	s.IntSliceVar(&f.ranks, "ranks", []int{1}, "ranks on each node (a list)")
	s.IntVar(&f.repeat, "repeat", 1, "times to go through all launches")
	s.IntVar(&f.Runs, "runs", 1, "times that ranks run in each launch")

	s.StringVar(&f.options.Size, "size", "small", "small or full")
	s.StringVar((*string)(&f.options.Kind), "tree", "", "stack, input or wide, in place of the workload's usual tree")
	s.IntVar(&f.options.Files, "files", 0, "files in the tree, in place of the size's")
	s.StringVar(&f.bytes, "bytes", "0", "bytes in the tree, such as 2GB, in place of the size's")
	s.IntVar(&f.options.InputFiles, "input-files", 0, "files in the input of a whole launch, in place of the size's")
	s.StringVar(&f.inputBytes, "input-bytes", "0", "bytes in the input of a whole launch, in place of the size's")
	s.Uint64Var(&f.options.Seed, "seed", 1, "seed of the tree and of the ranks' choices")
	s.IntVar(&f.options.Misses, "misses", 10, "missing paths before each file, in stack and mixed")
	s.IntVar(&f.options.Epochs, "epochs", 1, "times that each rank does its work")
	s.BoolVar(&f.options.Foreign, "foreign", false, "another user owns the tree")
	s.BoolVar(&f.options.Shuffle, "shuffle", false, "each rank takes files in its own order, new in each epoch")
	s.BoolVar(&f.options.Reorder, "reorder", false, "all ranks take files in one order, but not in that of the launch before")
	s.DurationVar(&f.options.Late, "late", 0, "every fourth rank begins this much later")
	s.BoolVar(&f.Bind, "bind", false, "bind each rank to one core, as Slurm does")
	s.IntVar(&f.Cores, "cores", 0, "the job has only so many of each machine's cores, and another job keeps the rest busy")
	s.BoolVar(&f.Array, "array", false, "each rank is a job of its own, as in a job array; further --runs are new jobs on the same nodes")
	s.BoolVar(&f.Packs, "packs", false, "the tasks of --array keep packs on their nodes, which begin each launch with none")
	s.BoolVar(&f.Bystander, "bystander", false, "time another user's ls -l on storage during each run")
	s.StringVar(&f.Python, "python", "", "`directory` of the environment that import loads")

	s.StringVar(&f.Treecache, "treecache", "", "the `program` to time (default the one beside tcbench)")
	s.StringVar(&f.Build, "build", "", "builds given one `name` share the snapshots, orders and memories in --dir (default each makes its own)")
	s.BoolVar(&f.Chdir, "chdir", false, "ranks start in their directory under the prefix, and not on storage")
	s.StringVar(&f.cacheSize, "cache-size", "", "each node's cache `size` (default treecache's own)")
	s.StringArrayVar(&f.PlanFlags, "plan-flag", nil, "an argument for treecache plan, such as --plan-flag=--stripes=4 (repeatable)")
	s.StringArrayVar(&f.NodeFlags, "node-flag", nil, "an argument for treecache node (repeatable)")
	s.StringArrayVar(&f.SaveFlags, "save-flag", nil, "an argument for treecache snapshot save (repeatable)")

	s.StringVar(&f.Fault.Action, "fault", "", "kill or pause a node in each launch")
	s.StringVar(&f.Fault.Victim, "victim", "interior", "root, or interior for the other node with the most descendants")
	s.DurationVar(&f.Fault.At, "fault-at", 2*time.Second, "time into the launch of the fault")
	s.BoolVar(&f.Fault.WholeMachine, "whole-machine", false, "the fault hits all treecache processes on the victim's machine")

	s.IntVar(&f.StorageOps, "storage-ops", standin.DefaultOps, "operations a second that the stand-in serves, or 0 for no limit")
	s.IntVar(&f.StorageBackground, "storage-background", 0, "how many of those other users take")
	s.DurationVar(&f.StorageLatency, "storage-latency", 0, "time that the stand-in adds to each operation")
	s.StringVar(&f.request, "storage-request-size", "0", "the stand-in's largest read, such as 4MiB; 0 is its usual 1MiB")
	s.BoolVar(&f.Compute, "compute", false, "the stand-in's clients compute seeded bytes and have copies of real files, so that its link is no limit")
	s.StringVar(&f.link, "link", "", "a link's `rate`, such as 1Gbit: netns caps links at it, and floor counts it")
	s.DurationVar(&f.Limit, "limit", 5*time.Minute, "longest that a run may take")
	s.DurationVar(&f.Patience, "patience", 2*time.Minute, "longest wait for another machine")
	s.DurationVar(&f.StartDelay, "start-delay", 0, "start the clock this long after planning, not before it")
	s.IntVar(&f.MayLose, "may-lose", 0, "machines that may go missing in a launch that passes")
	s.StringVar(&f.Dir, "dir", "", "`directory` for caches and mounts, which keeps snapshots and archives for next time (default a temporary one)")
	s.StringVar(&f.MemoryDir, "memory-dir", "/dev/shm", "`directory` on tmpfs for what rivals broadcast")
	s.BoolVar(&f.asRoot, "as-root", false, "stay root; otherwise root runs the benchmark as an ordinary user")
	s.BoolVar(&f.byMachine, "by-machine", false, "print each machine's time, CPU and traffic below its row")
	s.StringVar(&f.json, "json", "", "write the results to this `file` too, one JSON object a line")
}

// config completes the Config but for its hosts and directory.
func (f *flags) config() (*bench.Config, error) {
	bytes, err := humanize.ParseBytes(f.bytes)
	if err != nil {
		return nil, fmt.Errorf("--bytes %q is not a size such as 2GB", f.bytes)
	}
	inputBytes, err := humanize.ParseBytes(f.inputBytes)
	if err != nil {
		return nil, fmt.Errorf("--input-bytes %q is not a size such as 2GB", f.inputBytes)
	}
	f.options.Bytes, f.options.InputBytes = int64(bytes), int64(inputBytes)
	request, err := humanize.ParseBytes(f.request)
	if err != nil {
		return nil, fmt.Errorf("--storage-request-size %q is not a size such as 4MiB", f.request)
	}
	f.StorageRequestSize = int(request)
	if f.link != "" {
		bits, err := humanize.ParseBytes(strings.TrimSuffix(f.link, "bit"))
		if err != nil || !strings.HasSuffix(f.link, "bit") {
			return nil, fmt.Errorf("--link %q is not a rate such as 500Mbit", f.link)
		}
		f.LinkBits = int64(bits)
	}
	if f.cacheSize != "" {
		f.NodeFlags = append(f.NodeFlags, "--cache-size", f.cacheSize)
	}
	if f.repeat < 1 {
		return nil, errors.New("--repeat must be 1 or more")
	}
	if err := errors.Join(f.findTreecache(), f.listLaunches()); err != nil {
		return nil, err
	}
	if f.Python != "" {
		f.Python, err = filepath.Abs(f.Python)
	}
	return &f.Config, err
}

func (f *flags) findTreecache() (err error) {
	if f.Treecache == "" {
		self, err := os.Executable()
		f.Treecache = filepath.Join(filepath.Dir(self), "treecache")
		return err
	}
	if f.Treecache, err = exec.LookPath(f.Treecache); err != nil {
		return fmt.Errorf("--treecache: %w", err)
	}
	f.Treecache, err = filepath.Abs(f.Treecache)
	return err
}

// listLaunches lists every combination, with the methods of one case side by side.
// A floor comes first, since it gives the others their limits.
func (f *flags) listLaunches() error {
	if i := slices.Index(f.methods, string(bench.Floor)); i > 0 {
		f.methods = slices.Concat(f.methods[i:i+1], f.methods[:i], f.methods[i+1:])
	}
	for _, name := range f.workloads {
		work, err := workload.New(workload.Name(strings.TrimSpace(name)), f.options)
		if err != nil {
			return err
		}
		for _, nodes := range f.nodes {
			for _, ranks := range f.ranks {
				work.Ranks = len(f.Hosts) * nodes * ranks
				for _, method := range f.methods {
					f.Launches = append(f.Launches, bench.Launch{Work: work, Method: bench.Method(strings.TrimSpace(method)), Nodes: nodes, Ranks: ranks})
				}
			}
		}
	}
	f.Launches = slices.Repeat(f.Launches, f.repeat)
	return nil
}

// makeDir makes the benchmark's directory, and returns what removes a temporary one.
func (f *flags) makeDir() (remove func(), err error) {
	remove = func() {}
	if f.Dir == "" {
		f.Dir, err = os.MkdirTemp("", "tcbench-")
		remove = func() { os.RemoveAll(f.Dir) }
	} else {
		err = os.MkdirAll(f.Dir, 0o755)
	}
	if err == nil {
		f.Dir, err = filepath.Abs(f.Dir)
	}
	if err == nil {
		f.Dir, err = filepath.EvalSymlinks(f.Dir)
	}
	return remove, err
}
