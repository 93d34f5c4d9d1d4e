package memory

import (
	"slices"

	"kestrel.example/treecache/internal/item"
)

// SavedNames returns the names that dir had when a centre saved it, if one did. They may have changed since.
func (m Memory) SavedNames(dir string) (_ item.Listing, saved bool) {
	for _, r := range m.Find(dir) {
		if r.isListed() {
			return r.names(), true
		}
	}
	return nil, false
}

// HasListing reports whether a centre has saved dir with just those names, and with the stamps that it has in live.
func (m Memory) HasListing(dir string, live item.Entry, names item.Dirents) bool {
	return slices.ContainsFunc(m.Find(dir), func(r Record) bool {
		return r.isListed() && r.segment.Holds(r.Record, live) && slices.Equal(r.names(), slices.Clone(names).Listing())
	})
}

func (r Record) isListed() bool { return r.segment.Whole && r.Entry.IsDir() && r.Denied == 0 }

func (r Record) names() (names item.Listing) {
	manifest := r.segment.Manifest()
	for child, end := manifest.Children(r.number); child < end; child++ {
		rec := manifest.Record(child)
		names = append(names, item.Name{Name: rec.Name, Ino: rec.Entry.Ino, Type: uint8(rec.Entry.Mode >> 12)})
	}
	return names
}
