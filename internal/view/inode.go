package view

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"kestrel.example/treecache/internal/item"
)

// Inode returns the inode number that ranks see for a volume's inode. It is the same on every node and unique
// within a volume. Between volumes, two numbers are equal only if 31 hashed bits happen to cancel their difference.
//
// The low 32 bits are storage's own. Git keeps those in its index, and takes a file with others for changed.
func Inode(volume, ino uint64) uint64 {
	var b [8]byte
	binary.LittleEndian.PutUint64(b[:], volume)
	return ino ^ xxh3.Hash(b[:])>>33<<32
}

// InodeIn returns the number that e has in a listing of dir, which may be on
// another volume. It relies on Inode being its own inverse.
func InodeIn(dir, e item.Entry) uint64 { return Inode(dir.Volume, Inode(e.Volume, e.Ino)) }
