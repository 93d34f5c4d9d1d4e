package launch

import (
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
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
	// wantsCheck asks for checks up to the number in its detail.
	wantsCheck stage = "wants"
	// These give the ID of a run on the host. isClosedTo answers the second.
	runBegan, runEnding stage = "began", "ending"
)

// settleTime is how long news of a rank's end usually takes at most.
const settleTime = 200 * time.Millisecond

// A runDesk is where the launcher judges runs. Its zero value is ready.
type runDesk struct {
	book runBook

	// checks counts those that have begun. They run one at a time, under checking, which also guards checkBegan.
	checks     atomic.Int64
	checking   sync.Mutex
	checkBegan time.Time

	mu    sync.Mutex // guards the rest
	hosts map[string]*hostNews
	// said has the last word on each run, as overseer.failing does.
	said map[job.RunID]bool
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
		return func() { f.judgeRun(id, launches) }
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
		if rest != "" {
			f.verdict.noteGap(m.host, rest)
		}
	case wantsCheck:
		go f.checkUpTo(number)
	case runBegan:
		f.runs.book.add(id, func(failure string) { f.sayOfRun(id, true, failure) })
	case runEnding:
		go func() {
			f.judgeRun(id, true)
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

// checkUpTo returns once the check with that number is over. Runs share checks, so that
// the launcher gets no more than 20,000 answers a second, and its bulletin grows slowly.
func (f *Fleet) checkUpTo(last int) {
	const eachHost, shortest = 50 * time.Microsecond, 50 * time.Millisecond
	d := &f.runs
	d.checking.Lock()
	defer d.checking.Unlock()
	for int(d.checks.Load()) < last && !f.isStopping() {
		time.Sleep(max(time.Duration(len(f.hosts))*eachHost, shortest) - time.Since(d.checkBegan))
		d.checkBegan = time.Now()
		f.check(int(d.checks.Add(1)))
	}
}

// check has every host say whether it still has its mount. A silent one is asked afresh, and is then not waited for again until it speaks.
func (f *Fleet) check(number int) {
	f.bulletin.post(checkUp, number, "")
	isDue := func(h hostNews) bool { return h.checked < number && !h.gone }
	awaited := f.hosts
	awakeWithin(stopTime, func() bool {
		awaited, _ = f.tracker.sift(f.runs.where(awaited, isDue), listening)
		return len(awaited) == 0 || f.isStopping()
	})
	if silent := f.runs.where(f.hosts, isDue); !f.isStopping() {
		forEach(silent[:min(len(silent), mostRejoined)], func(host string) { f.checkAfresh(host, number) })
	}
	failure := ""
	if err := f.gapFailure(); err != nil {
		failure = err.Error()
	}
	f.bulletin.post(checkedAll, number, failure)
}

// checkAfresh gets a host's answer to a check by a new connection.
func (f *Fleet) checkAfresh(host string, number int) {
	found := f.askAfresh(host, newsWord, func(m message) {
		if _, trouble, _ := strings.Cut(m.detail, " "); m.stage == checked {
			m.detail = fmt.Sprint(number, " ", trouble)
		}
		f.judge(m)
	})
	var gone bool
	f.runs.update(host, func(h *hostNews) { h.gone = h.checked < number; gone = h.gone })
	if gone && found == responsive && !f.isStopping() {
		f.verdict.noteGap(host, upWithoutCache)
	}
}

// judgeRun returns once all errors of a run have been heard of. It fails the run for any host that was lost under its wrapped ranks.
//
// A host's news comes in order, so one that has told of the end of the run's ranks has no more to say. But unless its
// command launches them all, a run may have used any host. Then all are asked, and it fails for any gap.
func (f *Fleet) judgeRun(id job.RunID, launches bool) {
	d := &f.runs
	hosting := f.hosts
	within(settleTime, func() bool {
		hosting = d.where(hosting, func(h hostNews) bool { return h.hosts(id) })
		return len(hosting) == 0
	})
	hosting = d.where(f.hosts, func(h hostNews) bool { return h.hosts(id) })
	if _, failed := d.book.state(id); failed || launches && len(hosting) == 0 {
		return
	}
	number := int(d.checks.Load()) + 1
	f.checkUpTo(number)
	lost := d.where(hosting, func(h hostNews) bool { return h.checked < number || h.trouble != "" })
	switch gap := f.gapFailure(); {
	case f.isStopping():
	case len(lost) > 0:
		d.book.fail(f.lostInUse(lost[0]).Error(), id)
	case gap != nil && !launches:
		d.book.fail(gap.Error(), id)
	}
}
