// Package bench times cold launches through treecache and through its rivals.
//
// A benchmark has one collector and one or more machines, all given the same Config.
// The collector serves the storage stand-in, prepares and plans each launch, and
// sums it up. Each machine runs its nodes and ranks. They keep in step through a
// board, in the order that messages.go lists.
package bench

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kestrel.example/treecache/testbed/standin"
	"kestrel.example/treecache/testbed/workload"
)

// A Method is a way to get files to ranks.
type Method string

// The methods.
const (
	// Live is treecache's first launch, with no preparation.
	Live Method = "live"
	// Remembered is its second launch, with what the first left on storage.
	Remembered Method = "remembered"
	// Centre is Live with a snapshot that a centre has saved, whose files are each checked against storage.
	Centre Method = "centre"
	// Ordered is Live with the order that an earlier launch recorded.
	Ordered Method = "order"
	// Saved is treecache with a saved snapshot.
	Saved Method = "snapshot"
	// SavedOrdered is Saved with the snapshot laid out in a recorded order.
	SavedOrdered Method = "snapshot-order"
	// SavedRemembered is Saved with what an earlier launch of the snapshot left on storage.
	SavedRemembered Method = "snapshot-remembered"
	// Direct gives each node its own mount of storage.
	Direct Method = "direct"
	// Staged broadcasts an archive and unpacks it on each node.
	Staged Method = "stage"
	// Squashed mounts a squashfs image from each node's own mount of storage.
	Squashed Method = "squashfs"
	// SquashedRing broadcasts that image into each node's memory, and mounts it there.
	SquashedRing Method = "squashfs-ring"
	// SquashedKernel is SquashedRing with the kernel's own squashfs, which only root can mount.
	SquashedKernel Method = "squashfs-kernel"
	// Ring broadcasts the files themselves into each node's memory.
	Ring Method = "ring"
	// Warm reads a local copy that is already in the page cache.
	Warm Method = "warm"
	// Floor measures the links and a warm run. It is the least time that they and live storage allow.
	Floor Method = "floor"
)

var methods = []Method{Live, Remembered, Centre, Ordered, Saved, SavedOrdered, SavedRemembered, Direct, Staged, Squashed, SquashedRing, SquashedKernel, Ring, Warm, Floor}

func (m Method) cached() bool {
	return m == Live || m == Remembered || m == Centre || m.ordered() || m.saved()
}
func (m Method) relayed() bool {
	return m == Staged || m == SquashedRing || m == SquashedKernel || m == Ring
}
func (m Method) ordered() bool    { return m == Ordered || m == SavedOrdered }
func (m Method) saved() bool      { return m == Saved || m == SavedOrdered || m == SavedRemembered }
func (m Method) remembered() bool { return m == Remembered || m == SavedRemembered }

// A Launch is one cold start.
type Launch struct {
	Work   workload.Spec
	Method Method
	// Nodes is the number on each machine, and Ranks the number on each node.
	Nodes, Ranks int
}

// A Config is a whole benchmark, and is the same on every machine.
type Config struct {
	Launches []Launch
	// Runs is how many times the ranks run in each launch.
	Runs  int
	Fault Fault

	// Hosts are the machines that run nodes. Collector may be one of them.
	Hosts     []string
	Collector string
	// Port is the first of the ports that the benchmark itself listens on: the board,
	// the stand-in, then one for each staging node. If it is 0, any free ports do.
	Port int
	// Struck are the hosts that something else will cut off or stop. They are counted
	// apart from the healthy ones.
	Struck []string
	// MayLose is how many other machines may go missing in a launch that still passes.
	MayLose int

	// Treecache is the program to time. The flags are added to its plan, node and
	// snapshot save commands.
	Treecache                       string
	PlanFlags, NodeFlags, SaveFlags []string
	// Build, unless empty, is the name under which what Treecache prepares is kept, so that
	// another build may use it.
	Build string
	// Chdir starts ranks in the project's directory under the prefix, as srun --chdir can.
	Chdir bool
	// Cores, unless 0, is how many of each machine's cores the job has. Bind gives each rank one of them.
	Cores int
	Bind  bool
	// Array makes each rank a job of its own, as the tasks of a job array are.
	Array bool
	// Packs has the tasks of an array keep packs on their nodes, from one run to the next.
	Packs bool
	// Bystander has another user's commands timed during each run.
	Bystander bool
	// Python is the environment for the import workload.
	Python string
	// Dir holds mounts, caches and what is prepared. It is absolute, with no symlinks.
	Dir string
	// MemoryDir is on tmpfs, and holds what rivals broadcast.
	MemoryDir string

	// These are the stand-in's Ops, Background, RequestSize and Latency.
	StorageOps, StorageBackground, StorageRequestSize int
	StorageLatency                                    time.Duration
	// Compute has the stand-in's clients compute or copy bytes, so that its link is no limit.
	Compute bool
	// LinkBits is a link's bits a second, or 0 if unknown. Only Floor uses it.
	LinkBits int64

	// Limit is the longest that a run may take, and Patience the longest wait for a
	// machine to appear.
	Limit, Patience time.Duration
	// StartDelay, unless 0, starts the clock and all machines that long after the job
	// is planned. Otherwise the clock starts first, and planning counts.
	StartDelay time.Duration
	// StartAt is the earliest Unix time, in seconds, at which a launch starts.
	StartAt int64
}

func (c *Config) check() error {
	for _, l := range c.Launches {
		switch {
		case !slices.Contains(methods, l.Method):
			return fmt.Errorf("unknown method %q: use one of %v", l.Method, methods)
		case l.Method == SquashedKernel && os.Geteuid() != 0:
			return errors.New("only root can mount for method squashfs-kernel: run it as root, with --as-root")
		case l.Nodes < 1 || l.Ranks < 1:
			return fmt.Errorf("a launch cannot have %d nodes of %d ranks", l.Nodes, l.Ranks)
		case l.Work.IsImport() && c.Python == "":
			return errors.New("the import workload needs --python DIR; scripts/python-env makes one")
		case l.Work.IsImport() && l.Method == Ring:
			return errors.New("method ring copies plain files only: use squashfs-ring or stage for import")
		case l.Work.IsWholeLaunch() && !l.Method.cached() && l.Method != Direct && l.Method != Floor:
			return fmt.Errorf("method %q brings one tree, and workload %q reads two", l.Method, l.Work.Name)
		case (l.Method.remembered() || l.Method == Centre) && !l.Work.IsSoftware():
			return fmt.Errorf("only software is remembered, and workload %q reads input", l.Work.Name)
		case l.Work.Tree.View && l.Method == Ring:
			return errors.New("method ring copies plain files only: use squashfs-ring or stage for view")
		case c.Packs && !c.Array:
			return errors.New("--packs needs --array")
		case c.Array && (c.Fault.Action != "" || c.Chdir):
			return errors.New("a task of --array takes neither --fault nor --chdir")
		case c.Fault.Action != "" && !l.Method.cached() && l.Method != Floor:
			return fmt.Errorf("method %q has no cache node for --fault to hit", l.Method)
		}
	}
	if c.Cores < 0 {
		return fmt.Errorf("a job cannot have %d cores", c.Cores)
	}
	for _, host := range c.Struck {
		if !slices.Contains(c.Hosts, host) {
			return fmt.Errorf("--struck names %q, which is not in --hosts", host)
		}
	}
	if len(c.Hosts) == 0 || c.Runs < 1 || c.Limit <= 0 {
		return errors.New("a benchmark needs a host, and --runs and --limit above 0")
	}
	return cmp.Or(c.costs().Check(), c.Fault.check())
}

// costs returns the stand-in's cost model.
func (c *Config) costs() standin.Config {
	return standin.Config{Ops: c.StorageOps, Background: c.StorageBackground, Latency: c.StorageLatency, RequestSize: c.StorageRequestSize}
}

// oneJob reports whether a method's nodes make up one treecache job.
func (c *Config) oneJob(m Method) bool { return m.cached() && !c.Array }

// task returns the wrapper that makes a rank a job of one node, which is planned with further variables.
func (c *Config) task(variables, flags []string) []string {
	return slices.Concat([]string{"env"}, variables, []string{c.Treecache, "local", "--nodes", "1", "--no-find"}, flags, c.NodeFlags, []string{"--"})
}

// healthy returns hosts without those that are in Struck.
func (c *Config) healthy(hosts []string) []string {
	return slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return slices.Contains(c.Struck, host) })
}

// storage is where every machine mounts the stand-in.
func (c *Config) storage() string { return filepath.Join(c.Dir, "storage") }

// project is the ranks' working directory on storage.
func (c *Config) project() string { return filepath.Join(c.storage(), workload.ProjectDir) }

// blankMemory is where a first launch leaves what it would remember. Each machine
// removes its own afterwards.
func (c *Config) blankMemory() string { return filepath.Join(c.Dir, "memory") }

// digest returns a short name for a value.
func digest(v ...any) string {
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(encode(v))))
}
