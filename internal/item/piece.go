package item

import (
	"iter"
	"math/bits"
)

// A piece is a half of a chunk, or a half of a piece, down to MinPiece. So a scattered read can
// ask for just its own pages, and few items can overlap. A piece's Index has its size in the
// top three bits, and in the others its number among those of that size. A slice or a guess has the shape of a piece.

const (
	// MinPiece is the size of the smallest pieces.
	MinPiece = 4 << 10
	// MaxPieced is the size of the largest file that can be read by pieces.
	MaxPieced = MinPiece << numberBits

	numberBits = 29
)

// RangeOf returns the chunk or piece of a file that has an offset in it, and whose
// length is a power of two from MinPiece to ChunkSize.
func RangeOf(path string, offset, length int64) Key {
	if length == ChunkSize {
		return ChunkOf(path, uint32(offset/length))
	}
	return Key{KindPiece, path, uint32(bits.TrailingZeros64(uint64(length/MinPiece)))<<numberBits | uint32(offset/length)}
}

// Range returns the part of its file that a chunk, piece or slice covers, if the file
// is long enough. For any other item, length is 0.
func (k Key) Range() (offset, length int64) {
	switch k.Kind {
	case KindChunk:
		return int64(k.Index) * ChunkSize, ChunkSize
	case KindPiece, KindSlice, KindGuess:
		length = MinPiece << (k.Index >> numberBits)
		return int64(k.Index%(1<<numberBits)) * length, length
	default:
		return 0, 0
	}
}

// IsPart reports whether k has the shape of a piece.
func (k Key) IsPart() bool {
	_, length := k.Range()
	return 0 < length && length < ChunkSize
}

// Within returns where k's bytes lie in the body of an item around it, which has the given size.
func (k Key) Within(around Key, size int) (from, to int) {
	start, _ := around.Range()
	offset, length := k.Range()
	return min(int(offset-start), size), min(int(offset+length-start), size)
}

// FirstPiece returns the longest item that has the byte at off, and no page outside off to end.
func FirstPiece(path string, off, end int64) Key {
	off, end = off/MinPiece*MinPiece, end+MinPiece-1
	length := int64(ChunkSize)
	for off%length != 0 || off+length > end {
		length /= 2
	}
	return RangeOf(path, off, length)
}

// Cover yields the chunks, pieces or slices that a range of a file lies in. A chunk that it fills comes whole.
func Cover(kind Kind, path string, off, end int64) iter.Seq[Key] {
	return func(yield func(Key) bool) {
		for at := off; at < end; {
			key := RangeOf(path, at, ChunkSize)
			if kind != KindChunk {
				if key = FirstPiece(path, at, end); key.Kind != KindChunk {
					key.Kind = kind
				}
			}
			start, length := key.Range()
			if at = start + length; !yield(key) {
				return
			}
		}
	}
}

// Chunk returns the chunk that holds a piece or a slice.
func (k Key) Chunk() Key {
	offset, _ := k.Range()
	return RangeOf(k.Path, offset, ChunkSize)
}

// Around returns the items that hold all of a piece, its chunk first. Other items have none.
func (k Key) Around() (keys []Key) {
	offset, own := k.Range()
	for length := int64(ChunkSize); own > 0 && length > own; length /= 2 {
		keys = append(keys, RangeOf(k.Path, offset, length))
	}
	return keys
}

// Halves returns the two pieces that a chunk or piece is made of, or none.
func (k Key) Halves() []Key {
	offset, length := k.Range()
	if length <= MinPiece || offset >= MaxPieced {
		return nil
	}
	return []Key{RangeOf(k.Path, offset, length/2), RangeOf(k.Path, offset+length/2, length/2)}
}
