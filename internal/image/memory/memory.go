// Package memory reads what earlier launches kept of their software.
//
// A memory is a directory on shared storage. Its segments are saved snapshots of "/"
// in which all that launches did not use is marked as denied. Beside them lies each
// program's trace. A job reads these files through its cache like any others,
// so they cross the network compressed, and the limit on fetches covers them.
// A centre's saved snapshots of the software are further segments, which no launch writes.
//
// Nothing in a memory is trusted to be current. Attributes and listings always come from
// live storage, and a record's content is used only if the attributes show that it is
// unchanged. So a memory that is old, damaged or gone costs only time.
//
// Package remember, in the root, writes memories.
package memory

import (
	"context"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/view"
)

// Patience returns how long a job waits for its memory before it does without.
func Patience(spec *job.Spec) time.Duration { return spec.Patience() / 5 }

// A Memory is the segments that a job found at its start, newest first.
type Memory []*Segment

// A Segment is one file of a memory. It is safe for concurrent use.
type Segment struct {
	*image.Snapshot
	File string
	// Whole says that it is a centre's, and so has all of its tree, whatever was used.
	Whole bool
	// validated marks the records that live storage has matched, and used adds up their content.
	validated []atomic.Bool
	used      atomic.Int64
	// exact marks those of them that have every attribute as storage does.
	exact []atomic.Bool
	// dirs holds the record number of each directory that has been walked to.
	dirs sync.Map
}

// Names returns the names in m's directory. If that fails, planning or the root says why.
func Names(ctx context.Context, live view.Node, m job.Memory) (names item.Listing) {
	if dir, err := view.Resolve(ctx, live, m.Dir); m.Dir != "" && err == nil {
		names, _ = dir.List(ctx)
	}
	return names
}

// Open opens the segments of m. Its error is about those that it leaves out.
func Open(ctx context.Context, live view.Node, m job.Memory) (Memory, error) {
	if len(m.Dirs) == 0 { // saved snapshots have all of the software
		return nil, nil
	}
	var files []string
	for _, n := range slices.Backward(Names(ctx, live, m)) {
		if path.Ext(n.Name) == path.Ext(SegmentName) {
			files = append(files, path.Join(m.Dir, n.Name))
		}
	}
	files = append(files, m.Snapshots...)
	segments := make(Memory, len(files))
	var opens errgroup.Group
	for i, file := range files {
		opens.Go(func() (err error) {
			segments[i], err = openSegment(ctx, live, file, slices.Contains(m.Snapshots, file))
			return err
		})
	}
	err := opens.Wait()
	return slices.DeleteFunc(segments, func(s *Segment) bool { return s == nil }), err
}

// OpenSegment opens a segment that a launch has written.
func OpenSegment(ctx context.Context, live view.Node, file string) (*Segment, error) {
	return openSegment(ctx, live, file, false)
}

func openSegment(ctx context.Context, live view.Node, file string, whole bool) (*Segment, error) {
	if _, err := ownFile(ctx, live, file); err != nil && !whole {
		return nil, err
	}
	s, err := image.Open(ctx, live, file)
	if err != nil {
		return nil, err
	}
	records := s.Manifest().Records()
	return &Segment{Snapshot: s, File: file, Whole: whole, validated: make([]atomic.Bool, records), exact: make([]atomic.Bool, records)}, nil
}

// ownFile finds a regular file, unless anyone but the user could have written it.
func ownFile(ctx context.Context, live view.Node, file string) (view.Node, error) {
	node, err := view.Resolve(ctx, live, file)
	if err != nil {
		return nil, err
	}
	if e := node.Entry(); !e.IsFile() || int(e.UID) != os.Geteuid() || e.Mode&0o022 != 0 {
		return nil, fmt.Errorf("%q is not a file of the user's own", file)
	}
	return node, nil
}

// ReadFile returns a program's trace, through a job's view of live storage.
func ReadFile(ctx context.Context, live view.Node, file string) ([]byte, error) {
	node, err := ownFile(ctx, live, file)
	if err != nil {
		return nil, err
	}
	const longest = 256 << 20
	if e := node.Entry(); e.Size > longest || time.Since(time.Unix(e.Mtime.Sec, 0)) > TraceLife {
		return nil, fmt.Errorf("%q is too old or too large", file)
	}
	content := make([]byte, node.Entry().Size)
	return content, node.ReadAt(ctx, content, 0)
}

// SavedOrder returns the order of use of the software in dirs that a centre's snapshots were saved with.
func (m Memory) SavedOrder(dirs []string) (order []item.Key) {
	seen := map[string]bool{}
	for _, s := range m {
		for _, chunk := range s.Order() {
			number, _ := s.find(chunk.Path)
			if !job.WithinAny(chunk.Path, dirs) {
				continue
			}
			if !seen[chunk.Path] {
				seen[chunk.Path], order = true, append(order, item.EntryOf(chunk.Path))
			}
			if s.Manifest().Record(number).Entry.Size > item.ChunkSize {
				order = append(order, chunk)
			}
		}
	}
	return order
}

// Used returns the files of the segments whose content belongs mostly to the records validated so far.
func (m Memory) Used() (files []string) {
	for _, s := range m {
		if 2*s.used.Load() >= s.Manifest().StreamLength() {
			files = append(files, s.File)
		}
	}
	return files
}

// A Record is what one segment has of a path.
type Record struct {
	format.Record
	segment *Segment
	number  int
}

// Records are those of one path, newest first.
type Records []Record

// Find returns the records of a path, newest first. A launch may have added to what an
// earlier one held of a file, so several can be current.
func (m Memory) Find(name string) (found Records) {
	for _, s := range m {
		if number, ok := s.find(name); ok {
			if rec := s.Manifest().Record(number); rec.Denied&format.DenyStat == 0 && s.Settled(rec.Entry) {
				found = append(found, Record{rec, s, number})
			}
		}
	}
	// A segment that has joined others is newer than what it holds.
	slices.SortStableFunc(found, func(a, b Record) int { return b.Entry.Ctime.Compare(a.Entry.Ctime) })
	return found
}

func (s *Segment) find(name string) (number int, ok bool) {
	if name == s.Dir() || name == "/" {
		return 0, name == s.Dir()
	}
	slash := strings.LastIndexByte(name, '/')
	dir := name[:max(slash, 1)]
	if known, walked := s.dirs.Load(dir); walked {
		number = known.(int)
	} else if number, ok = s.find(dir); ok {
		s.dirs.Store(dir, number)
	} else {
		return 0, false
	}
	return s.Manifest().Child(number, name[slash+1:])
}

// HasFile reports whether any is of a regular file, current or not.
func (all Records) HasFile() bool { return slices.ContainsFunc(all, isFile) }

func isFile(r Record) bool { return r.Entry.IsFile() }

// Validate returns those that are current, given the path's entry on live storage. It uses all up.
func (all Records) Validate(live item.Entry) Records {
	current := slices.DeleteFunc(all, func(r Record) bool { return !r.segment.Holds(r.Record, live) })
	for _, r := range current {
		if !r.segment.validated[r.number].Swap(true) {
			r.segment.used.Add(min(int64(len(r.Chunks()))*item.ChunkSize, r.Entry.Size))
		}
	}
	if len(current) > 0 && current[0].Entry == live { // last, since whoever sees this relies on all the marks above
		current[0].segment.exact[current[0].number].Store(true)
	}
	return current
}

// Chunks returns the indexes of the chunks that launches are known to have used: those that r holds, if a launch wrote it.
func (r Record) Chunks() (held []uint32) {
	if r.segment.Whole {
		return nil
	}
	var off int64
	for _, x := range r.Extents {
		for ; off < x.End; off += item.ChunkSize {
			if x.Start != format.Hole {
				held = append(held, uint32(off/item.ChunkSize))
			}
		}
	}
	return held
}

// A span is a range of a segment's stream.
type span struct {
	*Segment
	start, length int64
}

// locate finds the content of an entry, a chunk or a piece in the first of records to hold it.
func locate(records []Record, key item.Key) (span, bool) {
	off, length := key.Range()
	for _, r := range records {
		if key.Kind == item.KindEntry && r.Entry.Size <= item.ChunkSize {
			length = r.Entry.Size
		}
		for run := range format.Runs(r.Extents, off, length) {
			if run.Start != format.Hole && run.Length == min(length, r.Entry.Size-off) {
				return span{r.segment, run.Start, run.Length}, true
			}
		}
	}
	return span{}, false
}

// chunks returns the chunks of the segment's file that s is decoded from.
func (s span) chunks() (keys []item.Key) {
	from, to := s.Manifest().Stored(s.start, s.length)
	for index := from / item.ChunkSize; index*item.ChunkSize < to; index++ {
		keys = append(keys, item.ChunkOf(s.File, uint32(index)))
	}
	return keys
}

// Sources returns the items that nodes ask for in place of key, if its file is unchanged.
func (m Memory) Sources(key item.Key) (keys []item.Key) {
	records := m.Find(key.Path)
	if key.Kind == item.KindEntry && records.HasFile() {
		keys = append(keys, item.StatOf(key.Path))
	}
	if s, ok := locate(records, key); ok {
		keys = append(keys, s.chunks()...)
	}
	if keys == nil {
		return []item.Key{key}
	}
	return keys
}
