package launch

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"kestrel.example/treecache/internal/control"
	"kestrel.example/treecache/internal/control/desk"
	"kestrel.example/treecache/internal/control/verdict"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/relay"
	"kestrel.example/treecache/internal/launch/scratch"
	"kestrel.example/treecache/internal/launch/software"
	"kestrel.example/treecache/internal/launch/wrap"
	"kestrel.example/treecache/internal/mount/fuse"
	"kestrel.example/treecache/internal/site/listener"
	"kestrel.example/treecache/internal/supervisor/resident"
	"kestrel.example/treecache/internal/sys/timed"
)

const (
	// stopTime is how long agents get to clean up before they are killed.
	stopTime = 10 * time.Second
	// noticeEvery is how often a long wait is explained.
	noticeEvery = 10 * time.Second
	// pollEvery is how often hosts are counted. To count them at every message would be quadratic.
	pollEvery = 5 * time.Millisecond
)

// Options is what a user chooses about a launch.
type Options struct {
	// Parent is a directory that each host has to itself, under the same name.
	Parent string
	AgentSettings
	// Timeout bounds the start, but for the time that the root holds ranks.
	Timeout time.Duration
	// Command is what the cache is started for, or nil.
	Command []string
	// Script says that it starts steps itself. See IsScript.
	Script bool
	// CheckNamespace returns why the ranks may not enter a namespace, which they must for a tree in place without a centre's prefix.
	CheckNamespace func() error
	// Installed is what later steps are told. See Cache.Installed.
	Installed software.Installed
	// Coverable are the mounts below which a centre's installation serves trees in place.
	Coverable []string
	// Quiet leaves out the notice that a user with no home would get at each launch on one machine.
	Quiet bool
	// Notify tells the user something.
	Notify func(format string, args ...any)
}

// A Fleet is the launcher's handle on the agents of one job.
type Fleet struct {
	wrap.Cache

	allocation Allocation
	transport  transport
	hosts      []string
	executable []byte // the program that hosts get
	sha256     string // of that
	settings   AgentSettings
	pass       string // which relays ask for
	notify     func(format string, args ...any)
	claim      *scratch.Claim
	reserved   []*scratch.Claim // see reserve
	tracker    *tracker
	desk       *desk.Desk
	pieces     sync.Map // each host's *control.Pieces, which mu guards
	steps      *ownSteps
	command    []string // see Options
	allWrapped bool     // see wrap.WrapsAll

	// prefixClaim is set if the launch has asked for a centre's prefix, and got it.
	prefixClaim *listener.Claim
	// decide, if set, must accept the parcel before any agent sees it.
	decide func() error

	parcel    relay.Parcel // set before described is closed
	described chan struct{}

	serving  atomic.Bool        // Start has returned
	ending   control.Ending     // set before stopping is closed
	stopping chan struct{}      // closed when agents are to end
	kill     context.CancelFunc // ends the commands that run them
	ended    chan struct{}      // closed when those have all ended
	spawned  sync.WaitGroup

	mu     sync.Mutex // guards the rest
	logged int        // lines that have been forwarded from hosts
	// unclean holds the first failures that agents reported as they ended.
	unclean []error
}

// ErrNoSitePrefix says that the plan has counted on a centre's prefix, which the launch has not got. Nothing has been started.
var ErrNoSitePrefix = errors.New("this launch does without " + job.SitePrefix)

// Start runs the job's nodes on a, and returns when most are ready and the rest
// have had their chance. It fills in spec.Nodes. The nodes outlive ctx, until Stop.
func Start(ctx context.Context, a Allocation, spec *job.Spec, o Options) (*Fleet, error) {
	f, err := newFleet(a, spec, o)
	if err != nil {
		return nil, err
	}
	if err := f.useSite(ctx, spec, f.suitsSitePrefix(spec, o)); err != nil {
		return nil, errors.Join(err, f.release())
	}
	if f.Namespaced && !spec.SitePrefix {
		if err := o.CheckNamespace(); err != nil {
			return nil, errors.Join(fmt.Errorf("%w:\n%w", ErrNoSitePrefix, err), f.release())
		}
	}
	if f.Namespaced && !spec.SitePrefix && SitePrefixIsFree() { // which the plan has counted on
		f.notify("this launch does without %s, so its ranks run in a user namespace, where copies of files can lose their group", job.SitePrefix)
	}
	if o.Script && f.stepsHaveOwnMounts(ctx) {
		return nil, errors.Join(errOwnMounts, f.release())
	}
	f.stayBesideScript(ctx)
	if err := f.start(ctx, spec, o); err != nil {
		return nil, errors.Join(err, f.Stop())
	}
	if o.Script && !f.OnSite() && f.OnHost() && fuse.IsBare(f.Prefix) { // the trial step may have failed
		return nil, errors.Join(errOwnMounts, f.Stop())
	}
	f.showPrefix()
	return f, nil
}

func newFleet(a Allocation, spec *job.Spec, o Options) (*Fleet, error) {
	dir := scratch.NewName(o.Parent)
	f := &Fleet{
		Cache:      wrap.Cache{Dir: dir, Job: wrap.SchedulersJob(), Launcher: os.Getpid(), Remote: a.Remote(), Software: len(spec.Software)+len(spec.SavedDirs) > 0},
		allocation: a, transport: shells{}, hosts: a.Names(), tracker: newTracker(a.Names()), notify: o.Notify,
		pass: rand.Text(), steps: &ownSteps{numbers: map[int]bool{}},
		command: o.Command, allWrapped: wrap.WrapsAll(o.Command),
		described: make(chan struct{}),
		stopping:  make(chan struct{}), ended: make(chan struct{}),
	}
	f.OpenMPI, f.Namespaced = spec.MPIDaemons, len(spec.InPlace) > 0
	network, err := listener.NewNetwork(spec.Key)
	if err != nil {
		return nil, err
	}
	relayOf := func(place int) string { return f.relaysOf(f.hosts[place : place+1])[0] }
	f.desk = desk.New(f, &control.Tree{Dial: dialAgent(network, f.pass, relayOf)}, f.hosts, len(o.Command) > 0)
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if f.executable, err = readProgram(self); err != nil {
		return nil, err
	}
	f.sha256 = fmt.Sprintf("%x", sha256.Sum256(f.executable))
	if f.claim, err = scratch.Make(f.LauncherDir()); err == nil {
		err = cmp.Or(f.MakeShims(self), f.desk.ServeRuns(f.LauncherDir()))
	}
	if err != nil {
		return nil, fmt.Errorf("--tmp-dir: %w", err)
	}
	return f, nil
}

// readProgram returns the program that is at path and is running, if possible without its debugging tables, which are a third of it.
func readProgram(path string) ([]byte, error) {
	stripped, err := resident.Copy()
	if err != nil {
		return os.ReadFile(path)
	}
	defer stripped.Close()
	return io.ReadAll(io.NewSectionReader(stripped, 0, math.MaxInt64))
}

// start deploys the agents, waits until most are listening, sends them the job, and waits until most are ready.
func (f *Fleet) start(ctx context.Context, spec *job.Spec, o Options) error {
	temporary := whyTemporary(f.allocation, o.Parent)
	o.OwnPrefix, o.Stable = !spec.SitePrefix, temporary == ""
	o.HandsOver = spec.SitePrefix && !spec.Lasting
	f.CountsTasks = f.countsTasks()
	f.settings = o.AgentSettings
	f.settings.AllWrapped, f.settings.Started, f.settings.Step = f.allWrapped, len(f.command) == 0, taskStep()
	f.desk.Note(func(j *verdict.Job) { j.Wraps = f.allWrapped })
	f.settings.complete(f.allocation.Hosts)
	life, kill := context.WithCancel(context.WithoutCancel(ctx))
	f.kill = kill
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	timeout := time.AfterFunc(o.Timeout, func() { abort(fmt.Errorf("the cache did not start in %v (--start-timeout)", o.Timeout)) })
	defer timeout.Stop()
	go func() {
		defer close(f.ended)
		f.deploy(life)
		f.spawned.Wait()
	}()
	if err := f.await(ctx, listening); err != nil {
		return err
	}

	present, _ := f.tracker.partition(listening)
	network, notice := chooseNetwork(present, f.tracker.reservationOf)
	if notice != "" {
		f.notify("%s", notice)
	}
	var place prefixPlace
	var err error
	if spec.SitePrefix {
		f.takeSitePrefix(spec)
		if !spec.Lasting && f.isApart() {
			err = f.reserveDir()
		}
	} else {
		place, err = f.takeOwnPrefix(o, temporary, present)
	}
	if err := cmp.Or(err, f.checkBrokenHosts()); err != nil {
		return err
	}
	f.Machine, _ = os.Hostname() // it never fails
	f.Witnesses = f.relaysOf(slices.Compact([]string{present[0], present[len(present)/2], present[len(present)-1]}))
	var nodeHosts []string
	spec.Nodes, nodeHosts = f.tracker.nodes(f.allocation, o.Port, network)
	if err := f.describe(description{spec, nodeHosts, place, f.Cache, f.allocation.Launcher(), f.hosts, f.relaysOf(f.hosts), o.Installed, f.batchJob()}); err != nil {
		return err
	}
	go f.excuseHold(ctx, timeout, o.Timeout)
	if err := f.await(ctx, ready); err != nil {
		return err
	}

	f.awaitStragglers(ctx)
	if err := cmp.Or(f.checkBrokenHosts(), f.checkOwnHost()); err != nil {
		return err
	}
	f.serving.Store(true)
	if !f.allWrapped && len(f.command) > 0 {
		go f.desk.AnnounceUse()
	}
	_, late := f.tracker.partition(ready)
	f.desk.Begin(f.Prefix, late)
	if len(late) > 0 {
		f.Partial = true
		hope := ""
		if _, pending := f.tracker.sift(late, ready); pending > 0 {
			hope = ", which may still join"
		}
		f.notify("going on without %d of %d hosts%s: %s", len(late), len(f.hosts), hope, f.tracker.explain(ready))
	}
	return nil
}

// excuseHold sets the start's timer back to limit each time that it finds the root holding ranks, until ctx ends.
// A hold takes as long as its data does, and the root itself ends one that has stalled.
func (f *Fleet) excuseHold(ctx context.Context, timer *time.Timer, limit time.Duration) {
	const looks = 8 // so that a change of root can spoil several
	for timed.Sleep(ctx, limit/looks) == nil {
		if s, err := f.Summary(ctx); err == nil && s.Storage.Holding > 0 {
			timer.Reset(limit)
		}
	}
}

// whyTemporary returns what keeps a launch from even trying for the user's stable prefix, or "".
// Where jobs share hosts, they would get it by luck, and a saved path could lead into another job's cache.
// They would also show its secret name to other users. A site's needs none, so there they get it where it is free.
func whyTemporary(a Allocation, parent string) string {
	if job.AtSite() {
		return ""
	}
	if a.Shared {
		return "the job does not have whole nodes (--exclusive)"
	}
	numbers := strings.FieldsFunc(parent, func(r rune) bool { return !unicode.IsDigit(r) })
	if id, _, _ := strings.Cut(wrap.SchedulersJob(), "."); slices.Contains(numbers, id) {
		return "--tmp-dir is named after the job"
	}
	return ""
}

// await returns when the tracker says that the launch may go on from goal.
func (f *Fleet) await(ctx context.Context, goal stage) error {
	for notice := time.Now().Add(noticeEvery); ; {
		done, err := f.tracker.canProceed(goal, time.Now())
		if f.desk.IsHarmed() {
			return errors.New("no rank was started") // Stop says why
		}
		if err == nil && ctx.Err() != nil { // the tracker's own error names the hosts already
			err = fmt.Errorf("%w: %s", context.Cause(ctx), f.tracker.explain(goal))
		} else if !done && goal == listening && time.Now().After(notice) {
			notice = notice.Add(noticeEvery)
			f.notify("still starting: %s", f.tracker.explain(goal))
		}
		if done || err != nil {
			return err
		}
		if timed.Wait(f.stopping, pollEvery) {
			return context.Canceled
		}
	}
}
