// Package mount is the process that owns a node's mount. It holds little state
// and talks to no peer, so that ranks outlive the node's cache process.
package mount

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/client"
	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/internal/prefetch/cores"
	"kestrel.example/treecache/internal/prefetch/plan"
	"kestrel.example/treecache/internal/prefetch/readahead"
	"kestrel.example/treecache/internal/prefetch/trace"
	"kestrel.example/treecache/internal/prefetch/warm"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/internal/storage"
	"kestrel.example/treecache/internal/view"
)

// Run mounts the job's snapshot on the node's prefix, or takes an earlier mount process's mount over. It calls ready when ranks may
// start, and serves them for as long as the mount lasts. It never unmounts: when
// the process ends, ranks must get errors and not an empty directory.
func Run(ctx context.Context, local job.Local, cache *os.File, supervision fuse.Supervision, ready func()) error {
	// The heap is mostly inodes, which stay, so room for as much garbage would be wasted. A job of under 5 GiB can spare less still.
	memoryLimit, killedBefore := job.RAM(os.DirFS("/"))
	defer job.LimitGarbage(10 * int(min(max(memoryLimit>>30, 1), 5)))()
	report := inheritReport(local, killedBefore)
	traces := newTraces(local, supervision.Inherited)
	items, err := client.New(local, cache, func(s *status.Mount) {
		report.bequeath()
		*s = report.status()
	}, sync.OnceFunc(traces.save))
	if err != nil {
		return err
	}
	report.items.Store(items)
	start := inheritStart(local.RestartState, items)
	remembered := memory.NewItems(ctx, start, local.Spec)
	items.Prefetch(item.EntryOf("/")) // which spares a trip after the start
	hold, err := awaitOpen(ctx, items, start.inherited)
	if err != nil {
		return err
	}
	ownCores := runtime.GOMAXPROCS(0)
	lookers, fillers := cores.Divide(ownCores)
	helper, err := warm.NewHelper(local.Prefix(), lookers)
	if err != nil {
		return err
	}
	room := view.Room{Ahead: items.Memory() / aheadShare, Node: local.CacheSize, Job: status.Keepable(local.CacheSize, len(local.Spec.Nodes))}
	rule := readahead.New(remembered, room, items.Crowded, helper.Paging(local.Spec, room.Job))
	remembered.AwaitOpen()
	fence := storage.NewFence(lastFetches{remembered, items.IsLast, helper.ReadOnceStarted}, local.Spec.Pinned)
	var live, root view.Node
	if err := hold.outlast(func() (err error) {
		live, err = view.LiveAhead(ctx, fence, room, rule)
		return err
	}); err != nil {
		return fmt.Errorf("read the root directory: %w", err)
	}
	traces.load(ctx, live)
	var saved layers
	if err := hold.outlast(func() (err error) {
		root, saved, err = graft(ctx, live, local.Spec, room)
		return err
	}); err != nil {
		return err
	}
	snapshots := saved.whole()
	warnOfSize(local, snapshots, room)
	savedBytes := sizeOfSoftware(local.Spec, snapshots)
	runtime.GOMAXPROCS(2*(ownCores-len(lookers)) + len(lookers)) // a reader must not wait for the runtime to take a processor from a filler
	planning := plan.Config{
		Spec: local.Spec, Recorder: traces.recorder, Budget: room.Ahead, Memory: memoryLimit, Keepable: room.Job,
		SnapshotsFit: savedBytes <= room.Job/2,
		Lookers:      len(lookers), Fillers: fillers, Ask: remembered.Prefetch,
		Validate: remembered.Validate,
	}
	earlier := sync.OnceValue(func() *trace.Trace {
		t := traces.earlier(hold.Earlier)
		remembered.Expect(ctx, t.Paths())
		return t
	})
	follow := func(p *plan.Plan, kernel plan.Kernel) {
		p.Start(kernel)
		go func() {
			if p.Replay(earlier()); hold.Held {
				p.LoadSoftware(hold.ctx, hold.Opening, savedBytes)
			}
		}()
	}
	spec := local.Spec
	if hold.Held && spec.SitePrefix && !supervision.Inherited { // there the mount itself lets the job's processes in
		fetching := planning
		fetching.Recorder = nil
		follow(plan.New(ctx, root, fetching), unmounted{})
		if err := hold.wait(); err != nil {
			return err
		}
	}
	ahead := plan.New(ctx, root, planning)
	options := fuse.Options{
		Dir: local.Prefix(), Size: local.CacheSize, InPlace: local.Spec.InPlace, Uncovered: local.Dir.Uncovered(), Patience: local.Spec.Patience(), Clock: &items.Clock,
		Numbering:   view.Numbering{Main: mainVolume(spec, snapshots)},
		Supervision: supervision, Follower: cores.Follower{MayPoll: ownCores > 2}, FewCores: ownCores <= 4,
		Counters: &report.counters, IsWarmer: helper.Has, WarmersCores: helper.Cores, LookUp: helper.LookUp,
	}
	if !spec.Guest && !job.HasCPUQuota(os.DirFS("/")) && job.HasAmpleThreads() {
		options.Follower.Spinners = cores.NewSpinners(options.Dir, supervision.Ranks.Running)
	}
	if err := describeStorage(&options, spec, fence); err != nil {
		return err
	}
	if len(spec.FrozenEnvironment)+len(spec.FrozenCode) > 0 {
		options.IsFrozen = func(path string) bool { return saved.isFrozen(spec, path) }
		options.Loaders = fuse.LoadersOf(spec.Libraries, options.IsFrozen)
	}
	options.Unlocked = func(ctx context.Context, file string) error {
		if spec.Saved(file) && isSaved(snapshots, file) || job.WithinAny(file, []string{job.RankDir, job.ScriptsDir}) {
			return nil
		}
		answer, err := remembered.Whole(ctx, item.Key{Kind: item.KindLock, Path: file})
		return cmp.Or(err, answer.Err())
	}
	start.end()
	root = view.WithScripts(ahead.Top(), options.Dir, local.Spec.Relocation())
	mounted, err := fuse.Open(local.Dir.MountHolder(), root, options)
	if err != nil {
		return err
	}
	slog.Info("the prefix is mounted", "prefix", options.Dir, "instant", spec.Instant, "in place", spec.InPlace)
	helper.Mounted()
	follow(ahead, mounted)
	ended, err := serve(mounted)
	if err != nil {
		return err
	}
	if local.HoldsThreads {
		helper.Start()
	}
	if err := hold.wait(); err != nil {
		return err
	}
	start.bequeath()
	report.bequeath()
	ready()
	if local.Node == 0 { // one node shows what ranks do, and the others are spared the jitter
		go report.around.Run(ctx)
	}
	if len(local.Spec.Snapshots) > 0 {
		debug.FreeOSMemory() // reading manifests leaves much garbage
	}
	return <-ended
}

// aheadShare is the part of its memory that a node may fetch ahead. Only a quarter is sure to be free
// for items in transit, and half of that is left to hold what slower nodes have yet to ask for.
const aheadShare = 8

// describeStorage tells the mount which paths the job has named, and what this machine's own mounts show of them.
func describeStorage(options *fuse.Options, spec *job.Spec, fence storage.Fence) error {
	options.Named = slices.Concat(spec.Software, spec.Paths, spec.Preloads, spec.InPlace, spec.SavedDirs)
	for _, e := range spec.Environments {
		options.Environments = append(options.Environments, e.Dirs...)
	}
	mounts, err := storage.ReadMounts()
	if err != nil {
		return err
	}
	manyMachines := spec.ManyMachines()
	options.LeavesStorage = func(dir, to string) bool { return mounts.LeavesStorage(dir, to, manyMachines) }
	options.Withholds = func(file string) bool {
		// A root that lacks storage which this machine has takes its path for a local one.
		return mounts.Withholds(file, manyMachines) || job.WithinAny(file, fence.Outside) && unix.Access(file, unix.R_OK) == nil
	}
	return nil
}

// serve returns once m has taken up what earlier mount processes have left. The channel later says why it cannot go on.
func serve(m *fuse.Mount) (<-chan error, error) {
	serving, ended := make(chan struct{}), make(chan error, 1)
	go func() { ended <- m.Run(func() { close(serving) }) }()
	select {
	case <-serving:
		return ended, nil
	case err := <-ended:
		return nil, err
	}
}
