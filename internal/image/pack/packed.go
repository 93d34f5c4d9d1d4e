package pack

import (
	"slices"

	"kestrel.example/treecache/internal/image/format"
	"kestrel.example/treecache/internal/item/wire"
)

// Compressed returns the chunk that holds data, which is longer than Shared, as frames.
func Compressed(data []byte, compress func([]byte) ([]byte, format.Block)) Chunk {
	c := Chunk{Chunk: NewChunk(data).Chunk}
	for raw := range slices.Chunk(data, format.MaxFrame) {
		stored, block := compress(raw)
		c.Frames = append(c.Frames, Frame{block, stored})
	}
	return c
}

// Encode returns a chunk from Compressed as a message for another machine's Writer.
func (c Chunk) Encode() []byte {
	w := wire.Writer(nil).Bytes(c.Address[:])
	for _, f := range c.Frames {
		w = w.Uint(uint64(f.Raw)).Bytes(f.Sum[:]).Bytes(f.Bytes)
	}
	return w
}

// DecodeChunk undoes Encode. The result keeps message.
func DecodeChunk(message []byte) (c Chunk, _ error) {
	r := wire.NewReader(message)
	for copy(c.Address[:], r.Bytes()); r.More(); {
		f := Frame{Block: format.Block{Raw: r.Below(format.MaxFrame + 1)}}
		copy(f.Sum[:], r.Bytes())
		f.Bytes = r.Bytes()
		f.Stored = len(f.Bytes)
		c.Frames, c.Length = append(c.Frames, f), c.Length+f.Raw
	}
	return c, r.Close()
}
