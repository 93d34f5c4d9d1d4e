package snapshot

import (
	"kestrel.example/treecache/internal/front/erofs"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/snapshot/format"
)

// attributes turns a snapshot's records into what ranks see. That is what an
// image can show, on nodes without one too, so that all of a job's ranks agree.
type attributes struct {
	manifest *format.Manifest
	// top is the saved directory's place among the job's inodes. Any other
	// record's is its number plus offset.
	top, offset int
	// largeDirs has the sizes that are not erofs.SmallDirectory, by record.
	largeDirs map[int]int64
}

func newAttributes(m *format.Manifest) attributes {
	a := attributes{manifest: m, largeDirs: map[int]int64{}}
	for i := range m.Records() {
		if first, end := m.Children(i); first == end { // as for every file
			continue
		}
		if size := erofs.DirectorySize(m.NameLengths(i)); size != erofs.SmallDirectory {
			a.largeDirs[i] = size
		}
	}
	return a
}

// NumberApart gives the snapshots of one job distinct inode numbers. It must
// come before any use of their trees, and in the same order on every node.
func NumberApart(snapshots []*Snapshot) {
	// The tops go first, since an image has only 16 bits for its top's number.
	last := len(snapshots) - 1
	for i, s := range snapshots {
		s.shown.top, s.shown.offset = i, last
		last += s.manifest.Records() - 1
	}
}

// place returns a record's place among the job's inodes. Hard links share one.
func (a *attributes) place(number int) int {
	if number == 0 {
		return a.top
	}
	return a.offset + a.manifest.FirstName(number)
}

// entry returns what ranks see of rec, which has the given number.
func (a *attributes) entry(number int, rec *format.Record) item.Entry {
	e := rec.Entry
	if e.IsDir() {
		e.Size, e.ByName = max(erofs.SmallDirectory, a.largeDirs[number]), rec.Denied != 0
	}
	return erofs.Shown(e, a.place(number))
}

// name returns a record as its directory lists it.
func (a *attributes) name(number int) item.Name {
	rec := a.manifest.Record(number)
	return item.Name{Name: rec.Name, Ino: erofs.Inode(a.place(number)), Type: uint8(rec.Entry.Mode >> 12)}
}
