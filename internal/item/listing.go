package item

import (
	"slices"
	"strings"

	"kestrel.example/treecache/internal/item/wire"
)

// A Name is one directory entry, as readdir gives it.
type Name struct {
	Name string
	Ino  uint64 // within the directory's volume
	Type uint8  // d_type, which may be DT_UNKNOWN
}

// A Listing is all of a directory's names but "." and "..", in byte order.
type Listing []Name

// Index returns name's place, and whether it is there.
func (l Listing) Index(name string) (int, bool) {
	return slices.BinarySearchFunc(l, name, func(n Name, s string) int { return strings.Compare(n.Name, s) })
}

// Find looks name up.
func (l Listing) Find(name string) (Name, bool) {
	i, ok := l.Index(name)
	if !ok {
		return Name{}, false
	}
	return l[i], true
}

// Pages encodes l as the answers to its KindListing keys, at least one.
func (l Listing) Pages() []Answer {
	const longestName = 4096 + 32
	bodies := []wire.Writer{nil}
	for _, n := range l {
		if len(bodies[len(bodies)-1]) > ChunkSize-longestName {
			bodies = append(bodies, nil)
		}
		last := &bodies[len(bodies)-1]
		*last = last.Text(n.Name).Uint(n.Ino).Uint(uint64(n.Type))
	}
	pages := make([]Answer, len(bodies))
	for i, body := range bodies {
		pages[i] = Answer{Meta: wire.Writer(nil).Uint(uint64(len(bodies))), Body: body}
	}
	return pages
}

// ReadListing assembles dir's listing from the pages that get returns, or
// returns the first refusal or error.
func ReadListing(dir string, get func(Key) (Answer, error)) (Listing, error) {
	var l Listing
	for page, pages := uint32(0), uint32(1); page < pages; page++ {
		a, err := get(ListingOf(dir, page))
		if err != nil {
			return nil, err
		}
		if err := a.Err(); err != nil {
			return nil, err
		}
		meta, body := wire.NewReader(a.Meta), wire.NewReader(a.Body)
		pages = uint32(meta.Below(1 << 32))
		for body.More() {
			l = append(l, Name{body.Text(), body.Uint(), uint8(body.Below(1 << 8))})
		}
		if meta.Close() != nil || body.Close() != nil {
			return nil, wire.ErrMalformed
		}
	}
	return slices.Clone(l), nil // a listing may be kept for long, so it gets no spare room
}
