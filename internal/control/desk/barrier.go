package desk

import (
	"slices"
	"sync"
	"time"

	"kestrel.example/treecache/internal/control"
	"kestrel.example/treecache/internal/control/verdict"
	"kestrel.example/treecache/internal/sys/timed"
)

// A stream can fall silent with no error, so no news is not good news. Before a verdict, the launcher has every host send its state.
// It asks those that do not by way of other hosts, and if that settles nothing, by a new shell.

const (
	// answerTime is how long a barrier waits for the next answer. The last one waits only stragglerWait once it has had any.
	answerTime, stragglerWait = 10 * time.Second, 2 * time.Second
	// mostShells is how many run at a time.
	mostShells = 32
)

// Poll is the job's last barrier.
func (d *Desk) Poll() {
	if !d.Job().Began {
		return
	}
	last := d.barrier(d.names, stragglerWait)
	d.Note(func(*verdict.Job) { d.last = last })
	if j := d.Job(); j.LacksAHost() && j.OnlyWrapped() {
		other := d.launch.RanOtherSteps(namesWhere(j, isPresent))
		d.Note(func(j *verdict.Job) { j.OtherSteps = other })
	}
}

// DismissSilent gives their last orders to the hosts that have not answered Poll, and gets their states.
// It comes before the other hosts' last orders, since the silent ones serve only while those do.
func (d *Desk) DismissSilent(end control.Ending) {
	d.closing.Store(true)
	d.Note(func(j *verdict.Job) { j.EndsNow = end == control.Now })
	j := d.Job()
	onlyWrapped := j.OnlyWrapped()
	silent := namesWhere(j, func(h verdict.Host) bool {
		return h.Presence != control.Present && (!onlyWrapped || d.launch.HadAgent(h.Name))
	})
	d.askAfresh(silent, control.Orders{Barrier: d.last, End: end})
}

// HasRanks reports whether some host that has answered Poll has any.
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

// barrier begins one. It returns its number once hosts have answered on their streams, or none has for patience.
func (d *Desk) barrier(hosts []string, patience time.Duration) (number uint64) {
	d.post(func(o *control.Orders) {
		o.Barrier++
		number = o.Barrier
	})
	awaited := d.launch.Attached(hosts)
	progresses := func() bool {
		before := len(awaited)
		awaited = d.launch.Attached(d.unheard(awaited, number))
		return len(awaited) < before || d.closing.Load()
	}
	for limit := answerTime; len(awaited) > 0 && !d.closing.Load() && timed.Poll(limit, progresses); limit = patience {
		time.Sleep(timed.Tick)
	}
	return number
}

func (d *Desk) unheard(hosts []string, barrier uint64) []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(hosts), func(name string) bool { return d.job.Hosts[d.places[name]].Barrier >= barrier })
}

// checkUpTo returns once a barrier is over that has that number or a later one. Runs share barriers, so that the launcher
// gets no more than 20,000 answers a second. A host that has not answered afresh is not waited for again until it speaks.
func (d *Desk) checkUpTo(wanted uint64) {
	const eachHost, shortest = 50 * time.Microsecond, 50 * time.Millisecond
	d.checking.Lock()
	defer d.checking.Unlock()
	for d.current().Passed < wanted && !d.closing.Load() {
		time.Sleep(max(time.Duration(len(d.names))*eachHost, shortest) - time.Since(d.checkBegan))
		d.checkBegan = time.Now()
		var due []string
		d.Note(func(j *verdict.Job) {
			due = namesWhere(*j, func(h verdict.Host) bool { return h.Presence == control.Unknown || h.Presence == control.Untried })
		})
		number := d.barrier(due, answerTime)
		if !d.closing.Load() {
			d.askAfresh(d.unheard(due, number), control.Orders{Barrier: number})
		}
		gap := ""
		if err := d.jobAt(number).JudgeRun("", false); err != nil {
			gap = err.Error()
		}
		d.post(func(o *control.Orders) { o.Passed, o.Gap = number, gap })
	}
}

// askAfresh gives o to hosts whose streams are silent.
func (d *Desk) askAfresh(silent []string, o control.Orders) {
	if len(silent) == 0 {
		return
	}
	j := d.jobAt(o.Barrier)
	heads := append(namesWhere(j, isPresent), silent...)
	answers := d.tree.Ask(d.placesOf(heads), d.placesOf(silent), o)
	mindsGaps := j.MindsGaps()
	var unsettled, missed []string
	for _, name := range silent {
		switch a := answers[d.places[name]]; a.Presence {
		case control.Present:
			d.Hear(name, a.State)
		case control.Gone, control.Unknown: // a dead agent leaves its state in a file
			unsettled = append(unsettled, name)
		default:
			d.found(name, a.Presence, o)
			// A shell may come by another network, or through a firewall.
			if mindsGaps || j.NeedsWordFrom(j.Hosts[d.places[name]]) {
				missed = append(missed, name)
			}
		}
	}
	for batch := range slices.Chunk(append(unsettled, missed...), mostShells) {
		for i, shown := range d.askByShells(batch, o, mindsGaps) {
			if shown != control.Untried || slices.Contains(unsettled, batch[i]) { // or else what other hosts have found stands
				d.found(batch[i], shown, o)
			}
		}
		if o.End == "" { // runs cannot wait for more
			return
		}
		asked := d.jobAt(o.Barrier)
		asked.Hosts = slices.DeleteFunc(asked.Hosts, func(h verdict.Host) bool { return !slices.Contains(batch, h.Name) })
		if asked.Judge() != nil { // the rest cannot save the job, and will end by themselves
			return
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
		if h.Barrier < o.Barrier && (o.End != "" || !d.closing.Load()) {
			h.Presence, h.WasBare = p, h.WasBare || p == control.Gone
		}
	})
}
