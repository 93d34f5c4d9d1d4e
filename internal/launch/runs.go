package launch

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/launch/cmdline"
)

// A `treecache run` on a cache that is running already signs in on its own machine: with the launcher, or else with the agent.
// Its processes carry its ID, by which their errors find it. This file has that connection. See runs_agent.go and runs_launcher.go for the rest.

const runsSocket = "runs.socket"

// runPatience bounds a run's wait for an answer. The launcher may first have to wait for a host, and then to ask it afresh.
const runPatience = 3 * stopTime

// launchersRun stands for the launcher's own command, inside of which all processes are.
const launchersRun job.RunID = "*"

// BeginRun has errors in this process's later children reported to it. End returns the first of them.
func (c Cache) BeginRun(command []string) (end func() error, err error) {
	if worksHere(command) && !c.onHost() && !c.onSite() {
		return nil, errOutsideHosts
	}
	conn, err := job.DialIn(c.launcherDir(), runsSocket)
	if err != nil {
		return nil, fmt.Errorf("reach this job's cache: %w", err)
	}
	id, answers := job.NewRunID(), bufio.NewReader(conn)
	say := func(words ...any) (answer string, inTime bool) {
		answered := make(chan struct{})
		var line string
		go func() {
			defer close(answered)
			_, _ = fmt.Fprintln(conn, words...) // a failure may have been sent before the other end closed
			line, _ = answers.ReadString('\n')
		}()
		if !awakeWithin(runPatience+stragglerWait, func() bool { return isClosed(answered) }) {
			return "", false
		}
		return line, true
	}
	_, noLauncher := cmdline.Parse(command)
	if answer, _ := say(id, noLauncher == nil); answer == "" {
		return nil, errors.Join(errors.New("this job's cache does not answer"), conn.Close())
	}
	end = func() error {
		defer conn.Close()
		failure, inTime := say()
		if !inTime {
			failure = jobFailed + "this job's cache does not say whether it gave any error"
		}
		if failure = strings.TrimSpace(failure); failure != "" {
			return errors.New(failure)
		}
		return nil // or the launcher has ended, and since then no process has been let go on from an error
	}
	return end, os.Setenv(job.RunsVariable, string(job.RunsOf(append(job.RunsIn(os.Environ()).IDs(), id)...)))
}

// awakeWithin is within, but leaves out the time for which this process is stopped. It reports whether done became true.
func awakeWithin(limit time.Duration, done func() bool) bool {
	for ; !done(); limit -= pollEvery {
		if limit <= 0 {
			return false
		}
		time.Sleep(pollEvery)
	}
	return true
}

// serveRuns answers BeginRun in dir. It calls begin for each run, and then end if its command has ended.
// Launches says that the command is a launcher, so that all its ranks are wrapped and may be on any host.
func serveRuns(dir string, book *runBook, begin func(id job.RunID, launches bool) (end func())) error {
	listener, err := job.ListenIn(dir, runsSocket)
	if err != nil {
		return err
	}
	serve := func(conn net.Conn) {
		defer conn.Close()
		var id job.RunID
		var launches bool
		lines := bufio.NewReader(conn)
		if _, err := fmt.Fscanln(lines, &id, &launches); err != nil {
			return
		}
		signedIn := sync.OnceFunc(func() { _, _ = io.WriteString(conn, "\n") })
		book.add(id, func(failure string) {
			signedIn()
			_, _ = fmt.Fprintln(conn, failure) // at once, in case this process ends first
		})
		defer book.remove(id)
		end := begin(id, launches)
		signedIn()
		if _, err := lines.ReadString('\n'); err == nil {
			end()
		}
	}
	go func() {
		for {
			if conn, err := listener.Accept(); err == nil {
				go serve(conn)
			} else { // it is out of files
				time.Sleep(exitGrace)
			}
		}
	}()
	return nil
}

// A runBook has the runs that have signed in with one process. It is safe for concurrent use.
type runBook struct {
	// removed, if set, is told of each run that ends.
	removed func(job.RunID)

	mu sync.Mutex // guards the rest
	// live has how to tell each of its failure, or nil once it has one.
	live map[job.RunID]func(failure string)
}

func (b *runBook) add(id job.RunID, tell func(failure string)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.live == nil {
		b.live = map[job.RunID]func(string){}
	}
	b.live[id] = tell
}

func (b *runBook) remove(id job.RunID) {
	b.mu.Lock()
	delete(b.live, id)
	if b.mu.Unlock(); b.removed != nil {
		b.removed(id)
	}
}

// fail fails those of ids that are live.
func (b *runBook) fail(failure string, ids ...job.RunID) (live, others []job.RunID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, id := range ids {
		tell, isLive := b.live[id]
		if !isLive {
			others = append(others, id)
			continue
		}
		if live, b.live[id] = append(live, id), nil; tell != nil {
			tell(failure)
		}
	}
	return live, others
}

// failAll fails every live run, and sorts ids as fail does. One run may use what another's workers have read, and nobody need look at that one's status.
func (b *runBook) failAll(failure string, ids ...job.RunID) (live, others []job.RunID) {
	b.mu.Lock()
	all := slices.Collect(maps.Keys(b.live))
	b.mu.Unlock()
	b.fail(failure, all...)
	return b.fail(failure, ids...)
}

// state reports whether a run is live, and whether it has then failed.
func (b *runBook) state(id job.RunID) (live, failed bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	tell, live := b.live[id]
	return live, live && tell == nil
}
