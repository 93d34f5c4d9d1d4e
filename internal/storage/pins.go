package storage

import (
	"time"

	"github.com/klauspost/compress/zstd"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
	"kestrel.example/treecache/internal/sys/symlinks"
)

// A pin is a path as it was when the job was planned. Jobs change the directories
// around them, which no later look could then validate. And what the planner has read
// is not fetched a second time.
type pin struct {
	// mount is the identity of its mount. A root that has another there ignores the pin.
	mount  string
	entry  item.Entry // zero for a miss
	listed bool
	names  item.Listing
	// content is a file's, if its entry is Inline. Of any other, the planner has read a part.
	content []byte
}

func (p pin) missing() bool { return p.entry.Mode == 0 }

// answers reports whether p spares storage any fetch of its path's listing, or of its other items.
func (p pin) answers(kind item.Kind) bool {
	if kind == item.KindListing {
		return p.listed
	}
	return p.missing() || p.entry.IsSymlink() || p.entry.Inline
}

// pinned is all that a Planner learns of storage.
type pinned struct {
	pins map[string]pin
	lags map[string]time.Duration // see clocks
	// unseenClock is clocks.unseen.
	unseenClock bool
	// spent counts the fetches of entries and listings that no pin answers.
	spent map[item.Key]int
	description
}

func (p pinned) find(name string, m *mount) (pin, bool) {
	found, ok := p.pins[name]
	return found, ok && found.mount == m.identity
}

// outdated reports whether dir, now as st says, has changed since its names were pinned.
// That may be a moment before the snapshot's instant.
func (p pinned) outdated(dir *handle, st stat) bool {
	was, ok := p.find(dir.path, dir.mount)
	return ok && was.listed && was.entry.Ctime != st.Ctime
}

// Spent returns how many fetches of key the planner has spent, or may have. It does not tell the parts of a file or a listing apart.
func (r *Reader) Spent(key item.Key) int {
	return r.pinned.spent[wholeOf(key.Path, key.Kind == item.KindListing)]
}

// A Plan is what a job's planner has seen of storage.
type Plan struct{ pins map[string]pin }

// PlanOf decodes the Pinned of a job's Config.
func PlanOf(encoded []byte) Plan { return Plan{decodePinned(encoded).pins} }

// Locate returns where name led, and the volume of what was there, if that was seen on storage.
func (p Plan) Locate(name string) (resolved string, volume uint64, onStorage bool) {
	resolved = symlinks.Resolve(name, func(step string) string { return p.pins[step].entry.Target })
	found := p.pins[resolved]
	return resolved, found.entry.Volume, !found.missing() && !isWaypoint(resolved, found.entry)
}

func wholeOf(path string, listing bool) item.Key {
	if listing {
		return item.ListingOf(path, 0)
	}
	return item.EntryOf(path)
}

func (p pinned) encode() []byte {
	w := wire.Writer(nil).Bool(p.unseenClock).Uint(uint64(len(p.lags)))
	for point, lag := range p.lags {
		w = w.Text(point).Int(int64(lag))
	}
	w = p.appendMounts(w).Uint(uint64(len(p.spent)))
	for key, fetches := range p.spent {
		w = w.Text(key.Path).Bool(key.Kind == item.KindListing).Uint(uint64(fetches))
	}
	for name, pin := range p.pins {
		w = w.Text(name).Text(pin.mount).Bytes(pin.entry.Append(nil)).Bytes(pin.content).Bool(pin.listed).Uint(uint64(len(pin.names)))
		for _, n := range pin.names {
			w = w.Text(n.Name).Uint(n.Ino).Uint(uint64(n.Type))
		}
	}
	return zstd.EncodeTo(nil, w)
}

// decodePinned trusts its input, which has come in a job file with a checksum.
func decodePinned(encoded []byte) pinned {
	p := pinned{pins: map[string]pin{}, lags: map[string]time.Duration{}, spent: map[item.Key]int{}}
	plain, _ := zstd.DecodeTo(nil, encoded)
	r := wire.NewReader(plain)
	p.unseenClock = r.Bool()
	for range r.Count() {
		p.lags[r.Text()] = time.Duration(r.Int())
	}
	p.description = readDescription(r)
	for range r.Count() {
		key := wholeOf(r.Text(), r.Bool())
		p.spent[key] = int(r.Uint())
	}
	for r.More() {
		name, found := r.Text(), pin{mount: r.Text()}
		found.entry, _ = item.Answer{Meta: r.Bytes()}.Entry()
		found.content, found.listed = r.Bytes(), r.Bool()
		for range r.Count() {
			found.names = append(found.names, item.Name{Name: r.Text(), Ino: r.Uint(), Type: uint8(r.Uint())})
		}
		p.pins[name] = found
	}
	return p
}
