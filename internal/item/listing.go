package item

import (
	"slices"
	"sort"
	"strings"
	"syscall"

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

// unlisted are the directories that ZFS, CephFS, Lustre, GPFS and filers have but do not list.
var unlisted = strings.Fields(".ckpt .lustre .snap .snapshot .snapshots .zfs ~snapshot")

// RulesOut reports whether l shows that its directory has no such name.
func (l Listing) RulesOut(name string) bool {
	return l.InAnyCase(name) == "" && !slices.Contains(unlisted, name)
}

// InAnyCase returns one of l's names that differs from name at most in the case of ASCII letters, or "".
// Storage that ignores case would find it.
func (l Listing) InAnyCase(name string) string { return l.inAnyCase(name, 0) }

// inAnyCase is for names that all share the bytes before from.
func (l Listing) inAnyCase(name string, from int) string {
	if len(l) <= 1 || from == len(name) {
		if len(l) > 0 && strings.EqualFold(l[0].Name, name) {
			return l[0].Name
		}
		return ""
	}
	goingOnWith := func(b byte) string {
		first := sort.Search(len(l), func(i int) bool { return len(l[i].Name) > from && l[i].Name[from] >= b })
		count := sort.Search(len(l)-first, func(i int) bool { return l[first+i].Name[from] > b })
		return l[first:first+count].inAnyCase(name, from+1)
	}
	const caseBit = 'a' - 'A'
	b := name[from]
	if found := goingOnWith(b); found != "" || b|caseBit < 'a' || b|caseBit > 'z' {
		return found
	}
	return goingOnWith(b ^ caseBit)
}

// A Page is one KindListing item. A listing's pages hold its names in byte order, but a huge directory's hold
// them in storage's own. Its first names may be needed before the last are read, and no order may depend on timing.
type Page struct {
	Names Listing
	// Given has the same names in the page's own order, unless that is byte order.
	Given Dirents
	Last  bool
}

// MarksHuge reports whether p, which is a first page, says that names are better looked up one by one than waited for.
func (p Page) MarksHuge() bool { return len(p.Names) == 0 && !p.Last }

// ErrHuge is the error of ReadModestListing for a listing whose first page marks it as huge.
var ErrHuge = &Refusal{Errno: syscall.E2BIG}

// InOrder returns p's names as ranks are to list them.
func (p Page) InOrder() []Name {
	if p.Given != nil {
		return p.Given
	}
	return p.Names
}

// Pages encodes l as answers to KindListing keys, at least one. With last, they end their listing.
func (l Listing) Pages(last bool) []Answer { return Dirents(l).Pages(last) }

// Pages is Listing's, and keeps the order of d, which must have no name twice.
func (d Dirents) Pages(last bool) []Answer {
	const longestName = 4096 + 32
	var (
		pages []Answer
		body  wire.Writer
	)
	for _, n := range d {
		if len(body) > ChunkSize-longestName {
			pages, body = append(pages, Answer{Meta: wire.Writer(nil).Bool(false), Body: body}), nil
		}
		body = body.Text(n.Name).Uint(n.Ino).Uint(uint64(n.Type))
	}
	return append(pages, Answer{Meta: wire.Writer(nil).Bool(last), Body: body})
}

// ReadPage decodes the page that get returns for key, or returns its refusal or error.
func ReadPage(key Key, get func(Key) (Answer, error)) (Page, error) {
	a, err := get(key)
	if err == nil {
		err = a.Err()
	}
	if err != nil {
		return Page{}, err
	}
	meta, body := wire.NewReader(a.Meta), wire.NewReader(a.Body)
	names, last := Listing(nil), meta.Bool()
	for body.More() {
		names = append(names, Name{body.Text(), body.Uint(), uint8(body.Below(1 << 8))})
	}
	if meta.Close() != nil || body.Close() != nil {
		return Page{}, wire.ErrMalformed
	}
	page := Page{Names: slices.Clone(names), Last: last} // it may be kept for long, so it gets no spare room
	if !slices.IsSortedFunc(names, byName) {
		page.Given = Dirents(slices.Clone(names))
		slices.SortFunc(page.Names, byName)
	}
	return page, nil
}

// ReadListing assembles dir's listing from the pages that get returns, or
// returns the first refusal or error.
func ReadListing(dir string, get func(Key) (Answer, error)) (Listing, error) {
	return readListing(dir, get, false)
}

// ReadModestListing is ReadListing for a caller that can do without the names of a huge directory.
func ReadModestListing(dir string, get func(Key) (Answer, error)) (Listing, error) {
	return readListing(dir, get, true)
}

func readListing(dir string, get func(Key) (Answer, error), onlyIfModest bool) (Listing, error) {
	var parts []Listing
	for page := (Page{}); !page.Last; parts = append(parts, page.Names) {
		var err error
		if page, err = ReadPage(ListingOf(dir, uint32(len(parts))), get); err != nil {
			return nil, err
		} else if onlyIfModest && page.MarksHuge() {
			return nil, ErrHuge
		}
	}
	if len(parts) == 1 {
		return parts[0], nil
	}
	return Dirents(slices.Concat(parts...)).Listing(), nil
}
