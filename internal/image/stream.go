package image

import (
	"context"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// maxDecodeAhead is the most frames decoded ahead of a reader who goes through
// the stream in order. The live view fetches ahead of those reads in its turn.
const maxDecodeAhead = 8

type frameKey struct {
	snapshot *Snapshot
	number   int
}

// These serve all the snapshots of a process. Making one fails only for a size of 0.
var (
	// decoded keeps the frames that were last read in part, in at most 16 MiB. Small
	// files share a frame, and the kernel's reads do not end where frames do.
	decoded, _ = lru.New[frameKey, func() ([]byte, error)](128)
	// runLengths detects sequential reading. For each frame that was read lately, it holds how
	// many consecutive frames were read up to and including it.
	runLengths, _ = lru.New[frameKey, int](128)
	// decodingAhead holds a token for each frame that is being decoded before anyone has asked.
	decodingAhead = make(chan struct{}, 32)
)

// A scratch holds one frame, as it is stored and as it is decoded.
type scratch struct {
	stored, raw [format.MaxFrame + format.Slack]byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// ReadStream fills p from an offset of the stream. The range must lie within it.
func (s *Snapshot) ReadStream(ctx context.Context, p []byte, offset int64) error {
	// A long read or a prefetch is one of several that are under way, so other cores have work already.
	alone := len(p) <= view.KernelRead && item.UrgencyOf(ctx) == item.Demand
	for i := s.manifest.FrameAt(offset); len(p) > 0; i++ {
		once := false
		if runLength, _ := runLengths.Peek(frameKey{s, i - 1}); alone {
			if known, _ := runLengths.ContainsOrAdd(frameKey{s, i}, runLength+1); !known {
				s.decodeAhead(i, runLength-1) // the window grows with the run, so less is wasted than was used
				once = s.scattered && runLength == 0
			}
		}
		f := s.manifest.Frame(i)
		n, err := s.readFrame(ctx, i, p, int(offset-f.Start), once)
		if err != nil {
			return s.failure(f, err)
		}
		p, offset = p[n:], offset+int64(n)
	}
	return nil
}

// decodeAhead has other cores start on so many frames after frame i.
func (s *Snapshot) decodeAhead(i, frames int) {
	for next := i + 1; next <= min(i+frames, i+maxDecodeAhead, s.manifest.Frames()-1); next++ {
		if decoded.Contains(frameKey{s, next}) {
			continue
		}
		select {
		case decodingAhead <- struct{}{}:
			go func() {
				_, _ = s.readFrame(context.Background(), next, nil, 0, false) // its reader will meet any failure
				<-decodingAhead
			}()
		default:
		}
	}
}

// readFrame copies from an offset of frame i to p, as much as both allow. With once, it does not keep the frame.
func (s *Snapshot) readFrame(ctx context.Context, i int, p []byte, offset int, once bool) (int, error) {
	f, key := s.manifest.Frame(i), frameKey{s, i}
	decode, known := decoded.Get(key)
	if !known {
		buf := scratches.Get().(*scratch)
		defer scratches.Put(buf)
		stored := buf.stored[:f.Stored]
		if err := s.source.ReadAt(ctx, stored, f.Offset); err != nil {
			return 0, err
		}
		switch { // the kernel will not ask again for a frame that it gets whole
		case offset == 0 && len(p) >= f.Raw+format.Slack:
			return f.Raw, f.Decode(p, stored)
		case once || offset == 0 && len(p) >= f.Raw: // a copy costs far less than decoding with no slack
			err := f.Decode(buf.raw[:], stored)
			return copy(p, buf.raw[offset:f.Raw]), err
		}
		// Concurrent readers of a frame each fetch it, and share only the decoding. If they shared
		// the fetch, one could fail because another's deadline had passed.
		decode = sync.OnceValues(func() ([]byte, error) {
			raw := make([]byte, f.Raw+format.Slack)
			return raw[:f.Raw], f.Decode(raw, stored)
		})
		if first, raced, _ := decoded.PeekOrAdd(key, decode); raced {
			decode = first
		}
	}
	raw, err := decode()
	if err != nil {
		return 0, err
	}
	return copy(p, raw[offset:]), nil
}
