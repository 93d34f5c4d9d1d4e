package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/outline"
	"kestrel.example/treecache/internal/launch/software"
	"kestrel.example/treecache/internal/launch/submit"
	"kestrel.example/treecache/internal/supervisor"
)

// jobFlags are the flags of every command that plans a job.
type jobFlags struct {
	// Spec holds only what the user has chosen. plan makes the job's from it.
	job.Spec
	cacheMemory, packsSize sizeFlag
	packsDir               string
	// steps says that the cache will serve whatever ranks are launched while it runs.
	steps bool
	// lostSitePrefix says that the plan may not count on a centre's prefix, since the launch has tried for it.
	lostSitePrefix bool
	// isScript is for software.Search. It is nil where the command can only be the ranks' own.
	isScript func(isShell bool) bool
	// noFind leaves the software to what the user names.
	noFind     bool
	noRemember bool
	dryRun     bool
	// frozen is what `treecache submit` has saved for this job.
	frozen submit.Record
	// layout is the job's files, with those in place of the live ones.
	layout outline.Layout
	// found is set by plan.
	found software.Found
	// coverInPlace are the directories that need --in-place, if found.Cover is to be cached.
	coverInPlace []string
}

func (f *jobFlags) register(c *cobra.Command) {
	f.registerWhat(c.Flags())
	f.registerTuning(c.Flags())
}

// registerWhat adds the flags that choose what is cached, and when. With none of them, a job
// caches only the environment that holds its ranks' program.
func (f *jobFlags) registerWhat(flags *pflag.FlagSet) {
	// Gain: a Python job's own code costs storage 4 operations a node, in place of 48 to 59.
	// Off because the tree is frozen: a program that finds its configuration or output from
	// __file__ gets old files or EROFS. Turn it on for any large job whose code does not
	// change while it runs, and for modules: on their mount point, only the root then reads them.
	// See journal/installed-only.md and journal/only-the-program.md.
	flags.StringArrayVar(&f.Software, "software", nil, "cache this `directory` of code too, read-only and as it is at the start (repeatable)")

	// Gain: none in speed, since every node reads the directory from storage. Use it for
	// configuration or output that lies inside cached software. See journal/installed-only.md.
	flags.StringArrayVar(&f.Excluded, "exclude", nil, "do not cache software that treecache finds in this `directory` (repeatable)")

	// Gain: absolute paths that are built into programs (RPATHs, #! lines) reach the cache too, so
	// that only the root reads the tree. Off because it takes a user namespace, where copies of files
	// can lose their group, and because the directories above the tree are outside the promises.
	// Turn it on when the end report shows a tree as bypassed. See journal/guarded-bind.md.
	flags.StringArrayVar(&f.InPlace, "in-place", nil, "cache this `directory` at its usual path, so that ranks need no prefix (repeatable)")

	// Gain: a job that would overload storage is held until its input is cached, and so gets no
	// EIO. A smaller one fetches input while its software loads (44 to 45 s in place of 47 to 49).
	// Off because only the user knows what is input. Turn it on when ranks read different parts of
	// the input. If all read the same bytes in step, the hold only costs time. See
	// journal/busy-jobs.md and journal/input-while-loading.md.
	flags.StringArrayVar(&f.Paths, "path", nil, "a `directory` of input that ranks will read under {treecache}; a large job preloads it while ranks wait (repeatable)")

	// Gain: once ranks start, they can read the path even if storage fails. Off because ranks wait
	// for all of it, used or not, and the job fails if it does not fit. Turn it on when ranks must not
	// wait for storage later, as in a timed run. See journal/busy-jobs.md.
	flags.StringArrayVar(&f.Preloads, "preload", nil, "make ranks wait until all of this `path` is cached (repeatable)")

	// Gain: 40,000 files load in about a third of the time that a first launch takes. Off because
	// someone must save the tree, ranks see it as it was then, and at its usual path it takes a user namespace.
	// Turn it on for a large stack that seldom changes. See docs/figures.md and
	// journal/one-plan.md.
	flags.StringArrayVar(&f.Snapshots, "snapshot", nil, "serve a directory from this snapshot `file`, as it was when saved (repeatable)")

	// Gain: the root fetches ahead what no guess would foresee. For Python that is little (6.9 to
	// 7.2 s, against 6.8 to 7.3), since its imports are followed anyway. Off because it needs a run
	// with --record, and a launch's memory holds an order for software already. Turn it on for
	// input that is read in a fixed but irregular order. See journal/prefetch.md.
	flags.StringVar(&f.Order, "order", "", "prefetch in the order that an earlier launch's --record wrote to this `file`")

	// Gain: a first launch on four cores takes about 1 s less of 15, and nothing is written. Off
	// because later launches then cost storage 132,124 operations for 40,000 files, in place of
	// 42,518. Turn it on for software that runs once, or a home with no quota to spare. See
	// journal/memory-as-snapshot.md and journal/remembered-launches.md.
	flags.BoolVar(&f.noRemember, "no-remember", false, "neither read nor write a launch memory, which keeps software for the next launch")
}

// registerTuning adds the flags that move a trade-off away from its default.
func (f *jobFlags) registerTuning(flags *pflag.FlagSet) {
	// Fewer children, or more trees, spread the sending over more links. On 16 nodes with slow links,
	// one tree took 32.3 s, one of fan-out 2 took 10.5, and the defaults 8.2. A fan-out of 2 is not
	// the default because it is 14 hops deep at 9,600 nodes, and each cold lookup pays for each hop.
	// Change these only to experiment. See journal/scale.md.
	flags.IntVar(&f.FanOut, "fan-out", job.DefaultFanOut, "maximum number of children of a node in one distribution tree")
	flags.IntVar(&f.MostTrees, "stripes", job.DefaultTrees, "maximum number of distribution trees")

	// Gain: storage's other users keep a share of it. Off because it can only slow the job. Turn
	// it on where a centre gives each job a budget. See journal/large-listings.md for a run under one.
	flags.IntVar(&f.StorageOps, "storage-ops", 0, "maximum number of storage operations a second (default no limit)")

	flags.IntVar(&f.StorageCalls, "storage-calls", supervisor.AffordableCalls(), "maximum number of calls to one file system at once; the root node makes fewer if they would queue there")

	// Gain: input need not cross the root's one link, so shards come at storage's speed (2 GB on 8 slow
	// links took 8.6 s in place of 17.5). Off because storage then has several clients in the job, and
	// gets smaller requests. Turn it on when ranks read different parts of large files, and storage
	// is faster than one node's link. See journal/readers.md.
	flags.IntVar(&f.Readers, "readers", 1, "how many nodes read large files from storage; raise it if storage is faster than the network link of one node")

	// Gain: input that outgrows the caches can be read more than 3 times, where it would give EIO.
	// Off because the bound on storage's load is promise 2. Raise it to the number of epochs when
	// the caches cannot be made large enough. See journal/room.md.
	flags.IntVar(&f.MaxFetches, "max-fetches", job.DefaultMaxFetches, "how often storage may serve the same bytes; raise it to read data again that does not fit the caches")

	// It costs storage some 4 operations for each unused file of an environment, so a short job is spared. See journal/long-jobs.md.
	flags.DurationVar(&f.SecureAfter, "secure-after", job.DefaultSecureAfter, "how long a job runs before the rest of its environments is fetched, so that changes beside it do no harm; 0 for never")

	// Gain: ranks wait out a failover of storage, where they would get EIO. Off because the 30 s are
	// promise 3, and a job whose storage is gone for good then idles for longer. Raise it where
	// failovers take minutes. See journal/call-deadline.md.
	flags.DurationVar(&f.Deadline, "deadline", job.DefaultDeadline, "how long a read may wait before it fails; raise it to wait out a storage failover")

	// Gain: what stays in memory is never written to the node's disk. With no disk tier, one node
	// streamed 24 GB in 14.0 s in place of 15.4. The default is small because the cache counts against
	// the job's memory. Raise it where disks are slow and memory is spare. See journal/input-rate.md.
	flags.Var(&f.cacheMemory, "cache-memory", "how much of each node's cache is kept in RAM (default 1/32 of RAM: at least 64MiB, or 32MiB in a job with under 2GiB; at most 1GiB, or 1/2048 of a larger cache)")

	// Gain: 16 array tasks on 8 nodes cost storage a third fewer operations, and a later job on those nodes reads no content.
	// Off because it leaves files on nodes after the job, which is for the centre to allow. Turn it on for job arrays, where
	// nodes have a disk that their jobs share. See journal/many-jobs.md.
	packsFlag(flags, &f.packsDir)
	flags.Var(&f.packsSize, "packs-size", "how much a node may keep in --packs-dir (default 8GiB)")

	// A start waits for twice the skew. A smaller one saves at most 0.1 s, and one that is too small
	// lets a change pass for older than the snapshot. Raise it when `treecache doctor` says so.
	// See journal/supervisor.md.
	flags.DurationVar(&f.Skew, "clock-skew", job.DefaultSkew, "how far the clocks of nodes and storage may differ")
}

func packsFlag(flags *pflag.FlagSet, dir *string) {
	flags.StringVar(dir, "packs-dir", "", "a local `directory` in which each node keeps software for your later jobs (default none)")
}

// findFlag is for the commands whose ranks will have this process's environment.
func (f *jobFlags) findFlag(c *cobra.Command) {
	// Gain: nothing is frozen but what flags name. Off because each node then loads the software
	// from storage: 347 to 411 operations for a small Python job, in place of 48 to 59. Turn it on
	// for a job that installs packages, or needs only its input cached. See journal/installed-only.md.
	c.Flags().BoolVar(&f.noFind, "no-find", false, "do not look for the program's environment; cache only what flags name")
}

// notify tells the user something, apart from the ranks' own output.
func notify(format string, args ...any) {
	fmt.Fprintf(os.Stderr, "treecache: "+format+"\n", args...)
}

// stateFlag adds a --dir that must be given.
func stateFlag(c *cobra.Command, state *string) {
	c.Flags().StringVar(state, "dir", "", "the `directory` on this machine that holds the job's caches and mounts")
	_ = c.MarkFlagRequired("dir")
}

// A sizeFlag is a number of bytes, as in 256MiB or "1.5 GB". It is 0 until set.
type sizeFlag int64

// cacheSizeFlag adds --cache-size to c.
func cacheSizeFlag(c *cobra.Command, size *sizeFlag) {
	c.Flags().Var(size, "cache-size", "the size of each node's cache, as in 256MiB or 4G (default half of the free disk, up to 16GiB if the job has under half of the node's CPUs)")
}

func (s *sizeFlag) Set(text string) error {
	text = strings.TrimSpace(text)
	if strings.Contains(text, ",") {
		return errors.New("a comma could mean two things; write 1500MiB or 1.5GiB")
	}
	// A bare K, M, G or T is a power of 1024, as it is to Slurm and df.
	if text != "" && strings.ContainsAny(text[len(text)-1:], "KMGTkmgt") {
		text += "iB"
	}
	n, err := humanize.ParseBytes(text)
	if err != nil || n == 0 || n > math.MaxInt64 {
		return errors.New("expected a size such as 256MiB, 4G or 1.5GB")
	}
	*s = sizeFlag(n)
	return nil
}

// String is empty until s is set, so that help shows no default.
func (s *sizeFlag) String() string {
	if *s == 0 {
		return ""
	}
	return fmt.Sprint(int64(*s))
}

func (*sizeFlag) Type() string { return "size" }
