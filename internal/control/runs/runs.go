// Package runs connects a `treecache run` on a cache that is running already to that cache.
//
// A run signs in on its own machine: with the launcher, or else with the agent. Its processes carry its ID, by which their errors find it.
package runs

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/treecache/internal/control/verdict"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/timed"
)

const socket = "runs.socket"

// Patience bounds an agent's wait for the launcher's verdict on a run. The launcher may first have to wait for a host, and then to ask it afresh.
const Patience = 30 * time.Second

// Begin has errors in this process's later children reported to it, by whoever serves dir. End returns the first of them.
// Launches says that its command is a launcher, so that all its ranks are wrapped and may be on any host.
func Begin(dir string, launches bool) (end func() error, err error) {
	conn, err := job.DialIn(dir, socket)
	if err != nil {
		return nil, fmt.Errorf("reach this job's cache: %w", err)
	}
	id, answers := job.NewRunID(), bufio.NewReader(conn)
	say := func(words ...any) (answer string, inTime bool) {
		var line atomic.Pointer[string]
		go func() {
			_, _ = fmt.Fprintln(conn, words...) // a failure may have been sent before the other end closed
			text, _ := answers.ReadString('\n')
			line.Store(&text)
		}()
		if !timed.Poll(Patience+2*time.Second, func() bool { return line.Load() != nil }) {
			return "", false
		}
		return *line.Load(), true
	}
	if answer, _ := say(id, launches); answer == "" {
		return nil, errors.Join(errors.New("this job's cache does not answer"), conn.Close())
	}
	end = func() error {
		defer conn.Close()
		failure, inTime := say()
		if !inTime {
			failure = verdict.Failed + "this job's cache does not say whether it gave any error"
		}
		if failure = strings.TrimSpace(failure); failure != "" {
			return errors.New(failure)
		}
		return nil // or the launcher has ended, and since then no process has been let go on from an error
	}
	return end, os.Setenv(job.RunsVariable, string(job.RunsOf(append(job.RunsIn(os.Environ()).IDs(), id)...)))
}

// A Judge follows the runs of a Book.
type Judge interface {
	// Began is told of each run, and Left when it has gone.
	Began(id job.RunID, launches bool)
	Left(id job.RunID)
	// Ending is told that a run's command has ended. It returns once it has failed the run, or will not.
	Ending(id job.RunID, launches bool)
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
	signedIn := sync.OnceFunc(func() { _, _ = io.WriteString(conn, "\n") })
	b.Add(id, func(failure string) {
		signedIn()
		_, _ = fmt.Fprintln(conn, failure) // at once, in case this process ends first
	})
	judge.Began(id, launches)
	signedIn()
	if _, err := lines.ReadString('\n'); err == nil {
		judge.Ending(id, launches)
	}
	b.Remove(id)
	judge.Left(id)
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

// Remove undoes Add.
func (b *Book) Remove(id job.RunID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.live, id)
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
