package image

import (
	"time"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/storage"
)

// Holds reports whether rec is sure to have the content of the file that is now as live says.
// If not, only reading that file can tell.
func (s *Snapshot) Holds(rec format.Record, live item.Entry) bool {
	return s.Settled(rec.Entry) && storage.Unchanged(rec.Entry, live)
}

// Settled reports whether e was at rest when it was saved, so that any later change has stamped it.
func (s *Snapshot) Settled(e item.Entry) bool {
	return e.Ctime.Sec < s.header.Clock.Sec-int64(storage.Settling/time.Second)
}

// Marks returns what the header says of the tree at the save.
func (s *Snapshot) Marks() format.Marks { return s.header.Marks }

// CanVouch reports whether the snapshot says which of its files had settled. One that an earlier release saved does not.
func (i Info) CanVouch() bool { return i.marks.Clock != item.Timestamp{} }
