// Package runs connects a `treecache run` on a cache that is running already to that cache.
//
// A run signs in on its own machine: with the launcher, or else with the agent. Its processes carry its ID, by which their errors find it.
package runs

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"kestrel.example/treecache/internal/control/verdict"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/timed"
)

const socket = "runs.socket"

const (
	// Patience is how long a silence lasts before the launcher, or the process that keeps the Book, counts as lost.
	Patience = 30 * time.Second
	// beat is how often those that work on a verdict show that they live. It may take longer than Patience, since it waits for hosts.
	beat = 5 * time.Second
	// Pause is a silence in which a beat has been missed.
	Pause = beat + 2*time.Second
)

// These are the lines that a Book sends. Any other is a failure.
const signedIn, judging, passed = "signed in", "judging", "passed"

// ErrNoWord fails a run that the launcher has not passed.
var ErrNoWord = errors.New(verdict.Failed + "this job's cache has ended, or was cut off, before it could say whether it gave any error")

// Begin has errors in this process's later children reported to it, by whoever serves dir. End returns the first of them.
// Launches says that its command is a launcher, so that all its ranks are wrapped and may be on any host.
func Begin(dir string, launches bool) (end func() error, err error) {
	conn, err := job.DialIn(dir, socket)
	if err != nil {
		return nil, fmt.Errorf("reach this job's cache: %w", err)
	}
	id := job.NewRunID()
	if end, err = signIn(conn, id, launches); err != nil {
		return nil, err
	}
	return end, os.Setenv(job.RunsVariable, string(job.RunsOf(append(job.RunsIn(os.Environ()).IDs(), id)...)))
}

func signIn(conn net.Conn, id job.RunID, launches bool) (end func() error, err error) {
	answers := bufio.NewReader(conn)
	hear := func() (line string) { // or "" for silence
		line, _ = timed.CallAwake(Patience, func() string {
			line, _ := answers.ReadString('\n')
			return strings.TrimSpace(line)
		})
		return line
	}
	_, _ = fmt.Fprintln(conn, id, launches) // or else nothing is heard
	if answer := hear(); answer != signedIn {
		return nil, errors.Join(errors.New(cmp.Or(answer, "this job's cache does not answer")), conn.Close())
	}
	return func() error {
		defer conn.Close()
		_, _ = fmt.Fprintln(conn) // a failure may have been sent before the other end closed
		for {
			switch word := hear(); word {
			case judging:
			case passed:
				return nil
			case "":
				return ErrNoWord
			default:
				return errors.New(word)
			}
		}
	}, nil
}

// A Judge follows the runs of a Book.
type Judge interface {
	// Began is told of each run, and may refuse it. Left is told when it has gone.
	Began(id job.RunID, launches bool) error
	Left(id job.RunID)
	// Ending is told that a run's command has ended. It returns nil only if the launcher has passed the run.
	Ending(id job.RunID, launches bool) error
}

// A Book has the runs that have signed in with one process. Its zero value is ready, and it is safe for concurrent use.
type Book struct {
	mu sync.Mutex // guards live
	// live has how to tell each of its failure, or nil once it has one.
	live map[job.RunID]func(failure string)
}

// Serve begins to answer Begin in dir.
func (b *Book) Serve(dir string, judge Judge) error {
	listener, err := job.ListenIn(dir, socket)
	if err != nil {
		return err
	}
	go func() {
		for {
			if conn, err := listener.Accept(); err == nil {
				go b.serve(conn, judge)
			} else { // it is out of files
				time.Sleep(time.Second / 2)
			}
		}
	}()
	return nil
}

func (b *Book) serve(conn net.Conn, judge Judge) {
	defer conn.Close()
	var id job.RunID
	var launches bool
	lines := bufio.NewReader(conn)
	if _, err := fmt.Fscanln(lines, &id, &launches); err != nil {
		return
	}
	say := func(line string) { _, _ = io.WriteString(conn, line+"\n") } // or else the run has gone
	admit := sync.OnceFunc(func() { say(signedIn) })
	b.Add(id, func(failure string) {
		admit()
		say(failure) // at once, in case this process ends first
	})
	defer judge.Left(id)
	defer b.Remove(id)
	if err := judge.Began(id, launches); err != nil {
		say(err.Error())
		return
	}
	admit()
	if _, err := lines.ReadString('\n'); err != nil {
		return
	}
	stop := WhileJudging(func() { say(judging) })
	err := judge.Ending(id, launches)
	if stop(); err != nil {
		b.Fail(id, err.Error())
	}
	if b.Remove(id) { // so a later error finds no run that would report it
		say(passed)
	}
}

// WhileJudging calls show at each beat, until stop is called.
func WhileJudging(show func()) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for timed.Sleep(ctx, beat) == nil {
			show()
		}
	}()
	return stop
}

// Add makes a run live. It is told of its first failure.
func (b *Book) Add(id job.RunID, tell func(failure string)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.live == nil {
		b.live = map[job.RunID]func(string){}
	}
	b.live[id] = tell
}

// Remove undoes Add. It reports whether the run was live, and had not failed.
func (b *Book) Remove(id job.RunID) (wasSound bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	wasSound = b.live[id] != nil
	delete(b.live, id)
	return wasSound
}

// Fail fails a run, if it is live.
func (b *Book) Fail(id job.RunID, failure string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.fail(id, failure)
}

func (b *Book) fail(id job.RunID, failure string) {
	if tell := b.live[id]; tell != nil {
		b.live[id] = nil
		tell(failure)
	}
}

// FailAll fails every live run, since one may use what another's workers have read, and nobody need look at that one's status.
// It sorts the runs of the process that has had the error by whether they are live.
func (b *Book) FailAll(of job.Runs, failure string) (live, others []job.RunID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for id := range b.live {
		b.fail(id, failure)
	}
	for _, id := range of.IDs() {
		if _, isLive := b.live[id]; isLive {
			live = append(live, id)
		} else {
			others = append(others, id)
		}
	}
	return live, others
}

// State reports whether a run is live, and whether it has then failed.
func (b *Book) State(id job.RunID) (live, failed bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	tell, live := b.live[id]
	return live, live && tell == nil
}
