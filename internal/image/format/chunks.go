package format

import (
	"github.com/zeebo/blake3"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/wire"
)

// An Address is the BLAKE3 hash of a chunk's content.
type Address [32]byte

// AddressOf returns the address of content.
func AddressOf(content []byte) Address { return blake3.Sum256(content) }

// A Chunk is one distinct item.ChunkSize range of a file, or a file's shorter
// last range. The stream is the snapshot's chunks, one after another.
type Chunk struct {
	Length  int
	Address Address
}

// EncodeChunks returns the table of the stream's chunks.
func EncodeChunks(chunks []Chunk) []byte {
	w := wire.Writer(nil).Uint(uint64(len(chunks)))
	for _, c := range chunks {
		w = w.Uint(uint64(c.Length)).Bytes(c.Address[:])
	}
	return w
}

// ParseChunks decodes the chunk table of a stream of the given length.
func ParseChunks(b []byte, stream int64) ([]Chunk, error) {
	r := wire.NewReader(b)
	chunks := make([]Chunk, r.Below(len(b)/len(Address{})+1))
	for i := range chunks {
		c := &chunks[i]
		c.Length = r.Below(item.ChunkSize + 1)
		readExactly(r, c.Address[:])
		stream -= int64(c.Length)
	}
	if r.Close() != nil || stream != 0 {
		return nil, damaged("the chunk table does not match the frames")
	}
	return chunks, nil
}
