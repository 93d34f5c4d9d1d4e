package snapshot

import (
	"context"
	"sync"

	"kestrel.example/treecache/internal/front/view"
	"kestrel.example/treecache/internal/snapshot/format"
)

// maxDecodeAhead is the most frames decoded ahead of a reader who goes through
// the stream in order. The live view fetches ahead of those reads in its turn.
const maxDecodeAhead = 8

// storedBuffers hold frames between the source and the decoder.
var storedBuffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// ReadStream fills p from an offset of the stream. The range must lie within it.
func (s *Snapshot) ReadStream(ctx context.Context, p []byte, offset int64) error {
	m := s.manifest
	// A long read is one of several that are under way, so other cores have work already.
	first, last, long := m.FrameAt(offset), m.FrameAt(offset+int64(len(p))-1), len(p) > view.KernelRead
	for i := first; i <= last; i++ {
		if streak, advanced := frames.visit(frameKey{s, i}); advanced && !long {
			s.decodeAhead(i, streak, last)
		}
		f := m.Frame(i)
		n, err := s.readFrame(ctx, i, p, int(offset-f.Start), f.Raw)
		if err != nil {
			return s.failure(f, err)
		}
		p, offset = p[n:], offset+int64(n)
	}
	return nil
}

// readFrame copies from an offset of frame i, of that length, to p, as much as both allow.
// The kernel will not ask again for a frame that it takes whole, so that is not kept.
func (s *Snapshot) readFrame(ctx context.Context, i int, p []byte, offset, length int) (int, error) {
	if key := (frameKey{s, i}); offset > 0 || len(p) < length || frames.has(key) {
		return frames.copy(ctx, key, p, offset)
	}
	return length, s.withStored(ctx, i, func(f format.Frame, stored []byte) error { return f.Decode(p, stored) })
}

// decodeAhead starts on what follows frame i, for a reader who has just read the
// streak frames before it and needs all up to last. The guess grows with the
// streak, so less is wasted than was used.
func (s *Snapshot) decodeAhead(i, streak, last int) {
	for k := range min(max(streak-1, last-i), maxDecodeAhead, s.manifest.Frames()-1-i) {
		frames.prepare(frameKey{s, i + 1 + k})
	}
}

// prepare starts to decode all but the first frame of a run of the stream.
func (s *Snapshot) prepare(r run) {
	s.decodeAhead(s.manifest.FrameAt(r.start), 0, s.manifest.FrameAt(r.start+r.length-1))
}

// withStored reads frame i as it is stored, and lends it to use.
func (s *Snapshot) withStored(ctx context.Context, i int, use func(f format.Frame, stored []byte) error) error {
	buf := storedBuffers.Get().(*[bufferSize]byte)
	defer storedBuffers.Put(buf)
	f := s.manifest.Frame(i)
	if err := s.source.ReadAt(ctx, buf[:f.Stored], f.Offset); err != nil {
		return err
	}
	return use(f, buf[:f.Stored])
}
