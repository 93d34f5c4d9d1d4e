package plan

import (
	"context"
	"path"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/prefetch/agenda"
	"kestrel.example/treecache/internal/view"
)

// The rule for a directory: once ranks have used a few of its names in order, or have a habit of
// using directories whole, fetch the names that follow. A wrong guess takes storage's time and the
// caches' room, so the rule leads by no more than its evidence, and by no more than the budget.

const (
	// convincing is how many names in a row, or whole directories, make a pattern.
	convincing = 3
	// One guess in coldEvery is kept out of the page cache, to show whether ranks still read what they look up.
	coldEvery = 64
	// Input in files of longFile bytes is streamed. It is followed into the next file, by up to handOver.
	longFile, handOver = 8 << 20, 32 << 20
	// Storage lists about bytesPerOperation of a directory at a time. largestListed is two million names or so.
	bytesPerOperation, largestListed = 4 << 10, 64 << 20
	// Guesses go by no more than mostHugeNames of huge directories' names in all. More would not stay
	// decoded side by side, and each lookup would decode a whole listing again.
	mostHugeNames = view.MaxNames / 4 * 3
)

// A mark is what has become of a name.
type mark uint8

const (
	// used is a name that ranks have asked for, and found one that they were given. They ask again at a gate, and then it seems cold.
	used mark = 1 << iota
	found
	guessed
	// swept is a guess that may be long in coming.
	swept
	// putOff is a swept file that is left until the sweep has nothing else.
	putOff
	// loaded is a file whose content is on its way, and foreseen one that ranks are all but sure to use.
	loaded
	foreseen
	// reloaded is a loaded file that has been asked for again, since the kernel may have dropped its pages.
	reloaded
)

// usage is what has become of one directory's names.
type usage struct {
	marks       []mark // by place in the listing
	files, used int
	// size is that of the latest file that ranks found.
	size int64
	// last is the place of the latest use, and streak how many in a row followed the listing.
	last, streak int
	// ahead counts the names that are guessed and not yet used.
	ahead int
	// unused holds the bytes that were guessed of each file.
	unused  map[string]int64
	shares  [kinds]share
	cursors [kinds]cursor
	// near says that it is in its sweep's queue of that name.
	near bool
	// usedAt is how many of the tree's files had been used at the latest use, and revisited says that ranks once left and came back.
	usedAt    int
	revisited bool
	// fruitful says that ranks have used a file in it, or below it.
	fruitful bool
	// unlistedUses counts the names that were used while the listing was not known.
	unlistedUses int64
}

// mayBeFile includes symlinks, of which a Spack view is made.
func mayBeFile(n item.Name) bool {
	return n.Type == syscall.DT_REG || n.Type == syscall.DT_LNK || n.Type == syscall.DT_UNKNOWN
}

// alike reports whether ranks that go through the one kind of name would also use the other.
// Directories are told apart by their endings, as in *.dist-info.
func alike(a, b item.Name) bool {
	return mayBeFile(a) && mayBeFile(b) || a.Type == syscall.DT_DIR && b.Type == a.Type && path.Ext(a.Name) == path.Ext(b.Name)
}

// markOf returns a name's mark, or a blank one if it is not in names. The caller holds plan.mu.
func (d *directory) markOf(names item.Listing, base string) *mark {
	if d.marks == nil && names != nil {
		d.marks, d.last = make([]mark, len(names)), -1
		for _, n := range names {
			if mayBeFile(n) {
				d.files++
			}
		}
	}
	if place, ok := names.Index(base); ok {
		return &d.marks[place]
	}
	return new(mark)
}

// foresee marks a file as one that ranks are all but sure to use, and reports whether that is new.
func (p *Plan) foresee(f *file) bool { return p.mark(p.ahead, f, foreseen|loaded)&foreseen == 0 }

// mark adds to a file's mark, and returns what that was.
func (p *Plan) mark(ctx context.Context, f *file, more mark) (was mark) {
	names := f.dir.names(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	m := f.dir.markOf(names, f.name)
	if was, *m = *m, *m|more; was&(used|foreseen) == used && more&foreseen != 0 { // on slow storage ranks get there first
		f.dir.habits.foreseen++
	}
	return was
}

// used notes that a rank is looking up one of d's names.
func (p *Plan) used(d *directory, names item.Listing, place int) {
	defer agenda.Contain()
	row, base, h := names[place], names[place].Name, d.habits
	if row.Type == syscall.DT_DIR {
		d.list(base)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	m := d.markOf(names, base)
	if *m&used != 0 {
		return
	}
	if *m |= used; *m&guessed != 0 {
		d.ahead--
	}
	if h.followsTrace(d, base) {
		*m |= foreseen
	}
	if *m == used && !h.wholesale() { // or else something has seen it coming
		p.imports.Used(path.Join(d.path, base))
	}
	d.advance(names, place)
	if mayBeFile(row) {
		if h.noteUse(d, base, *m); d.used == 1 {
			d.offerNear()
		}
		p.earn(d, ofFiles)
	}
	if d.software || !mayBeFile(row) { // in input, a file's size must first show whether its neighbours would fit
		p.guess(d, names)
	}
}

// advance notes that ranks have come to a place. Their streak goes on if they have skipped nothing like it.
func (d *directory) advance(names item.Listing, place int) {
	inOrder := d.last >= 0 && place > d.last
	for i := d.last + 1; inOrder && i < place; i++ {
		inOrder = !alike(names[i], names[place]) || d.marks[i]&used != 0
	}
	if d.last, d.streak = place, d.streak+1; !inOrder {
		d.streak = 0
	}
}

// found notes that a rank has been given f.
func (p *Plan) found(ctx context.Context, f *file) {
	defer agenda.Contain()
	d, names := f.dir, f.dir.names(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	if m, reads := d.markOf(names, f.name), d.habits.readsOf(f); *m&found == 0 {
		if *m |= found; f.filled == nil {
			*reads = max(*reads-1, neverRead)
		}
	}
	if d.size = f.Entry().Size; d.marks != nil && names != nil {
		p.guess(d, names)
	}
}

// reading notes that ranks read so many more bytes of f. The trees would run dry at the end of
// a long file, so reading ahead goes on into the next. Which that is nobody knows, but a wrong
// guess costs nothing if it is read in the end.
func (p *Plan) reading(ctx context.Context, f *file, length int64) {
	defer agenda.Contain()
	d, size, read := f.dir, f.Entry().Size, f.read.Add(length)
	reaches := func(bytes int64) bool { return read-length < bytes && bytes <= read }
	window := min(size/2, handOver, p.Budget/2)
	ending := size >= longFile && reaches(size-window)
	if !ending && !reaches(size) {
		return
	}
	names := d.names(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	if reads := d.habits.readsOf(f); reaches(size) {
		*reads = min(*reads+3, 8)
	}
	if !ending || d.marks == nil || !p.mayGuess(d) {
		return
	}
	place, _ := names.Index(f.name)
	for i := 1; i < min(len(names), stepNames); i++ {
		next := (place + i) % len(names)
		if n := names[next]; d.marks[next]&(used|loaded) == 0 && mayBeFile(n) && path.Ext(n.Name) == path.Ext(f.name) {
			d.marks[next] |= loaded
			p.agenda.Add(p.agenda.Now(), func() {
				if node, err := d.child(p.ahead, n.Name); err == nil && node.Entry().IsFile() {
					node.Prefetch(0, window)
				}
			})
			return
		}
	}
}

// mayGuess reports whether d's files may be guessed. If they outgrow the caches, a wrong guess is evicted
// before it is read, and has spent a fetch. So ranks must then have gone by name for long, or for half
// of their way: even in a shuffled order, a few files follow each other. The caller holds p.mu.
func (p *Plan) mayGuess(d *directory) bool {
	return d.size*int64(d.files) <= p.Keepable || d.streak > 1 && d.streak >= min(d.used/2, lasting)
}

// guess takes a step with the names that follow the latest use in d, if few are ahead. The caller holds p.mu.
func (p *Plan) guess(d *directory, names item.Listing) {
	lead, last := 0, names[max(d.last, 0)]
	if mayBeFile(last) && d.habits.wholesale() {
		lead = stepNames
	} else if d.streak >= convincing {
		lead = min(2*d.streak, stepNames)
	}
	if h := d.habits; mayBeFile(last) && h.latest == d && h.run > 1 && h.shuffled() && p.thorough(h) && !d.saved { // the sweep would fetch them anyway
		lead = max(lead, min(h.lead()*h.run, stepNames))
	}
	if !d.software {
		lead = min(lead, int(p.Budget/max(d.size, 1))+1)
	}
	if d.last < 0 || 2*d.ahead >= lead || !p.mayGuess(d) {
		return
	}
	var step []name
	for i := 1; i < min(len(names), 8*stepNames) && d.ahead < lead; i++ {
		if next := (d.last + i) % len(names); d.marks[next]&^(swept|putOff) == 0 && alike(names[next], last) {
			if !mayBeFile(last) {
				d.list(names[next].Name)
			}
			d.marks[next] |= guessed
			step, d.ahead = append(step, name{d, names[next].Name}), d.ahead+1
		}
	}
	if len(step) > 0 {
		p.agenda.Add(p.agenda.Now(), func() { p.takeGuess(p.ahead, step) })
	}
}

// takeGuess finds names, and loads the files if ranks read such files and there is room.
func (p *Plan) takeGuess(ctx context.Context, names []name) {
	var loads []load
	for _, node := range find(ctx, names) {
		if f, ok := node.(*file); ok {
			if l, ok := p.admit(ctx, f); ok {
				loads = append(loads, l)
			}
		}
	}
	p.fill(ctx, loads)
	for _, l := range loads {
		p.mark(ctx, l.file, loaded)
	}
}

// admit counts a guessed file against the budget, and returns what to load of it.
func (p *Plan) admit(ctx context.Context, f *file) (l load, ok bool) {
	d, h, names, size := f.dir, f.dir.habits, f.dir.names(ctx), f.Entry().Size
	p.mu.Lock()
	defer p.mu.Unlock()
	m := d.markOf(names, f.name)
	room := p.room(h)
	// The same bytes of small files spare ranks far more trips.
	if s := &h.sweeps[ofFiles]; *m == swept && h.shuffled() && !d.saved && size > item.ChunkSize && h.unused+size > room/3 {
		*m, s.putOff = *m|putOff, append(s.putOff, name{d, f.name})
		return l, false
	}
	ok = h.expectsRead(f) && h.unused+size <= room && (d.software || size < longFile)
	if *m&(used|loaded) != 0 || !ok && !f.Entry().Inline {
		return l, false
	}
	if d.unused == nil {
		d.unused = map[string]int64{}
	}
	h.unused += size - d.unused[f.name]
	d.unused[f.name] = size
	if ok && item.UrgencyOf(ctx) == item.Ahead { // a sweep's load may yet be overtaken
		*m |= loaded
	}
	h.guesses++
	// A snapshot's sweep would be over before ranks came to a cold file, and they would wait for its pack to be read again.
	telling := size <= 2*item.ChunkSize && (!d.saved || item.UrgencyOf(ctx) != item.Idle)
	return load{file: f, ranges: whole(f), cold: telling && h.guesses%coldEvery == 0}, ok
}

// usedUnlisted notes the use of a name in a directory too large to be listed for a lookup. Without the
// names nothing in it can be guessed, so they are fetched once lookups have cost as much.
func (p *Plan) usedUnlisted(d *directory) {
	p.mu.Lock()
	defer p.mu.Unlock()
	d.unlistedUses++
	if size := d.Entry().Size; size <= largestListed && d.unlistedUses == max(size/bytesPerOperation, stepNames) {
		p.agenda.Add(p.agenda.Now(), func() {
			names, err := d.List(item.WithUrgency(p.ahead, item.Demand)) // the root lists no huge directory on a guess
			p.mu.Lock()
			defer p.mu.Unlock()
			if all := p.top.habits; err == nil && all.hugeNames+len(names) <= mostHugeNames {
				all.hugeNames += len(names)
				d.listed.Store(true)
			}
		})
	}
}
