package remember

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/image/memory"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/sys/owned"
)

// A draft that has not been written for draftLife was left by a killed job.
const draftLife = 4 * segmentLife

// A store adds files to a memory and removes them, straight on storage. It keeps its own account of
// them, so as to list no directory twice. A file that it fails to remove is left to a later launch.
type store struct {
	job.Memory
	// first is the number of this job's first segment, and next that of its next.
	first, next int
	// survey fills in segments, which has their sizes by path, the user's other memories, and most.
	survey   func()
	segments map[string]int64
	others   []memory.Info
	// most is the size that the quota allows this memory, which leaves as much free as it takes.
	most int64
}

// newStore returns the store of a memory that had names at the job's start.
func newStore(m job.Memory, names item.Listing) *store {
	s := &store{Memory: m, next: 1, segments: map[string]int64{}}
	for _, n := range names {
		if number, ok := segmentNumber(n.Name); ok {
			s.next = max(s.next, number+1)
		}
	}
	s.first = s.next
	s.survey = sync.OnceFunc(func() {
		s.others, _ = memory.List(path.Dir(m.Dir), m.Dir) // writing will meet any failure
		var others []string
		for _, n := range names {
			file := path.Join(m.Dir, n.Name)
			if _, ok := segmentNumber(n.Name); ok {
				if info, err := os.Lstat(file); err == nil {
					s.segments[file] = info.Size()
				}
			} else if n.Name != memory.LabelName {
				others = append(others, n.Name)
			}
		}
		s.most = m.Size
		if m.Quota.State == job.QuotaKnown {
			s.most = (m.Quota.Free + s.ownSize()) / 2
		}
		_ = memory.RemoveParts(m.Dir, others, func(part fs.FileInfo) bool { return time.Since(part.ModTime()) > memory.TraceLife })
	})
	return s
}

func segmentNumber(name string) (number int, ok bool) {
	_, _ = fmt.Sscanf(name, memory.SegmentName, &number)
	return number, name == fmt.Sprintf(memory.SegmentName, number)
}

// isEarlier reports whether a segment was there at the job's start.
func (s *store) isEarlier(file string) bool {
	number, _ := segmentNumber(path.Base(file))
	return number < s.first
}

func (s *store) nextSegment() string {
	return path.Join(s.Dir, fmt.Sprintf(memory.SegmentName, s.next))
}

// create makes the draft of the next segment, unless another job has since this one began. Of many
// jobs that fetch the same at once, one thus writes it. That takes no lock, which storage may lack.
func (s *store) create() (*os.File, error) {
	if s.Quota.State == job.QuotaHidden {
		return nil, errHidden
	}
	own, err := memory.Make(s.Dir) // the user may have cleared it
	if err != nil {
		return nil, err
	}
	defer own.Close()
	// Where it is read-only, each root would look up the same missing draft.
	if err := unix.Access(s.Dir, unix.W_OK); err != nil {
		return nil, err
	}
	name := path.Base(s.nextSegment()) + ".draft"
	file, err := own.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		if left, err := own.Lstat(name); err == nil && time.Since(left.ModTime()) > draftLife && own.Remove(name) == nil {
			return s.create()
		}
		return nil, errBusy
	}
	if err == nil && unix.Access(s.nextSegment(), unix.F_OK) == nil {
		return nil, errors.Join(errBusy, file.Close(), own.Remove(name))
	}
	return file, err
}

// open opens a segment that this job has added. A colleague may have given the memory's name to another directory since.
func (s *store) open(segment string) (*os.File, error) {
	own, err := owned.Open(s.Dir)
	if err != nil {
		return nil, err
	}
	defer own.Close()
	return owned.OpenIn(own, path.Base(segment))
}

// add makes a finished draft the next segment, in place of those that it has joined.
func (s *store) add(draft string, joined []string) error {
	own, err := owned.Open(s.Dir)
	if err != nil {
		return err
	}
	defer own.Close()
	info, err := own.Lstat(path.Base(draft))
	if err := cmp.Or(err, own.Rename(path.Base(draft), path.Base(s.nextSegment()))); err != nil {
		return err
	}
	s.segments[s.nextSegment()] = info.Size()
	s.next++
	for _, file := range joined {
		s.remove(file)
	}
	s.others, _ = memory.List(path.Dir(s.Dir), s.Dir) // other jobs may have been writing too
	s.evict(0)
	return nil
}

func (s *store) remove(segment string) {
	_ = memory.RemoveParts(s.Dir, []string{path.Base(segment)}, nil)
	delete(s.segments, segment)
}

func (s *store) ownSize() (own int64) {
	for _, size := range s.segments {
		own += size
	}
	return own
}

// sizes returns how many bytes this memory takes, and all of the user's.
func (s *store) sizes() (own, all int64) {
	s.survey()
	own = s.ownSize()
	for _, other := range s.others {
		all += other.Size
	}
	return own, own + all
}

// spare returns how many more bytes fit the size that memories may take.
func (s *store) spare() int64 {
	_, all := s.sizes()
	return s.Size - memory.HintRoom(s.Memory) - all
}

// evict removes other memories, the least recently used first, until want more bytes fit. It returns how many do.
func (s *store) evict(want int64) int64 {
	room := s.spare()
	for ; room < want && len(s.others) > 0; s.others = s.others[1:] {
		if memory.Remove(s.others[0].Path) == nil {
			room += s.others[0].Size
		}
	}
	return room
}

// makeRoom returns how far a draft may grow towards want bytes, of which it has written some.
// The job's own output comes first, so a memory leaves as much free as it takes.
func (s *store) makeRoom(want, written int64) int64 {
	own, _ := s.sizes()
	want = min(want, s.most-own)
	room := min(want, s.evict(want))
	var disk unix.Statfs_t
	if unix.Statfs(s.Dir, &disk) == nil && disk.Blocks > 0 { // of which half is for other users
		room = min(room, (int64(disk.Bavail)*disk.Bsize/2+written-own)/2)
	}
	return room
}

// dropUnused makes room for the next launch, by removing the segments that this one has had little use for.
func (s *store) dropUnused(used []string) {
	for file := range s.segments {
		if s.isEarlier(file) && !slices.Contains(used, file) {
			s.remove(file)
		}
	}
}

// giveBack removes a memory that has met the user's quota, which statfs does not show, with a draft of
// so many bytes. So that later launches stay clear of it, the default size becomes half of what memories took.
func (s *store) giveBack(draft int64) {
	_, all := s.sizes()
	_ = memory.Remove(s.Dir)
	_ = job.ReplaceFile(memory.QuotaFile(path.Dir(s.Dir)), memory.TemporaryName, fmt.Append(nil, (all+draft)/2))
}
