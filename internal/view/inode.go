package view

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"kestrel.example/treecache/internal/item"
)

// A Numbering gives the inode numbers that ranks see. They are the same on every node and unique within a volume.
// Between volumes, two numbers are equal only if 21 hashed bits happen to cancel their difference.
//
// The low 32 bits are storage's own. Git keeps those in its index, and takes a file with others for changed.
// So are those from the 54th up, since JavaScript would round a larger number to its neighbours'.
type Numbering struct {
	// Main is the volume whose numbers are all storage's, as a 32-bit program needs.
	Main uint64
}

// Of returns the number of a volume's inode.
func (n Numbering) Of(volume, ino uint64) uint64 { return ino ^ markOf(volume) ^ markOf(n.Main) }

func markOf(volume uint64) uint64 {
	const lowBits, markBits = 32, 21
	var b [8]byte
	binary.LittleEndian.PutUint64(b[:], volume)
	return xxh3.Hash(b[:]) >> (64 - markBits) << lowBits
}

// InodeIn returns the number that e has in a listing of dir, which may be on another volume.
func InodeIn(dir, e item.Entry) uint64 { return Numbering{Main: dir.Volume}.Of(e.Volume, e.Ino) }
