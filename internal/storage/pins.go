package storage

import (
	"time"

	"github.com/klauspost/compress/zstd"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
)

// A pin is a path as it was when the job was planned. Jobs change the directories
// around them, which no later look could then prove. And what the planner has read
// is not fetched a second time.
type pin struct {
	// mount is the identity of its mount. A root that has another there ignores the pin.
	mount string
	entry item.Entry // zero for a miss
	// sampled says that a directory has been listed in part, which has spent one of its fetches.
	listed, sampled bool
	names           item.Listing
	// content is a file's, if its entry is Inline. Of any other, the planner has read a part.
	content []byte
}

func (p pin) missing() bool { return p.entry.Mode == 0 }

// pinned is all that a Planner learns of storage.
type pinned struct {
	pins map[string]pin
	lags map[string]time.Duration // see clocks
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

// Sampled reports whether the planner has spent a fetch on some of a file's bytes, or of a directory's names.
func (r *Reader) Sampled(path string) bool {
	p := r.pinned.pins[path]
	return p.sampled || p.entry.IsFile() && !p.entry.Inline
}

func (p pinned) encode() []byte {
	w := wire.Writer(nil).Uint(uint64(len(p.lags)))
	for point, lag := range p.lags {
		w = w.Text(point).Int(int64(lag))
	}
	w = p.appendMounts(w)
	for name, pin := range p.pins {
		w = w.Text(name).Text(pin.mount).Bytes(pin.entry.Append(nil)).Bytes(pin.content).Bool(pin.listed).Bool(pin.sampled).Uint(uint64(len(pin.names)))
		for _, n := range pin.names {
			w = w.Text(n.Name).Uint(n.Ino).Uint(uint64(n.Type))
		}
	}
	return zstd.EncodeTo(nil, w)
}

// decodePinned trusts its input, which has come in a job file with a checksum.
func decodePinned(encoded []byte) pinned {
	p := pinned{pins: map[string]pin{}, lags: map[string]time.Duration{}}
	plain, _ := zstd.DecodeTo(nil, encoded)
	r := wire.NewReader(plain)
	for range r.Count() {
		p.lags[r.Text()] = time.Duration(r.Int())
	}
	p.description = readDescription(r)
	for r.More() {
		name, found := r.Text(), pin{mount: r.Text()}
		found.entry, _ = item.Answer{Meta: r.Bytes()}.Entry()
		found.content, found.listed, found.sampled = r.Bytes(), r.Bool(), r.Bool()
		for range r.Count() {
			found.names = append(found.names, item.Name{Name: r.Text(), Ino: r.Uint(), Type: uint8(r.Uint())})
		}
		p.pins[name] = found
	}
	return p
}
