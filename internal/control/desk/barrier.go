package desk

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kestrel.example/treecache/internal/control"
	"kestrel.example/treecache/internal/control/runs"
	"kestrel.example/treecache/internal/control/verdict"
	"kestrel.example/treecache/internal/sys/timed"
)

// A stream can fall silent with no error, so no news is not good news. Before a verdict, the launcher has every host send its state.
// It asks those that do not by way of other hosts, and if that settles nothing, by a new shell.
//
// A job ends in one order. Hosts refuse new ranks, count those that they have, and send their states: that is Poll. The launcher
// then decides whether the cache stays for any. Only after that does Dismiss let a host go, so none is taken for lost because it has left.

const (
	// answerTime is how long a barrier waits for the next answer. The last one waits only stragglerWait once it has had any.
	answerTime, stragglerWait = 10 * time.Second, 2 * time.Second
	// mostShells is how many run at a time, to hosts that may be up. mostFutileShells is that for hosts which others cannot
	// reach. Nearly all of those wait for their whole time and do nothing, so a few lost racks must not take turns.
	mostShells, mostFutileShells = 32, 512
)

// Poll is the job's last barrier. It returns when each host has sent its state, or has been found silent.
func (d *Desk) Poll(refuseRanks bool) {
	if !d.Job().Began {
		return
	}
	o := d.barrier(d.names, refuseRanks, stragglerWait)
	d.Note(func(*verdict.Job) { d.last = o.Barrier })
	if j := d.Job(); j.LacksAHost() && j.OnlyWrapped() {
		other := d.launch.RanOtherSteps(namesWhere(j, isPresent))
		d.Note(func(j *verdict.Job) { j.OtherSteps = other })
	}
	j := d.Job()
	onlyWrapped := j.OnlyWrapped()
	silent := namesWhere(j, func(h verdict.Host) bool {
		return h.Presence != control.Present && (!onlyWrapped || d.launch.HadAgent(h.Name))
	})
	d.askAfresh(silent, o, verdict.Job.Judge)
	d.Note(func(*verdict.Job) { d.offStream = silent })
}

// Dismiss gives their last orders to the hosts that have answered Poll, but not on their streams.
// It comes before the other hosts' last orders, since it goes by way of those. A host that it misses ends by itself.
func (d *Desk) Dismiss(end control.Ending) {
	d.closing.Store(true)
	d.Note(func(j *verdict.Job) { j.EndsNow = end == control.Now })
	var heads, due []string
	for _, name := range namesWhere(d.Job(), isPresent) {
		if slices.Contains(d.offStream, name) || d.isDeaf(name) {
			due = append(due, name)
		} else {
			heads = append(heads, name)
		}
	}
	o := control.Orders{Barrier: d.last, End: end}
	if len(heads) > 0 {
		answers := d.tree.Ask(d.placesOf(heads), d.placesOf(due), o)
		due = slices.DeleteFunc(due, func(name string) bool { return d.hearAnswer(name, answers) == control.Present })
	}
	for batch := range slices.Chunk(due, mostShells) {
		d.askByShells(batch, o, false)
	}
}

// HasRanks reports whether some host has any. After Poll, only those count that have answered it.
func (d *Desk) HasRanks() bool {
	return d.anyHost(func(h verdict.Host) bool { return h.Occupied && h.Barrier >= d.last })
}

// AwaitsOnlyTheDead reports whether some hosts are down, and all the others have cleaned up. The scheduler would wait long for them.
func (d *Desk) AwaitsOnlyTheDead() bool {
	isDown := func(h verdict.Host) bool { return h.Presence == control.Down }
	return d.anyHost(isDown) && !d.anyHost(func(h verdict.Host) bool {
		return !h.Ended && !isDown(h) && !h.WasBare && d.launch.HadAgent(h.Name)
	})
}

// anyHost calls match with d.mu held.
func (d *Desk) anyHost(match func(verdict.Host) bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(d.job.Hosts, match)
}

func isPresent(h verdict.Host) bool { return h.Presence == control.Present }

func namesWhere(j verdict.Job, match func(verdict.Host) bool) (names []string) {
	for _, h := range j.Hosts {
		if match(h) {
			names = append(names, h.Name)
		}
	}
	return names
}

// current returns the orders, but for their Rulings.
func (d *Desk) current() control.Orders {
	d.posting.Lock()
	defer d.posting.Unlock()
	return d.orders
}

// barrier begins one. It returns its orders once hosts have answered on their streams, or none has for patience.
func (d *Desk) barrier(hosts []string, refuseRanks bool, patience time.Duration) (posted control.Orders) {
	d.post(func(o *control.Orders) {
		o.Barrier++
		o.RefuseRanks = o.RefuseRanks || refuseRanks
		posted = control.Orders{Barrier: o.Barrier, RefuseRanks: o.RefuseRanks}
	})
	awaited := d.launch.Attached(hosts)
	progresses := func() bool {
		before := len(awaited)
		awaited = d.launch.Attached(d.unheard(awaited, posted.Barrier))
		return len(awaited) < before || d.closing.Load()
	}
	for limit := answerTime; len(awaited) > 0 && !d.closing.Load() && timed.Poll(limit, progresses); limit = patience {
		time.Sleep(timed.Tick)
	}
	return posted
}

func (d *Desk) unheard(hosts []string, barrier uint64) []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(hosts), func(name string) bool { return d.job.Hosts[d.places[name]].Barrier >= barrier })
}

// checkUpTo returns once a barrier is over that has that number or a later one. Runs share barriers, so that the launcher
// gets no more than 20,000 answers a second. A host that has not answered afresh gets only a glance, until it speaks.
func (d *Desk) checkUpTo(wanted uint64) {
	const eachHost, shortest = 50 * time.Microsecond, 50 * time.Millisecond
	d.checking.Lock()
	defer d.checking.Unlock()
	for d.current().Passed < wanted && !d.closing.Load() {
		time.Sleep(max(time.Duration(len(d.names))*eachHost, shortest) - time.Since(d.checkBegan))
		d.checkBegan = time.Now()
		var due, silent []string
		d.Note(func(j *verdict.Job) {
			due = namesWhere(*j, func(h verdict.Host) bool { return h.Presence == control.Unknown || h.Presence == control.Untried })
			silent = namesWhere(*j, func(h verdict.Host) bool { return h.Presence == control.Down || h.Presence == control.Stalled })
		})
		stop := runs.WhileJudging(func() { d.post(func(*control.Orders) {}) })
		o := d.barrier(due, false, answerTime)
		if !d.closing.Load() {
			d.askAfresh(d.unheard(due, o.Barrier), o, judgeAnyRun)
			d.glanceAt(silent, o)
		}
		if stop(); d.closing.Load() { // hosts may have left before they were asked
			return
		}
		gap := ""
		if err := judgeAnyRun(d.jobAt(o.Barrier)); err != nil {
			gap = err.Error()
		}
		d.post(func(now *control.Orders) { now.Passed, now.Gap = o.Barrier, gap })
	}
}

func judgeAnyRun(j verdict.Job) error { return j.JudgeRun("", false) }

// glanceAt looks whether hosts that were silent are up again. One that has rebooted has no agent, and so would never say.
func (d *Desk) glanceAt(silent []string, o control.Orders) {
	if len(silent) == 0 {
		return
	}
	j := d.jobAt(o.Barrier)
	if !j.MindsGaps() {
		return
	}
	rand.Shuffle(len(silent), func(a, b int) { silent[a], silent[b] = silent[b], silent[a] }) // a glance reaches only some hundreds
	answers := d.tree.Glance(d.placesOf(append(namesWhere(j, isPresent), silent...)), d.placesOf(silent), o)
	refusing := slices.DeleteFunc(silent, func(name string) bool { return d.hearAnswer(name, answers) != control.Gone })
	d.settle(refusing[:min(len(refusing), mostShells)], o, false, true)
}

// hearAnswer takes a host's state from answers, if that has it, and returns what the host has shown.
func (d *Desk) hearAnswer(name string, answers map[int]control.Answer) control.Presence {
	a := answers[d.places[name]]
	if a.Presence == control.Present {
		d.Hear(name, a.State)
	}
	return a.Presence
}

// askAfresh gives o to hosts whose streams are silent. It gives up once judge fails those that it has asked, since the rest can mend nothing.
func (d *Desk) askAfresh(silent []string, o control.Orders, judge func(verdict.Job) error) {
	if len(silent) == 0 {
		return
	}
	j := d.jobAt(o.Barrier)
	answers := d.tree.Ask(d.placesOf(append(namesWhere(j, isPresent), silent...)), d.placesOf(silent), o)
	mindsGaps := j.MindsGaps()
	var unsettled, missed []string
	for _, name := range silent {
		switch shown := d.hearAnswer(name, answers); shown {
		case control.Present:
			d.NoteDeaf(name)
		case control.Gone, control.Unknown: // a dead agent leaves its state in a file
			unsettled = append(unsettled, name)
		default:
			d.found(name, shown, o)
			// A shell may come by another network, or through a firewall.
			if mindsGaps || j.NeedsWordFrom(j.Hosts[d.places[name]]) {
				missed = append(missed, name)
			}
		}
	}
	inBatches := func(hosts []string, size int, wereFound bool) {
		for batch := range slices.Chunk(hosts, size) {
			d.settle(batch, o, mindsGaps, wereFound)
			asked := d.jobAt(o.Barrier)
			asked.Hosts = slices.DeleteFunc(asked.Hosts, func(h verdict.Host) bool { return !slices.Contains(batch, h.Name) })
			if judge(asked) != nil {
				return
			}
		}
	}
	var asking sync.WaitGroup
	asking.Go(func() { inBatches(missed, mostFutileShells, true) })
	inBatches(unsettled, mostShells, false)
	asking.Wait()
}

// settle records what shells find on hosts. With wereFound, a shell that proves nothing leaves what is known.
func (d *Desk) settle(hosts []string, o control.Orders, mindsGaps, wereFound bool) {
	for i, shown := range d.askByShells(hosts, o, mindsGaps) {
		if shown != control.Untried || !wereFound {
			d.found(hosts[i], shown, o)
		}
	}
}

// askByShells gives o to all of hosts at once, and returns what each has shown.
//
// A shell is silent if its host is down, but also if srun or ssh itself has failed.
// So with mindsGaps, silence counts only if some shell answers meanwhile, if need be on a host that is known to be up.
func (d *Desk) askByShells(hosts []string, o control.Orders, mindsGaps bool) []control.Presence {
	var shells sync.WaitGroup
	shown, isBelieved := make([]control.Presence, len(hosts)), !mindsGaps
	if mindsGaps {
		shells.Go(func() { isBelieved = d.launch.ShellsWork(namesWhere(d.jobAt(o.Barrier), isPresent)) })
	}
	for i, name := range hosts {
		shells.Go(func() { shown[i] = d.launch.AskByShell(name, o) })
	}
	shells.Wait()
	isBelieved = isBelieved || slices.Contains(shown, control.Gone) || slices.Contains(shown, control.Stalled)
	for i := range shown {
		if shown[i] == control.Down && !isBelieved {
			shown[i] = control.Untried
		}
	}
	return shown
}

func (d *Desk) placesOf(hosts []string) (places []int) {
	for _, name := range hosts {
		places = append(places, d.places[name])
	}
	return places
}

// found records what a host has shown, unless it has answered o after all, or may just have been dismissed.
func (d *Desk) found(name string, p control.Presence, o control.Orders) {
	d.NoteHost(name, func(h *verdict.Host) {
		if h.Barrier < o.Barrier && !d.closing.Load() {
			h.Presence, h.WasBare = p, h.WasBare || p == control.Gone
		}
	})
}
