package link

import (
	"fmt"
	"time"

	"github.com/klauspost/compress/s2"

	"kestrel.example/treecache/internal/item/buffer"
)

const (
	// squeezed is set in a frame's Op if its body is compressed.
	squeezed Op = 1 << 7
	// A sample is slow if writing its bytes took eight times as long as compressing
	// them would. Busy cores make one slow now and then, and a slow link all of them.
	sampleBytes = 1 << 20
	slowSample  = 20 * time.Millisecond
	slowRun     = 2
	// squeezeFor is how many samples are compressed after such a run. Compression
	// hides the slowness, and that must not end it at once.
	squeezeFor = 8
	// minSqueezed is the shortest body that is worth the try.
	minSqueezed = 2 << 10
)

// A squeezer decides whether a link is slow enough for compression to pay. Only
// the link's writer uses it.
type squeezer struct {
	allowed bool
	// bytes have been written in the current sample, and that took so long.
	bytes int
	took  time.Duration
	slow  int // samples in a row
	left  int // samples that are still to be compressed
}

// CompressWhenSlow lets l compress what it sends while the network holds it up.
// It must be called before anything is sent.
func (l *Link) CompressWhenSlow() { l.squeezer.allowed = true }

// wrote notes a write or a flush.
func (s *squeezer) wrote(bytes int, took time.Duration) {
	s.bytes, s.took = s.bytes+bytes, s.took+took
	if s.bytes < sampleBytes {
		return
	}
	if s.slow++; s.took <= slowSample*time.Duration(s.bytes)/sampleBytes {
		s.slow = 0
	}
	if s.left = max(s.left-1, 0); s.slow >= slowRun {
		s.left = squeezeFor
	}
	s.bytes, s.took = 0, 0
}

// squeeze compresses body in place if that is called for and saves an eighth, and
// returns its new length.
func (s *squeezer) squeeze(body []byte) int {
	if !s.allowed || s.left == 0 || len(body) < minSqueezed || s2.MaxEncodedLen(len(body)) > buffer.Size {
		return len(body)
	}
	buf := buffer.Get()
	defer buf.Release()
	if short := s2.Encode(buf[:], body); len(short) < len(body)-len(body)/8 {
		return copy(body, short)
	}
	return len(body)
}

// expand decodes a compressed body into buf.
func expand(buf *buffer.Buffer, body []byte) ([]byte, error) {
	size, err := s2.DecodedLen(body)
	if err == nil && size > buffer.Size {
		err = s2.ErrTooLarge
	}
	if err == nil {
		body, err = s2.Decode(buf[:], body)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrProtocol, err)
	}
	return body, nil
}
