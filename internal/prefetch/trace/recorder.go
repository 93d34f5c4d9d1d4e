package trace

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync"
)

const (
	// maxNames bounds a recorder's memory.
	maxNames = 1 << 21
	// longestSearch is the most bytes of misses in one use, so that a search which finds nothing can be cut too.
	longestSearch = 8 << 10
)

// A Place is the number of a use in a Recorder's trace.
type Place int

// Unrecorded is the place of a name that is left out.
const Unrecorded Place = -1

// A Recorder makes a trace. It is safe for concurrent use, and its zero value is ready.
// A nil Recorder records nothing.
type Recorder struct {
	mu     sync.Mutex // guards the fields below
	trace  Trace
	dirs   map[string]int
	places map[Name]Place
	// names counts those in trace.
	names int
	// repeats are of the earlier trace. They are copied only if a new one is made, which most launches spare.
	earlier *Trace
	repeats []repeat
	// repeated counts about how many names they have.
	repeated int
}

// A repeat is uses that came before a place.
type repeat struct {
	before int
	uses   []Use
}

func (r *Recorder) name(dir, base string) Name {
	if r.dirs == nil {
		r.dirs, r.places = map[string]int{}, map[Name]Place{}
	}
	number, known := r.dirs[dir]
	if !known {
		number = len(r.trace.Dirs)
		r.dirs[dir], r.trace.Dirs = number, append(r.trace.Dirs, dir)
	}
	return Name{number, base}
}

// Found notes that a name was found, and returns the place of its first use.
func (r *Recorder) Found(dir, base string) Place {
	if r == nil {
		return Unrecorded
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.found(dir, base)
}

func (r *Recorder) found(dir, base string) Place {
	if r.names >= maxNames {
		return Unrecorded
	}
	n := r.name(dir, base)
	place, known := r.places[n]
	if !known {
		place = Place(len(r.trace.Uses))
		r.places[n], r.trace.Uses = place, append(r.trace.Uses, Use{Name: n})
		r.names++
	}
	return place
}

// Read notes that ranges of the file at a place were read.
func (r *Recorder) Read(file Place, ranges ...Range) {
	if r == nil || file == Unrecorded {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.trace.Uses[file].add(ranges)
}

func (u *Use) add(ranges []Range) {
	if u.Read = append(u.Read, ranges...); len(u.Read) == cap(u.Read) {
		u.Read = merge(u.Read)
	}
}

// Missed notes that a name was not found.
func (r *Recorder) Missed(dir, base string) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.names < maxNames {
		r.missed(r.name(dir, base))
	}
}

func (r *Recorder) missed(n Name) {
	uses := &r.trace.Uses
	if len(*uses) == 0 || len((*uses)[len(*uses)-1].missed) > longestSearch {
		*uses = append(*uses, Use{})
	}
	last := &(*uses)[len(*uses)-1]
	last.missed = n.append(last.missed)
	r.names++
}

// Repeat notes uses of the one earlier trace which ranks have made again unseen, from the kernel's caches.
func (r *Recorder) Repeat(t *Trace, uses []Use) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.earlier, r.repeats = t, append(r.repeats, repeat{len(r.trace.Uses), uses})
	for _, u := range uses {
		r.repeated += 1 + u.MissCount()
	}
}

// Len returns about how many names have been recorded.
func (r *Recorder) Len() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.names + r.repeated
}

// IsNew reports whether enough was not repeated for the trace to be worth saving.
func (r *Recorder) IsNew() bool {
	const share = 16
	if r == nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.names <= r.repeated/share {
		return false
	}
	all, repeated := r.withRepeats() // ranks are seen to use some of those names too
	return all.names-repeated > all.names/share
}

// withRepeats returns a recorder that has seen all that r knows of, and how many names were repeated. The caller holds r.mu.
func (r *Recorder) withRepeats() (all *Recorder, repeated int) {
	if len(r.repeats) == 0 {
		return r, 0
	}
	all, from := new(Recorder), 0
	for _, again := range r.repeats {
		all.copy(&r.trace, r.trace.Uses[from:again.before])
		from, repeated = again.before, repeated+all.copy(r.earlier, again.uses)
	}
	all.copy(&r.trace, r.trace.Uses[from:])
	return all, repeated
}

// copy records some of t's uses, and returns how many names they have.
func (r *Recorder) copy(t *Trace, uses []Use) (names int) {
	for _, u := range uses {
		if u.Base != "" {
			names++
			if file := r.found(t.Dirs[u.Dir], u.Base); file != Unrecorded {
				own := &r.trace.Uses[file]
				own.add(u.Read)
				own.Unsure = own.Unsure || u.Unsure
			}
		}
		for dir, base := range t.Misses(u) {
			if names++; r.names < maxNames {
				r.missed(r.name(t.Dirs[dir], string(base)))
			}
		}
	}
	return names
}

// Trace returns what has been recorded, with each miss only once.
func (r *Recorder) Trace() *Trace {
	r.mu.Lock()
	defer r.mu.Unlock()
	r, _ = r.withRepeats()
	t := &Trace{Dirs: slices.Clone(r.trace.Dirs)}
	seed, seen := maphash.MakeSeed(), make(map[uint64]bool, r.names)
	for _, u := range r.trace.Uses {
		once := Use{Name: u.Name, Read: merge(slices.Clone(u.Read)), Unsure: u.Unsure}
		for dir, base := range t.Misses(u) {
			if hash := maphash.Bytes(seed, base) + uint64(dir); !seen[hash] {
				seen[hash], once.missed = true, Name{dir, string(base)}.append(once.missed)
			}
		}
		t.Uses = append(t.Uses, once)
	}
	return t
}

// merge sorts ranges in place, and joins those that touch.
func merge(ranges []Range) []Range {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.Offset, b.Offset) })
	merged := ranges[:0]
	for _, r := range ranges {
		if last := len(merged) - 1; last >= 0 && r.Offset <= merged[last].Offset+merged[last].Length {
			merged[last].Length = max(merged[last].Length, r.Offset+r.Length-merged[last].Offset)
		} else {
			merged = append(merged, r)
		}
	}
	return merged
}
