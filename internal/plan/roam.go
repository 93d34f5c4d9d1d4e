package plan

import (
	"path"
	"slices"
	"syscall"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/plan/agenda"
)

// While ranks enter many more directories than they use files, as find does, or a search
// along a long path, the directories around those are listed, breadth first.

// manyDirs is more than it takes to reach a program's first files, and dirLead how
// many may be listed ahead for each that ranks enter.
const manyDirs, dirLead = 16, 8

// mostListedAhead bounds that lead, since every node keeps what is listed until the job ends.
const mostListedAhead = 8192

// roaming is how far one tree has been listed.
type roaming struct {
	// entered counts the directories that ranks have entered, and listed those that were guessed.
	entered, listed int
	// fruitful counts those that ranks have entered on their way to a file, which is no roaming.
	fruitful int
	unlisted []name
}

func (h *habits) roams() bool { return h.entered-h.fruitful >= manyDirs+h.used }

// mayList reports whether roaming has earned another listing.
func (h *habits) mayList() bool {
	return h.roams() && h.listed < min(dirLead*h.entered, h.entered+mostListedAhead)
}

// ledToFile notes that ranks have used a file in d. The caller holds plan.mu.
func (d *directory) ledToFile() {
	for h := d.habits; d.parent != nil && d.habits == h && !d.fruitful; d = d.parent {
		d.fruitful = true
		h.fruitful++
	}
}

// entered notes ranks' first lookup in d, or listing of it.
func (p *Plan) entered(d *directory) {
	if d.parent == nil || d.entered.Load() || d.entered.Swap(true) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	h := d.habits
	if h.entered++; h.roams() && d.parent.habits == h && !p.onEveryWay(d.parent.path) {
		p.agenda.Add(agenda.Later.Then(2), func() { p.explore(d.parent) })
	}
}

// onEveryWay reports whether dir lies above where the job works, and so leads to much else.
func (p *Plan) onEveryWay(dir string) bool {
	above := func(pin string) bool { return job.Within(path.Dir(pin), dir) }
	return !slices.Contains(p.Spec.Paths, dir) && slices.ContainsFunc(p.Spec.Pins, above)
}

// explore lists as many of the directories below d as roaming has earned.
func (p *Plan) explore(d *directory) {
	names, h := d.names(p.ahead), d.habits
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := 0; i < len(names) && !d.explored; i++ {
		if names[i].Type == syscall.DT_DIR {
			h.unlisted = append(h.unlisted, name{d, names[i].Name})
		}
	}
	for d.explored = true; len(h.unlisted) > 0 && h.mayList(); h.listed++ {
		next := h.unlisted[0]
		h.unlisted = h.unlisted[1:]
		next.dir.list(next.base)
		p.agenda.Add(agenda.Later.Then(2).Then(h.listed), func() {
			if sub, ok := find(p.ahead, []name{next})[0].(*directory); ok && sub.habits == h {
				p.explore(sub)
			}
		})
	}
}
