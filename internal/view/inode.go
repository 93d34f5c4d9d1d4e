package view

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Inode returns the inode number that ranks see for a volume's inode. It is the
// same on every node and unique within a volume. Between volumes, two numbers
// are equal only if 63 hashed bits happen to cancel their difference.
func Inode(volume, ino uint64) uint64 {
	var b [8]byte
	binary.LittleEndian.PutUint64(b[:], volume)
	return ino ^ xxh3.Hash(b[:])>>1
}
