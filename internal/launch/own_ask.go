package launch

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/hosts"
	"kestrel.example/treecache/internal/site/listener"
	"kestrel.example/treecache/internal/sys/timed"
)

// Ranks may begin on every host at once. So a host asks for the job's own cache by way of its parent in a
// tree, which passes one question at a time on, and keeps the answer. Only the top of that tree asks the voters.

const (
	// askFanIn is how many children a host has in that tree.
	askFanIn = 16
	// asksPerVoter is how often a host asks one before it tries the next, which may know better.
	asksPerVoter = 3
)

// An ownStart is how far a host knows the job's own cache to have come.
type ownStart struct {
	asking, starting singleflight.Group
	// uppers are those whom this host asks, in the order in which it will try them. Only the call in asking uses them, and counts its asks.
	uppers []upper
	asks   int
	// use is set once a starter has reached this host.
	use atomic.Pointer[FirstUse]
	// progress is when a reply last had Progresses.
	progress atomic.Pointer[time.Time]

	learning sync.Once
	decided  []byte // an ownCache, set before known is closed
	known    chan struct{}
}

// An upper is an ancestor, or a voter.
type upper struct {
	address string
	isVoter bool
}

// describe answers request.Describe.
func (s *server) describe(ctx context.Context, use FirstUse) ([]byte, error) {
	return s.own.await(&s.own.asking, func() error { return s.askUp(ctx, use) })
}

// start answers request.Start.
func (s *server) start(ctx context.Context, use FirstUse) ([]byte, error) {
	return s.own.await(&s.own.starting, func() error {
		if s.prefixIsARuns() {
			return nil
		}
		c := ownCommand(ctx, "site", StarterCommand)
		c.Stdin = bytes.NewReader(job.Encode(use.completed(s.job.ID)))
		_, err := OutputOf(c, os.Stderr)
		return err
	})
}

// endStarter gives any starter a moment to clear its directory away, and calls kill. It then waits for it
// to die, since until then it has that directory locked.
func (o *ownStart) endStarter(kill func()) {
	wait := func() {
		timed.Receive(o.starting.DoChan("", func() (any, error) { return nil, nil }), time.Second) //nolint:nilnil // none is running
	}
	wait()
	kill()
	wait()
}

// await returns what has been decided, which find may bring about. It returns nil rather than keep a caller waiting for too long.
func (o *ownStart) await(calls *singleflight.Group, find func() error) ([]byte, error) {
	var err error
	if !timed.IsClosed(o.known) {
		select {
		case <-o.known:
		case found := <-calls.DoChan("", func() (any, error) { return nil, find() }):
			err = found.Err
		case <-time.After(listener.AnswerTime / 2):
		}
	}
	if timed.IsClosed(o.known) {
		return o.decided, nil
	}
	return nil, err
}

// askUp goes by the first upper that answers. It moves the silent ones last, and a voter that fails or is slow.
func (s *server) askUp(ctx context.Context, use FirstUse) error {
	o := &s.own
	if o.uppers == nil {
		o.uppers = s.findUppers(ctx)
	}
	for range o.uppers {
		first, question := o.uppers[0], request{Describe: &use}
		if first.isVoter {
			question = request{Start: &use}
		}
		var r reply
		err := s.call(ctx, first.address, question, &r)
		if r.Progresses {
			o.asks = 0
			o.progress.Store(new(time.Now()))
		}
		if o.asks++; err != nil || first.isVoter && (r.Failure != "" || o.asks >= asksPerVoter) {
			o.uppers, o.asks = append(o.uppers[1:], first), 0
		}
		switch {
		case err != nil:
			continue
		case r.Failure != "":
			return errors.New(r.Failure)
		case r.Answer != nil:
			s.learn(r.Answer)
		}
		break
	}
	return nil // even if none has answered, since their prologs may be late. The site helper bounds the wait
}

// locate returns the job's hosts, with the addresses of those named. It runs on every host, so it spares the scheduler if the names resolve.
func (s site) locate(ctx context.Context, names ...string) Allocation {
	a := s.hosts
	if _, err := net.DefaultResolver.LookupHost(ctx, names[len(names)-1]); err != nil {
		a.Addresses = hosts.NodeAddresses(ctx, strings.Join(names, ","))
	}
	return a
}

func (s *server) findUppers(ctx context.Context) (uppers []upper) {
	all := s.hosts.Names()
	var ancestors []string
	for i := slices.Index(all, s.job.Host) / askFanIn; i > 0; i /= askFanIn {
		ancestors = append(ancestors, all[i])
	}
	hosts := slices.Concat(ancestors, listener.Voters(all))
	a := s.locate(ctx, hosts...)
	for i, host := range hosts {
		uppers = append(uppers, upper{a.Address(host), i >= len(ancestors)})
	}
	return uppers
}

// learn is given the ownCache that has been decided. Every voter then calls on the late hosts, since the starter may be lost.
func (s *server) learn(decided []byte) {
	s.own.learning.Do(func() {
		s.own.decided = decided
		close(s.own.known)
		if own, err := job.Decode[ownCache](decided); err == nil && s.voter != nil { // or else those who ask say so
			for _, address := range own.Late {
				go s.invite(address)
			}
		}
	})
}

// invite tries, less and less often, until the host at address has been told to join.
func (s *server) invite(address string) {
	const longest = 30 * time.Second
	for delay := listener.BeatInterval; ; delay = min(delay*3/2, longest) {
		time.Sleep(delay)
		if s.call(context.Background(), address, request{Join: true}, new(bool)) == nil {
			return
		}
	}
}
