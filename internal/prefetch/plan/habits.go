package plan

import (
	"slices"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/prefetch/trace"
)

const (
	// lasting is how many whole directories make a habit, since among thousands of nodes some will meet a few by chance.
	lasting = 8
	// A directory of software counts once more for each usualDir files.
	usualDir = 16
	// away is the fewest uses elsewhere by which ranks have left a directory.
	away = 16
	// neverRead is the least of habits.reads: ranks have looked files up, and left them unread.
	neverRead = -2
	// manyDirs is more than it takes to reach a program's first files.
	manyDirs = 16
	// In a shuffled order ranks wait for each file, and not each directory, so they earn more slowly.
	// A saved file costs storage next to nothing.
	liveLead, shuffledLead, savedLead = 4, 8, 32
	// dirLead directories may be listed for each that ranks enter, but only mostListedAhead beyond
	// those, since every node keeps what is listed until the job ends.
	dirLead, mostListedAhead = 8, 8192
)

// habits are how ranks have used the directories of one tree.
type habits struct {
	// top is where the tree begins, or nil for all that lies around software.
	top *directory
	// used counts the files that were used, and offered all files of their directories.
	used, offered int
	// Of the files used, foreseen were named by code or a trace, and belated are others, in directories that ranks had come back to.
	foreseen, belated int
	// step is that of the trace whose gate ranks passed last.
	step *step
	// latest is the directory of the latest use, and run how many in a row were in it. Whole counts the directories of several files that are all used.
	latest     *directory
	run, whole int
	// reads is above 0 while ranks read the files that they look up: the small ones, and the large.
	reads [2]int
	// guesses counts the files that were guessed, and unused the bytes of those that wait to be used.
	guesses int
	unused  int64
	// hugeNames counts the names of huge directories that guesses go by. The top's habits count for all trees.
	hugeNames int
	// entered counts the directories that ranks have entered, and fruitful those that were on their way to a file.
	entered, fruitful int
	sweeps            [kinds]sweep
}

// wholesale reports whether ranks use nearly every file of the directories that they visit.
func (h *habits) wholesale() bool {
	return h.whole >= convincing && 8*h.used >= 7*(h.offered-h.latest.files+h.latest.used)
}

func (h *habits) readsOf(f *file) *int {
	if f.Entry().Size > item.ChunkSize {
		return &h.reads[1]
	}
	return &h.reads[0]
}

// expectsRead reports whether ranks are likely to read f once they have looked it up.
func (h *habits) expectsRead(f *file) bool {
	if reads := *h.readsOf(f); reads > 0 || reads == neverRead {
		return reads > 0
	}
	// A snapshot's sweep gets to large files long before ranks have read one, so the small ones stand in.
	return f.dir.saved && h.wholesale() && h.reads[0] > 0
}

// noteUse notes ranks' first use of one of d's files, whose mark is m. The caller holds plan.mu.
func (h *habits) noteUse(d *directory, base string, m mark) {
	h.unused -= d.unused[base]
	delete(d.unused, base)
	if m&swept != 0 {
		h.sweeps[ofFiles].spent--
	}
	if d.used == 0 {
		h.offered += d.files
	}
	for at := d; at.parent != nil && at.habits == h && !at.fruitful; at = at.parent {
		at.fruitful = true
		h.fruitful++
	}
	if m&foreseen != 0 {
		h.foreseen++
	} else if d.revisited = d.revisited || h.hasLeft(d); d.revisited {
		h.belated++
	}
	if h.run++; h.latest != d {
		h.run = 1
	}
	d.used, h.used, h.latest = d.used+1, h.used+1, d
	if d.usedAt = h.used; d.used == d.files && d.files > 1 {
		if h.whole++; d.software { // a large one is less likely to be used whole by chance
			h.whole += d.files / usualDir
		}
	}
}

// followsTrace is told of each first use, and reports whether it is in the step of the trace that ranks have come to.
// On slow storage they get ahead of that step, which has then foreseen nothing yet. The caller holds plan.mu.
func (h *habits) followsTrace(d *directory, base string) bool {
	r := d.plan.replay.Load()
	if r == nil || d.saved {
		return false
	}
	if i, isGate := r.gates[[2]string{d.path, base}]; isGate {
		h.step = r.steps[i]
	}
	return h.step != nil && slices.ContainsFunc(h.step.uses, func(u trace.Use) bool { return u.Base == base && r.Dirs[u.Dir] == d.path })
}

// hasLeft reports whether ranks last used d long ago. In a shuffled order they come back to an early
// directory as readily as to a recent one. Ranks that go the same way at different speeds do not.
func (h *habits) hasLeft(d *directory) bool {
	return d.used > 0 && h.used-d.usedAt >= max(away, h.used/4)
}

// entered notes ranks' first lookup in d, or listing of it.
func (p *Plan) entered(d *directory) {
	if d.parent == nil || d.entered.Load() || d.entered.Swap(true) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	d.habits.entered++
	p.earn(d, ofListings)
}

// roams reports whether ranks enter many more directories than they use files, as find does, or a search along a long path.
func (h *habits) roams() bool { return h.entered-h.fruitful >= manyDirs+h.used }

// thorough reports whether ranks seem set to use all of a tree's files: they leave
// none behind in the directories that they visit, or they keep coming back for those.
func (p *Plan) thorough(h *habits) bool {
	switch {
	case 2*h.foreseen > h.used: // such a program takes what it names, and no more
		return false
	case h.whole >= lasting && h.wholesale():
		return true
	}
	return h.shuffled() && (!h.top.saved || p.SnapshotsFit)
}

// shuffled reports whether ranks keep coming back to directories of software that they had left.
func (h *habits) shuffled() bool {
	return h.top != nil && h.top.software && h.belated >= away+h.used/away
}

// lead returns how many files may be swept and unused, for each that ranks have used.
func (h *habits) lead() int {
	switch {
	case h.top != nil && h.top.saved && h.wholesale():
		return savedLead
	case h.shuffled():
		return shuffledLead
	}
	return liveLead
}

// budget returns how much a tree's sweep may have spent. A swept file that ranks use is refunded. The caller holds p.mu.
func (p *Plan) budget(h *habits, k kind) int {
	switch {
	case k == ofListings && h.roams():
		return min(dirLead*h.entered, h.entered+mostListedAhead)
	case k == ofListings, !p.thorough(h), h.unused >= p.room(h)/4*3:
		return 0
	}
	return h.lead() * h.used
}

// room returns how many bytes of a tree may be guessed and not yet used. Every node runs the same
// software, and keeps it in its page cache. But input may be dealt out among them.
func (p *Plan) room(h *habits) int64 {
	switch {
	case h.top != nil && h.top.saved && p.SnapshotsFit: // so a wrong guess evicts nothing
		return max(p.Budget, p.Memory/2)
	case h.top != nil && h.top.software:
		return max(p.Budget, min(p.Memory/3, p.Keepable/4))
	}
	return p.Budget
}
