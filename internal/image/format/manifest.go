package format

import (
	"sort"

	"kestrel.example/treecache/internal/item/wire"
)

const (
	maxDepth = (maxPath + 1) / 2
	// The fewest bytes that a frame and a record take in a manifest.
	minFrame, minRecord = 3 + sumSize, 16
)

// A Manifest is a snapshot's frames and tree. Records stay encoded until they
// are asked for, so a tree costs little more memory than its names.
//
// Records are numbered breadth first from 0, the saved directory. A
// directory's children are therefore consecutive, and come after it.
type Manifest struct {
	// Files counts the names of regular files, and Bytes adds up their sizes.
	Files, Bytes int64

	frames  []frameStart // one more than there are frames
	raw     []byte
	offsets []uint32 // of each record in raw
	first   []uint32 // record i's children are first[i] up to first[i+1]
}

type frameStart struct {
	stream, file int64
	sum          Sum
}

// A Frame is a piece of the stream that is compressed on its own.
type Frame struct {
	Block
	// Start is the frame's offset in the stream, and Offset that in the file.
	Start, Offset int64
}

// EncodeManifest returns the manifest of frames and of records, which must be
// in breadth-first order with each directory's names in byte order.
func EncodeManifest(frames []Block, records []Record) []byte {
	w := wire.Writer(nil).Uint(uint64(len(frames)))
	for _, f := range frames {
		w = f.append(w)
	}
	w = w.Uint(uint64(len(records)))
	var all, one wire.Writer
	for i := range records {
		one = records[i].append(one[:0])
		w, all = w.Uint(uint64(len(one))), append(all, one...)
	}
	return w.Bytes(all)
}

// ParseManifest checks all of a manifest whose frames take frameBytes in the
// file. The result keeps b.
func ParseManifest(b []byte, frameBytes int64) (*Manifest, error) {
	r := wire.NewReader(b)
	m := &Manifest{frames: make([]frameStart, r.Below(len(b)/minFrame+1)+1)}
	m.frames[0].file = FramesOffset
	for i := range m.Frames() {
		block, f := readBlock(r, MaxFrame), &m.frames[i]
		f.sum = block.Sum
		m.frames[i+1] = frameStart{stream: f.stream + int64(block.Raw), file: f.file + int64(block.Stored)}
	}
	m.offsets = make([]uint32, r.Below(len(b)/minRecord+1)+1)
	end := 0
	for i := range m.Records() {
		end += r.Below(len(b) - end)
		m.offsets[i+1] = uint32(end)
	}
	m.raw = r.Bytes()
	if r.Close() != nil || end != len(m.raw) || m.Records() == 0 || m.frames[m.Frames()].file != FramesOffset+frameBytes {
		return nil, damaged("the manifest holds impossible sizes")
	}
	if err := m.index(); err != nil {
		return nil, err
	}
	return m, nil
}

// index checks that the records form a tree, and finds each one's children.
func (m *Manifest) index() error {
	m.first = make([]uint32, m.Records()+1)
	m.first[0] = 1
	var rec Record
	parent, depth, levelEnd := 0, 0, 1
	for i := range m.Records() {
		elder := rec.Name
		if !rec.parse(m.encoded(i)) {
			return damaged("record %d of the manifest holds impossible sizes", i)
		}
		if err := rec.check(m.StreamLength()); err != nil {
			return damaged("%q has %v", rec.Name, err)
		}
		next := int(m.first[i])
		if next <= i || next+rec.Children > m.Records() {
			return damaged("the manifest is not a tree at %q", rec.Name)
		}
		m.first[i+1] = uint32(next + rec.Children)
		if rec.Entry.IsFile() {
			m.Files, m.Bytes = m.Files+1, min(m.Bytes+rec.Entry.Size, 1<<62)
		}
		if i == 0 {
			if rec.Name != "" || !rec.Entry.IsDir() || rec.Denied != 0 {
				return damaged("the manifest does not start with the saved directory")
			}
			continue
		}

		for int(m.first[parent+1]) <= i {
			parent++
		}
		if i == levelEnd {
			depth, levelEnd = depth+1, next
		}
		switch {
		case !possibleName(rec.Name):
			return damaged("the manifest holds the impossible name %.300q", rec.Name)
		case i > int(m.first[parent]) && rec.Name <= elder:
			return damaged("the name %q is repeated or out of order", rec.Name)
		case depth > maxDepth:
			return damaged("%q is more than %d directories deep", rec.Name, maxDepth)
		}
	}
	return nil
}

func (m *Manifest) encoded(i int) []byte { return m.raw[m.offsets[i]:m.offsets[i+1]] }

func (m *Manifest) name(i int) []byte { return wire.NewReader(m.encoded(i)).Bytes() }

// Records returns how many records there are.
func (m *Manifest) Records() int { return len(m.offsets) - 1 }

// Record returns record i.
func (m *Manifest) Record(i int) (rec Record) {
	rec.parse(m.encoded(i))
	return rec
}

// Children returns the numbers of record i's children, from first up to end.
func (m *Manifest) Children(i int) (first, end int) { return int(m.first[i]), int(m.first[i+1]) }

// Child returns the number of the child of record i that has the given name.
func (m *Manifest) Child(i int, name string) (int, bool) {
	first, end := m.Children(i)
	child := first + sort.Search(end-first, func(k int) bool { return string(m.name(first+k)) >= name })
	return child, child < end && string(m.name(child)) == name
}

// Frames returns how many frames there are.
func (m *Manifest) Frames() int { return len(m.frames) - 1 }

// Frame returns frame i.
func (m *Manifest) Frame(i int) Frame {
	f, next := m.frames[i], m.frames[i+1]
	return Frame{Block{int(next.stream - f.stream), int(next.file - f.file), f.sum}, f.stream, f.file}
}

// FrameAt returns the number of the frame that holds an offset of the stream.
func (m *Manifest) FrameAt(offset int64) int {
	return sort.Search(m.Frames(), func(i int) bool { return m.frames[i+1].stream > offset })
}

// Stored returns the range of the file that holds a range of the stream, which is not empty.
func (m *Manifest) Stored(start, length int64) (from, to int64) {
	return m.frames[m.FrameAt(start)].file, m.frames[m.FrameAt(start+length-1)+1].file
}

// StreamLength returns the length of all frames when decoded.
func (m *Manifest) StreamLength() int64 { return m.frames[m.Frames()].stream }
