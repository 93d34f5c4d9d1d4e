package launch

import (
	"context"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"kestrel.example/treecache/internal/job"
)

// These are news of runs on the cache, and no stages.
const (
	// blamed gives an error that a process is about to get: its number on that host, the process's job.Runs, and why.
	blamed stage = "blamed"
	// These are occupied and vacant, for the ranks of the job.Runs in the detail.
	entered, left stage = "entered", "left"
	// checked answers checkUp, with its number and then as polled does.
	checked stage = "checked"
	// These give the ID of a run on the host. isClosedTo answers the second.
	runBegan, runEnding stage = "began", "ending"
)

// settleTime is how long news of a rank's end usually takes at most.
const settleTime = 200 * time.Millisecond

// A runDesk is where the launcher judges runs. Its zero value is ready.
type runDesk struct {
	book runBook

	mu    sync.Mutex // guards the rest
	hosts map[string]*hostNews
	// said has the last word on each run, as overseer.failing does.
	said map[job.RunID]bool
	// checks counts those that have been asked for. The last is sent at checkDue.
	checks   int
	checkDue time.Time
}

// hostNews is what a runDesk knows of a host.
type hostNews struct {
	hosting map[job.Runs]bool
	// These are the numbers of its latest messages.
	blamed, checked int
	trouble         string
	// gone says that its agent could not be reached afresh, and has said nothing since.
	gone bool
}

func (d *runDesk) update(host string, change func(*hostNews)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.hosts == nil {
		d.hosts = map[string]*hostNews{}
	}
	if d.hosts[host] == nil {
		d.hosts[host] = &hostNews{hosting: map[job.Runs]bool{}}
	}
	change(d.hosts[host])
}

// where returns those of hosts that match.
func (d *runDesk) where(hosts []string, match func(hostNews) bool) (found []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, host := range hosts {
		var news hostNews
		if d.hosts[host] != nil {
			news = *d.hosts[host]
		}
		if match(news) {
			found = append(found, host)
		}
	}
	return found
}

func (h hostNews) hosts(id job.RunID) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(h.hosting)), func(runs job.Runs) bool { return slices.Contains(runs.IDs(), id) })
}

// takeRuns begins to answer Cache.BeginRun.
func (f *Fleet) takeRuns() error {
	f.announceBatchJob()
	f.runs.book.removed = func(id job.RunID) {
		f.runs.mu.Lock()
		failing := f.runs.said[id]
		if f.runs.mu.Unlock(); failing { // it may have left ranks running
			f.sayOfRun(id, false, "")
		}
	}
	return serveRuns(f.launcherDir(), &f.runs.book, func(id job.RunID, launches bool) (end func()) {
		since := 0
		if !launches {
			since = f.checkHosts()
		}
		return func() { f.judgeRun(id, since) }
	})
}

// announceUse keeps telling the agents which hosts have been heard to be used, at longer and longer intervals.
// It is for a command whose ranks need not be wrapped. See verdict.noteMute.
func (f *Fleet) announceUse() {
	for told, pause := 0, settleTime; told < len(f.hosts); {
		select {
		case <-f.stopping:
			return
		case <-f.verdict.moreUsed:
		}
		time.Sleep(pause)
		pause *= 2
		unused := new(big.Int)
		f.verdict.mu.Lock()
		for node, host := range f.nodeHosts {
			if !f.verdict.used[host] {
				unused.SetBit(unused, node, 1)
			}
		}
		told = len(f.verdict.used)
		f.verdict.mu.Unlock()
		f.bulletin.post(awaitsWord, unused.Text(big.MaxBase), "")
	}
}

// sayOfRun tells the agents whether a run will fail for the errors that they send, unless they know.
func (f *Fleet) sayOfRun(id job.RunID, failing bool, failure string) {
	d := &f.runs
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.said == nil {
		d.said = map[job.RunID]bool{}
	}
	if was, known := d.said[id]; !known || was != failing {
		d.said[id] = failing
		f.bulletin.post(map[bool]topic{true: willFail, false: isClosedTo}[failing], id, failure)
	}
}

// judgeForRuns notes m if it is news of runs, and reports whether it is.
func (f *Fleet) judgeForRuns(m message) bool {
	first, rest, _ := strings.Cut(m.detail, " ")
	number, _ := strconv.Atoi(first) // where there is one
	switch id := job.RunID(first); m.stage {
	case blamed:
		var isNew bool
		f.runs.update(m.host, func(h *hostNews) { isNew, h.blamed = number > h.blamed, max(number, h.blamed) })
		if runs, why, _ := strings.Cut(rest, " "); isNew {
			f.blame(job.Runs(runs), m.host, why)
		}
	case entered:
		f.runs.update(m.host, func(h *hostNews) { h.hosting[job.Runs(first)] = true })
	case left:
		f.runs.update(m.host, func(h *hostNews) { delete(h.hosting, job.Runs(first)) })
	case checked:
		f.runs.update(m.host, func(h *hostNews) { h.checked, h.trouble, h.gone = max(number, h.checked), rest, false })
	case runBegan:
		f.runs.book.add(id, func(failure string) { f.sayOfRun(id, true, failure) })
	case runEnding:
		go func() {
			f.judgeRun(id, 0)
			f.runs.book.remove(id)
			f.sayOfRun(id, false, "")
		}()
	default:
		return false
	}
	return true
}

// blame fails the runs that are live at an error, and only then lets its process have it.
func (f *Fleet) blame(runs job.Runs, host, why string) {
	f.judge(message{harmed, host, why})
	live, others := f.runs.book.failAll(host+": "+why, runs.IDs()...)
	for _, id := range live {
		f.sayOfRun(id, true, "")
	}
	for _, id := range others { // it has ended, or is known only to its own host
		f.sayOfRun(id, false, host+": "+why)
	}
	f.sayOfRun(launchersRun, len(f.command) > 0, "")
}

// checkHosts has every agent send a checked message soon, and returns its number. Runs share one, so that
// the launcher gets no more than 20,000 answers a second.
func (f *Fleet) checkHosts() (number int) {
	const eachHost = 50 * time.Microsecond
	d := &f.runs
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Until(d.checkDue) <= 0 {
		wait := max(time.Until(d.checkDue.Add(time.Duration(len(f.hosts))*eachHost)), 0)
		d.checks, d.checkDue = d.checks+1, time.Now().Add(wait)
		next := d.checks
		time.AfterFunc(wait, func() { f.bulletin.post(checkUp, next, "") })
	}
	return d.checks
}

// judgeRun returns once all errors of a run have been heard of. It fails the run for any host that cannot vouch for it.
//
// A host's news comes in order, so one that has told of the end of the run's ranks has no more to say. But if its ranks
// need not be wrapped, since is the number of a check at its start, and every host in use that answered that is asked.
func (f *Fleet) judgeRun(id job.RunID, since int) {
	d := &f.runs
	isDecided := func() bool { _, failed := d.book.state(id); return failed || f.isStopping() }
	awaited := f.hosts
	within(settleTime, func() bool {
		awaited = d.where(awaited, func(h hostNews) bool { return h.hosts(id) })
		return len(awaited) == 0
	})
	concerned := d.where(f.hosts, func(h hostNews) bool { return h.hosts(id) })
	var outOfTouch []string
	if since > 0 {
		concerned = append(concerned, d.where(f.verdict.usedHosts(), func(h hostNews) bool { return h.checked >= since && h.trouble == "" && !h.hosts(id) })...)
		_, outOfTouch = f.tracker.partition(listening)
		outOfTouch = slices.DeleteFunc(outOfTouch, func(host string) bool {
			return f.tracker.reservationOf(host).RelayPort == 0 || slices.Contains(concerned, host)
		})
		outOfTouch = d.where(outOfTouch, func(h hostNews) bool { return !h.gone })
	}
	if len(concerned)+len(outOfTouch) == 0 || isDecided() {
		return
	}

	number := f.checkHosts()
	isSilent := func(h hostNews) bool { return h.checked < number }
	awaited = concerned
	awakeWithin(stopTime, func() bool {
		awaited, _ = f.tracker.sift(d.where(awaited, isSilent), listening)
		return len(awaited) == 0 || isDecided()
	})
	if silent := append(d.where(concerned, isSilent), outOfTouch...); !isDecided() {
		var asking sync.WaitGroup
		for _, host := range silent[:min(len(silent), mostRejoined)] {
			asking.Go(func() { f.askAfresh(host, number) })
		}
		asking.Wait()
	}
	if lost := d.where(concerned, func(h hostNews) bool { return isSilent(h) || h.trouble != "" }); len(lost) > 0 && !isDecided() {
		d.book.fail(f.lostInUse(lost[0]).Error(), id)
	}
}

// askAfresh gets a host's answer to a check by a new connection.
func (f *Fleet) askAfresh(host string, number int) {
	ctx, cancel := context.WithTimeout(context.Background(), stopTime)
	defer cancel()
	news := f.transport.rejoin(ctx, f, host, newsWord)
	f.runs.update(host, func(h *hostNews) { h.gone = true })
	for line := range strings.Lines(string(news)) {
		if m, ok := tagOf(f.Dir).parse(strings.TrimSpace(line)); ok {
			if _, trouble, _ := strings.Cut(m.detail, " "); m.stage == checked {
				m.detail = fmt.Sprint(number, " ", trouble)
			}
			f.judge(m)
		}
	}
}
