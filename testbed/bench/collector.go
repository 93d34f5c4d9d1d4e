package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/status"
	"kestrel.example/treecache/testbed/bench/board"
	"kestrel.example/treecache/testbed/standin"
)

// planPhase is where in a second each job is planned. On storage that stamps whole
// seconds, a job waits for the next one; this makes that wait its average every time.
const planPhase = 500*time.Millisecond - job.DefaultSkew

type collector struct {
	*Config
	board *board.Board
	// present are the machines that have not gone missing, in the order of Hosts.
	present []string
	// floors are the latest that were measured, by their launch.
	floors map[Launch]floor
}

// A session is the collector's part in one launch.
type session struct {
	*collector
	Launch
	cleanup
	topics topics
	shelf  *shelf
	// reports has one for each run so far.
	reports []Report
}

func (c *collector) run(ctx context.Context, report func(Report)) error {
	for i, launch := range c.Launches {
		s := &session{collector: c, Launch: launch, topics: topics(i)}
		var err error
		if launch.Method == Floor {
			err = s.measureFloor(ctx)
		} else {
			err = s.hold(ctx)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err != nil && len(s.reports) == 0 {
			s.reports = []Report{s.newReport(0)}
		}
		for _, r := range s.reports {
			if f, ok := c.floors[launch.asFloor()]; ok && r.Run == 1 {
				r.Limit = f.limit(c.Config, launch.Method)
				r.WithCopies = f.withCopies(r.Limit)
			}
			r.judge(c.Config, err)
			report(r)
		}
	}
	return nil
}

// gather waits for a note from each machine, and forgets those that send none.
func gather[Note any](ctx context.Context, c *collector, topic string, deadline time.Time) map[string]Note {
	notes := board.Gather[Note](ctx, c.board, topic, c.present, deadline)
	c.present = slices.DeleteFunc(slices.Clone(c.present), func(host string) bool {
		_, ok := notes[host]
		return !ok
	})
	return notes
}

// hold takes the launch from the start of the stand-in to its end.
func (s *session) hold(ctx context.Context) (err error) {
	defer func() { err = errors.Join(err, s.undo()) }()
	var start starting
	port, flags, err := s.prepare(ctx, &start)
	if err != nil {
		s.board.Post(s.topics.open(), opening{Failed: text(err)})
		return err
	}
	s.board.Post(s.topics.open(), opening{StoragePort: port, Stock: s.shelf.stock})
	err = s.begin(ctx, &start, flags)
	start.Failed = text(err)
	s.board.Post(s.topics.run(0), start)
	var (
		final   status.Job
		storage []StorageSample
	)
	if err == nil {
		stop := watchStorage(ctx, s.shelf.counts, start.At)
		final, err = s.follow(ctx, start)
		storage = stop()
	}
	s.board.Post(s.topics.close(), nil)
	left := gather[leaving](ctx, s.collector, s.topics.close(), time.Now().Add(s.Patience))
	if len(s.reports) > 0 {
		s.reports[len(s.reports)-1].addUse(left, final, storage)
	}
	return errors.Join(err, firstFailure(left, func(l leaving) string { return l.Failed }))
}

// unthrottled is the stand-in's operations a second while nothing is timed.
const unthrottled = 1_000_000

// prepare makes what the method needs on storage, and starts the stand-in. It returns
// the stand-in's port and the flags to plan the job with.
func (s *session) prepare(ctx context.Context, start *starting) (port string, flags []string, err error) {
	var task storageTask
	if s.shelf, task, err = s.openShelf(ctx, s.Work); err != nil {
		return "", nil, err
	}
	if flags, err = s.stock(ctx, task, start); err != nil {
		return "", nil, err
	}
	if port, err = s.serve(ctx, task, &s.cleanup); err != nil {
		return "", nil, err
	}
	// Planning looks at storage, which a collector that runs no nodes must mount for itself.
	if s.Method.cached() && !slices.Contains(s.Hosts, s.Collector) {
		mounted, err := s.mountStorage(ctx, s.shelf.server, s.storage(), s.Collector, nil)
		if err != nil {
			return "", nil, err
		}
		s.later(mounted.stop)
	}
	return port, flags, nil
}

// stock makes the method's archive, image, snapshot or memory, on a stand-in of its own.
func (s *session) stock(ctx context.Context, task storageTask, start *starting) (flags []string, err error) {
	var started cleanup
	defer func() { err = errors.Join(err, started.undo()) }()
	task.Ops = unthrottled
	if _, err := s.serve(ctx, task, &started); err != nil {
		return nil, err
	}
	switch {
	case s.Method == Staged:
		start.Archive, start.ArchiveSize, err = s.shelf.archive(ctx)
	case s.Method == Squashed || s.Method == SquashedRing || s.Method == SquashedKernel:
		start.Archive, start.ArchiveSize, err = s.shelf.image(ctx)
	case s.Method.cached():
		flags, err = s.shelf.planFlags(ctx, s.Method)
	}
	return flags, err
}

// serve starts a stand-in for the shelf, and returns its port.
func (s *session) serve(ctx context.Context, task storageTask, started *cleanup) (port string, err error) {
	server, address, err := startAnnounced(ctx, roleCommand("storage", task))
	if err != nil {
		return "", err
	}
	started.later(server.stop)
	_, port, _ = net.SplitHostPort(address)
	s.shelf.server = net.JoinHostPort(s.Collector, port)
	counts, err := standin.Dial(s.shelf.server, "collector")
	if err != nil {
		return "", err
	}
	s.shelf.counts = counts
	started.later(func() error { counts.Close(); return nil })
	return port, nil
}

// begin waits for the machines, then starts the clock and plans the job.
func (s *session) begin(ctx context.Context, start *starting, flags []string) (err error) {
	joined := gather[joining](ctx, s.collector, s.topics.open(), time.Now().Add(s.Patience))
	if err := firstFailure(joined, func(j joining) string { return j.Failed }); err != nil {
		return err
	}
	healthy := s.healthy(s.present)
	if len(healthy) < max(1, len(s.healthy(s.Hosts))-s.MayLose) {
		return fmt.Errorf("only %d of %d machines joined within %v", len(s.present), len(s.Hosts), s.Patience)
	}
	start.Hosts, start.Witness = s.present, healthy[0]
	for _, host := range s.present {
		start.Stagers = append(start.Stagers, joined[host].Stagers...)
	}
	sleep(ctx, time.Until(time.Unix(s.StartAt, 0))-s.StartDelay)
	if s.Method.cached() {
		sleep(ctx, time.Second-time.Duration(time.Now().Add(-planPhase).Nanosecond()))
	}
	if _, err := s.shelf.counts.Counts(ctx, true); err != nil {
		return err
	}
	start.At = time.Now()
	if s.oneJob(s.Method) {
		start.Job, err = s.plan(ctx, flags)
	} else if s.Array {
		start.TaskFlags, start.Variables = flags, s.shelf.variables(s.shelf.memory)
	}
	if s.StartDelay > 0 {
		start.At = time.Now().Add(s.StartDelay)
	}
	return err
}

func (s *session) plan(ctx context.Context, flags []string) ([]byte, error) {
	dir := filepath.Join(s.Dir, "shelf")
	hosts, file := filepath.Join(dir, "hosts"), filepath.Join(dir, "job")
	if err := os.WriteFile(hosts, []byte(strings.Join(s.present, "\n")+"\n"), 0o644); err != nil {
		return nil, err
	}
	defer os.Remove(file)
	plan := []string{s.Treecache, "plan", "--hosts", hosts, "--nodes-per-host", strconv.Itoa(s.Nodes), "--ranks", strconv.Itoa(s.Ranks), "--out", file}
	plan = s.shelf.rank().behind(slices.Concat(plan, flags, s.PlanFlags, []string{"--"}))
	if _, err := output(ctx, s.shelf.variables(s.shelf.memory), plan...); err != nil {
		return nil, err
	}
	return os.ReadFile(file)
}

// follow collects each run, and returns treecache's status at the end.
func (s *session) follow(ctx context.Context, start starting) (final status.Job, failed error) {
	if s.Fault.Action != "" && s.Method.cached() {
		relaying, cancel := context.WithCancel(ctx)
		defer cancel()
		go s.relayVictim(relaying, start)
	}
	var before standin.Counts
	for run := range s.Runs {
		stop := s.standBy(ctx)
		done := gather[finishing](ctx, s.collector, s.topics.run(run), start.At.Add(s.Limit+deliveryPatience))
		after, err := s.shelf.counts.Counts(ctx, false)
		failed = errors.Join(failed, err)
		r := s.newReport(run)
		r.Bystander, err = stop()
		failed = errors.Join(failed, err)
		r.Storage, r.Prepared, before = loadOf(before, after), s.shelf.made, after
		r.Started = start.At
		r.addRun(s.Config, done)
		s.reports = append(s.reports, r)

		if s.Array && run+1 < s.Runs { // the next job comes too late for the names that storage's clients have cached
			sleep(ctx, standin.CacheTime)
		}
		start = starting{At: time.Now().Add(s.StartDelay)}
		if i := slices.IndexFunc(r.ByNode, func(n NodeRun) bool { return !n.Struck }); i >= 0 {
			start.Witness = r.ByNode[i].Host
		}
		s.board.Post(s.topics.run(run+1), start)
	}
	if s.oneJob(s.Method) && start.Witness != "" {
		deadline := time.Now().Add(statusPatience + deliveryPatience)
		final = board.Gather[status.Job](ctx, s.board, s.topics.status(), []string{start.Witness}, deadline)[start.Witness]
	}
	return final, failed
}

func (s *session) relayVictim(ctx context.Context, start starting) {
	for _, victim := range board.Gather[status.Node](ctx, s.board, s.topics.victim(), []string{start.Witness}, start.At.Add(s.Limit)) {
		s.board.Post(s.topics.victim(), victim)
	}
}

func firstFailure[Note any](notes map[string]Note, failure func(Note) string) error {
	for _, host := range slices.Sorted(maps.Keys(notes)) {
		if why := failure(notes[host]); why != "" {
			return fmt.Errorf("%s: %s", host, why)
		}
	}
	return nil
}
