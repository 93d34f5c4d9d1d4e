// Package pack writes a snapshot's file: it stores each distinct chunk once,
// cuts frames, compresses them on all cores and lays them out.
package pack

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"kestrel.example/treecache/internal/image/format"
)

// Shared is the most bytes in a frame that chunks share. Reading one small
// file decodes this much. Longer chunks have frames of their own.
const Shared = 32 << 10

const writeSize = 4 << 20

// A Lane is a part of the snapshot. Chunks keep their order within a lane, and
// lanes follow each other in this order.
type Lane uint8

// The lanes.
const (
	Main      Lane = iota
	Hot            // what a recorded launch used
	HotSource      // Python source that it used. This comes last, since Python mostly only stats it
	lanes
)

// A Chunk is content to be stored. It is given either as Data, or, if it is
// longer than Shared, as the Frames in which an earlier snapshot held it.
type Chunk struct {
	format.Chunk
	Data   []byte
	Frames []Frame
}

// NewChunk returns the chunk that holds data.
func NewChunk(data []byte) Chunk {
	return Chunk{Chunk: format.Chunk{Length: len(data), Address: format.AddressOf(data)}, Data: data}
}

// A Frame is compressed content.
type Frame struct {
	format.Block
	Bytes []byte
}

// A Writer writes one snapshot. It is not safe for concurrent use.
type Writer struct {
	// Marks go into the header, and may be set until Finish.
	Marks format.Marks

	out        *os.File
	compressor func([]byte) ([]byte, format.Block)
	lanes      [lanes]lane
	places     map[format.Address]int64
	// queue holds the frames that are being compressed, oldest first.
	queue []queued
}

// A lane goes to a file of its own until Finish, but for Main, which goes
// straight to the snapshot's.
type lane struct {
	file    *os.File
	out     *bufio.Writer
	pending []byte // the start of the next shared frame
	chunks  []format.Chunk
	frames  []format.Block
	// raw counts the bytes added, and stored those written.
	raw, stored int64
}

type queued struct {
	lane  *lane
	frame chan Frame
}

// Until Finish, a place in the stream is a lane's number above an offset in that lane.
const laneShift = 56

// NewWriter returns a Writer to the empty file out. If lanes other than Main are used, it
// keeps nameless files beside out until it is closed.
func NewWriter(out *os.File, compress func([]byte) ([]byte, format.Block)) *Writer {
	w := &Writer{out: out, compressor: compress, places: map[format.Address]int64{}}
	w.lanes[Main].out = bufio.NewWriterSize(io.NewOffsetWriter(out, format.FramesOffset), writeSize)
	return w
}

// Close releases the Writer's own files.
func (w *Writer) Close() {
	for _, l := range w.lanes {
		l.file.Close()
	}
}

// Size returns about the most that Main's frames so far will make the file take.
func (w *Writer) Size() int64 {
	return format.FramesOffset + w.lanes[Main].stored + int64(len(w.queue)+1)*format.MaxFrame
}

// Append stores c in a lane, unless it is stored already, and returns the
// extents of a file with c added at their end. They are for Finish alone.
func (w *Writer) Append(extents []format.Extent, to Lane, c Chunk) ([]format.Extent, error) {
	place, known := w.places[c.Address]
	if !known {
		l := &w.lanes[to]
		if l.out == nil {
			var err error
			if l.file, err = os.CreateTemp(filepath.Dir(w.out.Name()), "*-"+filepath.Base(w.out.Name())); err != nil {
				return nil, err
			}
			l.out, _ = bufio.NewWriterSize(l.file, writeSize), os.Remove(l.file.Name())
		}
		place = int64(to)<<laneShift | l.raw
		w.places[c.Address] = place
		l.chunks, l.raw = append(l.chunks, c.Chunk), l.raw+int64(c.Length)
		w.cut(l, c)
	}
	return Extend(extents, place, int64(c.Length)), w.drain(4 * runtime.GOMAXPROCS(0))
}

// Extend returns the extents of a file with length bytes added at their end, from a place
// that Append has given, or format.Hole.
func Extend(extents []format.Extent, place, length int64) []format.Extent {
	n := len(extents)
	if n == 0 {
		return []format.Extent{{End: length, Start: place}}
	}
	last := &extents[n-1]
	next := last.Start
	if next != format.Hole {
		next += last.End
		if n > 1 {
			next -= extents[n-2].End
		}
	}
	if next != place {
		return append(extents, format.Extent{End: last.End + length, Start: place})
	}
	last.End += length
	return extents
}

func (w *Writer) cut(l *lane, c Chunk) {
	if len(l.pending)+c.Length > Shared {
		w.endShared(l)
	}
	if c.Length <= Shared {
		l.pending = append(l.pending, c.Data...)
		return
	}
	for _, f := range c.Frames {
		w.enqueue(l) <- f
	}
	for data := range slices.Chunk(c.Data, format.MaxFrame) {
		w.compress(l, data)
	}
}

func (w *Writer) endShared(l *lane) {
	if len(l.pending) > 0 {
		w.compress(l, l.pending)
		l.pending = nil
	}
}

func (w *Writer) compress(l *lane, data []byte) {
	result := w.enqueue(l)
	go func() {
		stored, block := w.compressor(data)
		result <- Frame{block, stored}
	}()
}

func (w *Writer) enqueue(l *lane) chan<- Frame {
	q := queued{l, make(chan Frame, 1)}
	w.queue = append(w.queue, q)
	return q.frame
}

// drain writes frames until at most keep are queued.
func (w *Writer) drain(keep int) error {
	for ; len(w.queue) > keep; w.queue = w.queue[1:] {
		l, f := w.queue[0].lane, <-w.queue[0].frame
		if _, err := l.out.Write(f.Bytes); err != nil {
			return err
		}
		l.frames, l.stored = append(l.frames, f.Block), l.stored+int64(f.Stored)
	}
	return nil
}

// Finish completes the snapshot of dir at instant, and syncs it. Its records are
// as format.EncodeManifest wants them, with extents from Append.
//
// The header and the label go last, once all else is on disk, so a file that
// was cut off at any point is not taken for a snapshot.
func (w *Writer) Finish(dir string, instant time.Time, records []format.Record) error {
	if err := w.joinLanes(); err != nil {
		return err
	}
	h := format.Header{Dir: dir, Instant: instant, Marks: w.Marks}
	var (
		starts [lanes + 1]int64
		frames []format.Block
		chunks []format.Chunk
	)
	for i, l := range w.lanes {
		if Lane(i) == Hot {
			h.HotStart, h.HotBytes = h.ManifestOffset(), l.stored+w.lanes[HotSource].stored
		}
		starts[i+1], h.FrameBytes = starts[i]+l.raw, h.FrameBytes+l.stored
		frames, chunks = append(frames, l.frames...), append(chunks, l.chunks...)
	}
	for _, rec := range records {
		for i, x := range rec.Extents {
			if x.Start != format.Hole {
				rec.Extents[i].Start = starts[x.Start>>laneShift] + x.Start&(1<<laneShift-1)
			}
		}
	}

	manifest := format.EncodeManifest(frames, records)
	if _, err := format.ParseManifest(manifest, h.FrameBytes); err != nil {
		return fmt.Errorf("the tree does not fit the format, which would call it %w", err)
	}
	manifest, h.Manifest = format.Compress(manifest)
	var table []byte
	table, h.Chunks = format.Compress(format.EncodeChunks(chunks))
	out := w.out
	_, err := out.WriteAt(append(manifest, table...), h.ManifestOffset())
	if err := cmp.Or(err, out.Sync()); err != nil {
		return err
	}
	if _, err := out.WriteAt(h.Encode(), format.HeaderOffset); err != nil {
		return err
	}
	_, err = out.WriteAt(h.Encode(), 0)
	return cmp.Or(err, out.Sync())
}

// joinLanes writes all frames, and appends the other lanes to Main.
func (w *Writer) joinLanes() error {
	for i := range w.lanes {
		w.endShared(&w.lanes[i])
	}
	if err := w.drain(0); err != nil {
		return err
	}
	main := w.lanes[Main].out
	for _, l := range w.lanes[Main+1:] {
		if l.out == nil {
			continue
		}
		if err := l.out.Flush(); err != nil {
			return err
		}
		if _, err := io.Copy(struct{ io.Writer }{main}, bufio.NewReaderSize(io.NewSectionReader(l.file, 0, l.stored), writeSize)); err != nil {
			return err
		}
	}
	return main.Flush()
}
