package remember

import (
	"cmp"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/storage"
)

// roomStep is the most room that is made at a time.
const roomStep = 64 << 20

// A draft is a segment that is being written. Its content goes out in the order in which it
// was fetched, and its tree at the end.
type draft struct {
	store *store
	file  *os.File
	pack  *pack.Writer
	began time.Time
	// room is the size that it may grow to, and flushed the size when writing back last began.
	room, flushed int64
	top           *node
}

// A node is a name in a draft's tree.
type node struct {
	// entry is zero for a directory.
	entry item.Entry
	// chunks holds the place in the stream of each chunk, by index.
	chunks   map[uint32]int64
	children map[string]*node
}

func newDraft(s *store, compress func([]byte) ([]byte, format.Block)) (*draft, error) {
	file, err := s.create()
	if err != nil {
		return nil, err
	}
	return &draft{store: s, file: file, pack: pack.NewWriter(file, compress), began: time.Now(), top: new(node)}, nil
}

func (n *node) child(name string) *node {
	if n.children == nil {
		n.children = map[string]*node{}
	}
	if n.children[name] == nil {
		n.children[name] = new(node)
	}
	return n.children[name]
}

// add adds an entry or a chunk, unless the draft has a later version of its file.
func (d *draft) add(key item.Key, entry item.Entry, content pack.Chunk) error {
	size := d.pack.Size()
	if need := size + int64(content.Length); need > d.room {
		d.room = d.store.makeRoom(need+min(roomStep, d.store.Size/16, need), d.flushed)
		if need > d.room {
			return errFull
		}
	}
	if size > d.flushed+roomStep/8 { // or else the job would end with a wait for all of it to reach a server
		d.flushed = size
		_ = unix.SyncFileRange(int(d.file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
		if size > roomStep { // this node has the content twice already, and its next writes can reuse the pages
			_ = unix.Fadvise(int(d.file.Fd()), 0, size-roomStep, unix.FADV_DONTNEED)
		}
	}

	n := d.top
	for name := range strings.SplitSeq(key.Path[1:], "/") {
		if n.entry.Mode != 0 { // a directory has become a file
			return nil
		}
		n = n.child(name)
	}
	if entry.Ctime.Before(n.entry.Ctime) || n.children != nil {
		return nil
	}
	if !storage.Same(n.entry, entry) {
		n.chunks = nil
	}
	n.entry, n.entry.Inline = entry, false
	if content.Length == 0 {
		return nil
	}
	extents, err := d.pack.Append(nil, pack.Main, content)
	if err != nil {
		return err
	}
	if n.chunks == nil {
		n.chunks = map[uint32]int64{}
	}
	n.chunks[key.Index] = extents[0].Start
	return nil
}

// record describes n. All that n lacks is denied: the names of a directory, and a file that is not whole.
func (n *node) record(name string) format.Record {
	rec := format.Record{Name: name, Entry: n.entry, Children: len(n.children)}
	switch e := n.entry; {
	case e.Mode == 0:
		rec.Entry, rec.Denied = item.Entry{Mode: syscall.S_IFDIR}, format.DenyRead
	case e.IsFile():
		for index := range e.Chunks() {
			start, held := n.chunks[index]
			if !held {
				start, rec.Denied = format.Hole, format.DenyRead
			}
			rec.Extents = pack.Extend(rec.Extents, start, min(e.Size-int64(index)*item.ChunkSize, item.ChunkSize))
		}
	}
	return rec
}

// publish completes the segment, and adds it to the memory.
func (d *draft) publish(joined []string) error {
	nodes := []*node{d.top}
	records := []format.Record{{Entry: item.Entry{Mode: syscall.S_IFDIR}, Children: len(d.top.children)}}
	for i := 0; i < len(nodes); i++ {
		for _, name := range slices.Sorted(maps.Keys(nodes[i].children)) {
			child := nodes[i].children[name]
			nodes, records = append(nodes, child), append(records, child.record(name))
		}
	}
	d.pack.Marks.Clock.Sec = math.MaxInt64 // a launch remembers only what has settled
	err := d.pack.Finish("/", d.began, records)
	_ = unix.Fadvise(int(d.file.Fd()), 0, 0, unix.FADV_DONTNEED)
	if err := cmp.Or(err, d.file.Close()); err != nil {
		return err
	}
	return d.store.add(d.file.Name(), joined)
}

func (d *draft) discard() {
	d.file.Close()
	d.store.remove(d.file.Name())
}
