package format

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"kestrel.example/treecache/internal/item/buffer"
	"kestrel.example/treecache/internal/item/wire"
)

const (
	// MaxFrame is the most bytes of the stream in one frame.
	MaxFrame = 128 << 10
	// Slack is the most that compression adds to a frame. It is also the spare
	// capacity that the decoder's fastest loop needs.
	Slack = 4 << 10
	// MaxTable is the most bytes in a manifest or chunk table.
	MaxTable = 1 << 30

	sumSize = 16
)

// A Sum is the XXH3-128 checksum of stored bytes.
type Sum [sumSize]byte

func sumOf(b []byte) Sum { return xxh3.Hash128(b).Bytes() }

// A Block describes compressed bytes: a frame, the manifest or the chunk table.
type Block struct {
	// Raw and Stored are the lengths before and after compression.
	Raw, Stored int
	Sum         Sum
}

// The options are constants, so no constructor can fail.
var (
	// Compress returns the stored form of raw, and its description.
	Compress = compressor()
	// CompressFast is Compress for use beside running ranks. It takes two thirds of the time, on at most four cores.
	CompressFast = compressor(zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(4))

	decoders = sync.Pool{New: func() any {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
		return d
	}}
)

func compressor(options ...zstd.EOption) func(raw []byte) ([]byte, Block) {
	// An encoder takes no memory until it is used.
	encoder, _ := zstd.NewWriter(nil, append(options, zstd.WithEncoderCRC(false), zstd.WithZeroFrames(true), zstd.WithWindowSize(1<<20))...)
	return func(raw []byte) ([]byte, Block) {
		stored := encoder.EncodeAll(raw, make([]byte, 0, len(raw)/2))
		return stored, Block{len(raw), len(stored), sumOf(stored)}
	}
}

// lightMark begins a frame whose other bytes are an S2 block. No Zstandard frame begins so.
const lightMark = "\x00"

// CompressLight is CompressFast in a quarter of the time, for a third more bytes. It takes
// at most MaxFrame, and is only for memories: no saved snapshot may have such a frame.
func CompressLight(raw []byte) ([]byte, Block) {
	buf := buffer.Get()
	defer buf.Release()
	stored := append([]byte(lightMark), s2.Encode(buf[:], raw)...)
	return stored, Block{len(raw), len(stored), sumOf(stored)}
}

// Check reports whether stored is what b describes.
func (b Block) Check(stored []byte) error {
	if sumOf(stored) != b.Sum {
		return damaged("wrong checksum")
	}
	return nil
}

// Decode checks stored and decompresses it into the first Raw bytes of buf. It is
// faster if buf has Slack more, which it may overwrite.
func (b Block) Decode(buf, stored []byte) error {
	if err := b.Check(stored); err != nil {
		return err
	}
	raw, err := decompress(buf[:0:min(len(buf), b.Raw+Slack)], stored)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if len(raw) != b.Raw {
		return damaged("%d bytes where %d belong", len(raw), b.Raw)
	}
	if len(raw) > 0 && &raw[0] != &buf[0] { // the decoder moved to memory of its own
		copy(buf, raw)
	}
	return nil
}

// decompress fails if the result would outgrow buf's capacity.
func decompress(buf, stored []byte) ([]byte, error) {
	if block, light := bytes.CutPrefix(stored, []byte(lightMark)); light {
		if length, _ := s2.DecodedLen(block); length > cap(buf) { // Decode meets any error again
			return nil, s2.ErrTooLarge
		}
		return s2.Decode(buf, block)
	}
	decoder := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(decoder)
	return decoder.DecodeAll(stored, buf)
}

func (b Block) append(w wire.Writer) wire.Writer {
	return w.Uint(uint64(b.Raw)).Uint(uint64(b.Stored)).Bytes(b.Sum[:])
}

func readBlock(r *wire.Reader, limit int) Block {
	b := Block{Raw: r.Below(limit + 1), Stored: r.Below(limit + Slack + 1)}
	readExactly(r, b.Sum[:])
	if b.Raw == 0 || b.Stored == 0 {
		r.Fail()
	}
	return b
}

func readExactly(r *wire.Reader, p []byte) {
	b := r.Bytes()
	if copy(p, b); len(b) != len(p) {
		r.Fail()
	}
}
