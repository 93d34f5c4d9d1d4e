package snapshot

import (
	"context"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"kestrel.example/treecache/internal/snapshot/format"
)

type frameKey struct {
	snapshot *Snapshot
	number   int
}

// frames keeps the frames that were last read in part, in at most 8 MiB for the whole
// process. Small files share a frame, and the kernel's reads do not end where frames do.
var frames, _ = lru.New[frameKey, func() ([]byte, error)](64) // fails only for a size of 0

// storedBuffers hold frames between the source and the decoder.
var storedBuffers = sync.Pool{New: func() any { return new([format.MaxFrame + format.Slack]byte) }}

// ReadStream fills p from an offset of the stream. The range must lie within it.
func (s *Snapshot) ReadStream(ctx context.Context, p []byte, offset int64) error {
	for i := s.manifest.FrameAt(offset); len(p) > 0; i++ {
		f := s.manifest.Frame(i)
		n, err := s.readFrame(ctx, i, p, int(offset-f.Start))
		if err != nil {
			return s.failure(f, err)
		}
		p, offset = p[n:], offset+int64(n)
	}
	return nil
}

// readFrame copies from an offset of frame i to p, as much as both allow.
func (s *Snapshot) readFrame(ctx context.Context, i int, p []byte, offset int) (int, error) {
	f, key := s.manifest.Frame(i), frameKey{s, i}
	decoded, known := frames.Get(key)
	if !known {
		stored := storedBuffers.Get().(*[format.MaxFrame + format.Slack]byte)
		defer storedBuffers.Put(stored)
		if err := s.source.ReadAt(ctx, stored[:f.Stored], f.Offset); err != nil {
			return 0, err
		}
		if offset == 0 && len(p) >= f.Raw { // the kernel will not ask for it again
			return f.Raw, f.Decode(p, stored[:f.Stored])
		}
		// Readers share only the decoding, so none waits for the network on another's deadline.
		decoded = sync.OnceValues(func() ([]byte, error) {
			raw := make([]byte, f.Raw+format.Slack)
			return raw[:f.Raw], f.Decode(raw, stored[:f.Stored])
		})
		if first, raced, _ := frames.PeekOrAdd(key, decoded); raced {
			decoded = first
		}
	}
	raw, err := decoded()
	if err != nil {
		return 0, err
	}
	return copy(p, raw[offset:]), nil
}
