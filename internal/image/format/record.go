package format

import (
	"errors"
	"iter"
	"sort"
	"strings"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
)

const maxName = 255

// A Record is one name in the saved tree.
type Record struct {
	// Name is "" for the saved directory itself.
	Name   string
	Denied Denial
	// Entry never has Inline or ByName set, and Copied is not stored.
	Entry item.Entry
	// Children counts a directory's names.
	Children int
	// Extents hold a readable file's content, in order.
	Extents []Extent
}

// A Run is a range of the stream, or a hole.
type Run struct{ Start, Length int64 }

// Runs yields the pieces of a range of a file, as far as its extents go.
func Runs(extents []Extent, off, length int64) iter.Seq[Run] {
	return func(yield func(Run) bool) {
		i := sort.Search(len(extents), func(i int) bool { return extents[i].End > off })
		for ; i < len(extents) && length > 0; i++ {
			r := Run{extents[i].Start, min(length, extents[i].End-off)}
			if r.Start != Hole {
				r.Start += off
				if i > 0 {
					r.Start -= extents[i-1].End
				}
			}
			if !yield(r) {
				return
			}
			off, length = off+r.Length, length-r.Length
		}
	}
}

// A Denial is a set of things that the user who saved was not allowed to do.
type Denial uint8

// The denials.
const (
	DenyRead Denial = 1 << iota // read the file, or list the directory
	DenyStat                    // see more of the entry than a listing shows
	denials
)

// grants is how many values Entry.Granted has. It is stored above a record's denials.
const grants = 8

// An Extent is a run of a file's bytes.
type Extent struct {
	// End is the offset in the file at which the run ends, and the next begins.
	End int64
	// Start is the run's offset in the stream, or Hole.
	Start int64
}

// Hole is the Start of a run of zeros, which is not stored.
const Hole = -1

func (rec *Record) append(w wire.Writer) wire.Writer {
	e := &rec.Entry
	w = w.Text(rec.Name).Uint(uint64(rec.Denied) + uint64(e.Granted)*uint64(denials)).Uint(uint64(e.Mode)).
		Uint(e.Volume).Uint(e.Ino).Uint(uint64(e.Size)).Uint(uint64(e.Blocks)).
		Uint(uint64(e.Nlink)).Uint(uint64(e.UID)).Uint(uint64(e.GID)).Uint(uint64(e.Rdev)).
		Int(e.Mtime.Sec).Uint(uint64(e.Mtime.Nsec)).Int(e.Ctime.Sec).Uint(uint64(e.Ctime.Nsec))
	switch {
	case e.IsDir():
		w = w.Uint(uint64(rec.Children))
	case e.IsSymlink():
		w = w.Text(e.Target).Bool(e.Shared)
	case e.IsFile():
		w = w.Uint(uint64(len(rec.Extents)))
		var at int64
		for _, x := range rec.Extents {
			w, at = w.Uint(uint64(x.End-at)).Uint(uint64(x.Start+1)), x.End
		}
	}
	return w
}

// parse decodes b into rec, and reuses the memory of rec.Extents. It reports
// whether b was well formed.
func (rec *Record) parse(b []byte) bool {
	r := wire.NewReader(b)
	u32 := func() uint32 { return uint32(r.Below(1 << 32)) }
	name, access := r.Text(), Denial(r.Below(grants*int(denials)))
	*rec = Record{
		Name: name, Denied: access % denials, Extents: rec.Extents[:0],
		Entry: item.Entry{
			Granted: uint8(access / denials), Mode: u32(), Volume: r.Uint(), Ino: r.Uint(), Size: readSize(r), Blocks: readSize(r),
			Nlink: u32(), UID: u32(), GID: u32(), Rdev: u32(), Mtime: readStamp(r), Ctime: readStamp(r),
		},
	}
	switch e := &rec.Entry; {
	case e.IsDir():
		rec.Children = r.Below(MaxTable)
	case e.IsSymlink():
		e.Target, e.Shared = r.Text(), r.Bool()
	case e.IsFile():
		var at int64
		for range r.Below(len(b)) {
			at += readSize(r)
			if at > e.Size {
				return false
			}
			rec.Extents = append(rec.Extents, Extent{End: at, Start: readSize(r) - 1})
		}
	}
	return r.Close() == nil
}

// check reports why no file system could have held rec, given the stream's length.
func (rec *Record) check(stream int64) error {
	e := &rec.Entry
	var at int64
	for _, x := range rec.Extents {
		if x.End == at || x.Start != Hole && x.Start+x.End-at > stream {
			return errors.New("content outside the snapshot")
		}
		at = x.End
	}
	if rec.Denied&DenyStat != 0 {
		if rec.Children > 0 {
			return errors.New("names that could not have been listed")
		}
		return nil
	}
	switch e.Mode &^ 0o7777 {
	case syscall.S_IFREG:
		if at != e.Size && rec.Denied&DenyRead == 0 {
			return errors.New("a size that differs from its content's")
		}
	case syscall.S_IFLNK:
		if !possiblePath(e.Target) || e.Size != int64(len(e.Target)) {
			return errors.New("an impossible link target")
		}
	case syscall.S_IFDIR, syscall.S_IFIFO, syscall.S_IFSOCK, syscall.S_IFCHR, syscall.S_IFBLK:
	default:
		return errors.New("an impossible mode")
	}
	return nil
}

func possibleName(name string) bool {
	return name != "" && name != "." && name != ".." && len(name) <= maxName &&
		strings.IndexByte(name, '/') < 0 && strings.IndexByte(name, 0) < 0
}
