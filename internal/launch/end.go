package launch

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/internal/launch/relay"
)

// A connection can fall silent with no error, so no news is not good news. Before its last word the
// launcher polls every agent, and it reaches afresh each host that does not answer.

const (
	// mostRejoined is how many hosts it reaches like that at a time.
	mostRejoined = 256
	// leftoverWait is how long ranks get to end after the command that launched them, which may just have killed them.
	leftoverWait = 2 * time.Second
)

// Stop ends the agents, which clean up after themselves. It fails if the cache gave a rank an error, or any is still running.
func (f *Fleet) Stop() error {
	if f.onSite() {
		return f.giveBack(finishWord, leftoverWait)
	}
	silent := f.poll()
	f.awaitLeftovers()
	return f.stop(silent)
}

// awaitLeftovers gives running ranks a moment to end. It reports whether any goes on in a job that has not failed.
func (f *Fleet) awaitLeftovers() (goOn bool) {
	for began := time.Now(); time.Since(began) <= leftoverWait; time.Sleep(pollEvery) {
		if running, _ := f.verdict.busy(); len(running) == 0 || f.verdict.harm() != nil {
			return false
		}
	}
	return true
}

func (f *Fleet) stop(silent []string) error {
	f.dismiss(silent, stopWord)
	f.awaitAgents()
	return f.conclude()
}

// awaitAgents gives those that have been told to end the time to clean up.
func (f *Fleet) awaitAgents() {
	timeout := time.AfterFunc(stopTime, f.kill)
	<-f.ended
	timeout.Stop()
	f.kill()
}

// Leave is Stop for a job that has been told to end, whose ranks may be saving their work. The agents serve until
// the last rank has ended. It waits about as long for that as Stop would, and they then go on without this process.
func (f *Fleet) Leave() error {
	if f.onSite() {
		return f.giveBack(leaveWord, stopTime)
	}
	return f.leave(f.poll(), leaveWord, stopTime+relay.LingerTime(len(f.hosts)))
}

func (f *Fleet) leave(silent []string, last word, patience time.Duration) error {
	f.dismiss(silent, last)
	select {
	case <-f.ended:
	case <-time.After(patience):
		f.notify("the cache goes on until its ranks have ended")
	}
	return f.conclude()
}

// Finish is Stop for a job whose command has ended by itself. Ranks that the command has
// left running, as a monitor's are, keep their cache until they end, and are not waited for.
func (f *Fleet) Finish() error {
	if f.onSite() {
		return f.giveBack(finishWord, leftoverWait)
	}
	silent := f.poll()
	if f.awaitLeftovers() {
		return f.leave(silent, leaveWord, exitGrace) // in which the word is sent
	}
	return f.stop(silent)
}

// poll returns the hosts that do not answer, of those where the job could have been harmed.
func (f *Fleet) poll() (silent []string) {
	if !f.serving.Load() {
		return nil
	}
	awaited, _ := f.tracker.partition(listening)
	close(f.polling)
	for until := time.Now().Add(stopTime); len(awaited) > 0 && time.Now().Before(until); time.Sleep(pollEvery) {
		before := len(awaited)
		if awaited, _ = f.tracker.sift(f.verdict.unheard(awaited...), listening); len(awaited) < before {
			until = time.Now().Add(stragglerWait)
		}
	}
	silent = f.verdict.unheard(f.hosts...)
	if f.allWrapped {
		f.allWrapped = !f.workersMayHaveMissed(len(silent) > 0 || f.verdict.firstGap() != "")
	}
	return slices.DeleteFunc(silent, func(host string) bool {
		hadAgent := f.tracker.reservationOf(host).RelayPort != 0
		return !hadAgent && f.allWrapped
	})
}

// dismiss gives every agent its last word: first those of the silent hosts, which serve only while the others do.
func (f *Fleet) dismiss(silent []string, last word) {
	forEach(silent, func(host string) { f.rejoin(host, last) })
	for _, host := range f.late {
		if len(f.verdict.unheard(host)) == 0 {
			f.verdict.noteGap(host, joinedLate)
		}
	}
	f.lastWord = last
	close(f.stopping)
}

// forEach calls ask for all hosts, with up to mostRejoined calls at a time.
func forEach(hosts []string, ask func(host string)) {
	var asking errgroup.Group
	asking.SetLimit(mostRejoined)
	for _, host := range hosts {
		asking.Go(func() error { ask(host); return nil })
	}
	_ = asking.Wait() // none fails
}

// rejoinScript is given an agent's directory, its newsDir, its last word, and a line that shows that the host is up.
var rejoinScript = `cd /; unset LD_LIBRARY_PATH LD_PRELOAD; echo "$3"; ` +
	isOwn("$0") + ` && "$0/` + programName + `" ` + RejoinCommand + ` "$0" "$2"; ` +
	isOwn("$1") + ` && /bin/cat "$1/` + newsFile + `" && /bin/rm -r "$1"`

func (shells) rejoin(ctx context.Context, f *Fleet, host string, last word) []byte {
	argv := []string{"/bin/sh", "-c", rejoinScript, f.Dir, newsDir(f.Dir), string(last), tagOf(f.Dir).line(message{reachable, host, ""})}
	lines, _ := f.allocation.Command(ctx, host, argv).Output() // what it says is all that counts
	return lines
}

// A presence is what a host shows when it is reached afresh.
type presence int

const (
	// unreachable hosts may be down, or only cut off.
	unreachable presence = iota
	// stalled hosts have begun to answer, and have not finished. An agent that is paused still has its mount.
	stalled
	// responsive hosts have said all that they know.
	responsive
)

// askAfresh gives w to a host's agent by a new connection, and passes each message that comes back to hear.
func (f *Fleet) askAfresh(host string, w word, hear func(message)) presence {
	ctx, cancel := context.WithTimeout(context.Background(), stopTime)
	defer cancel()
	news, found := f.transport.rejoin(ctx, f, host, w), responsive
	if ctx.Err() != nil {
		found = stalled
	}
	answered := false
	for line := range strings.Lines(string(news)) {
		if m, ok := tagOf(f.Dir).parse(strings.TrimSpace(line)); ok {
			answered = true
			hear(m)
		}
	}
	if !answered {
		return unreachable
	}
	return found
}

// rejoin gets the news of a silent host, and gives it its last word.
func (f *Fleet) rejoin(host string, last word) {
	found := f.askAfresh(host, last, func(m message) { f.judge(m) })
	if len(f.verdict.unheard(host)) == 0 {
		return
	}
	if found == responsive || found == stalled && slices.Contains(f.late, host) {
		f.verdict.noteGap(host, upWithoutCache)
	}
	if found == unreachable || !f.onSite() { // where a dead cache gives no errors
		f.verdict.noteMute(host, f.allWrapped)
	}
}

// conclude returns all that has gone wrong, and removes the launch's directories here.
func (f *Fleet) conclude() error {
	f.prefixClaim.Release()
	f.mu.Lock()
	defer f.mu.Unlock()
	if unclean := errors.Join(append(f.unclean, f.release())...); unclean != nil { // which has harmed no rank
		f.notify("%v", unclean)
	}
	return f.failure()
}
