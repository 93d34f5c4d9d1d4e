package erofs

import (
	"encoding/binary"
	"syscall"

	"kestrel.example/treecache/internal/item"
)

// The on-disk format, from fs/erofs/erofs_fs.h in Linux. Only uncompressed
// files in whole blocks are used, which every kernel with EROFS reads.
const (
	blockBits  = 12
	blockSize  = 1 << blockBits
	sectorSize = 512 // the unit of st_blocks

	superOffset = 1024
	magic       = 0xE0F5E1E2

	inodeSize  = 64 // the extended form
	nidUnit    = 32 // an inode's number is its offset in these units
	direntSize = 12
)

var le = binary.LittleEndian

func blocksFor(size int64) int64 { return (size + blockSize - 1) / blockSize }

// putSuper writes the superblock into block 0.
func putSuper(block []byte, top uint16, inodes int, blocks uint32) {
	b := block[superOffset:]
	le.PutUint32(b[0:], magic)
	b[12] = blockBits
	le.PutUint16(b[14:], top)
	le.PutUint64(b[16:], uint64(inodes))
	le.PutUint32(b[36:], blocks)
}

// putInode writes the inode of e, whose content starts at a block.
func putInode(b []byte, e item.Entry, block uint32) {
	const extended = 1
	if kind := e.Mode & syscall.S_IFMT; kind == syscall.S_IFCHR || kind == syscall.S_IFBLK {
		block = e.Rdev
	}
	le.PutUint16(b[0:], extended)
	le.PutUint16(b[4:], uint16(e.Mode))
	le.PutUint64(b[8:], uint64(e.Size))
	le.PutUint32(b[16:], block)
	le.PutUint32(b[24:], e.UID)
	le.PutUint32(b[28:], e.GID)
	le.PutUint64(b[32:], uint64(e.Mtime.Sec))
	le.PutUint32(b[40:], e.Mtime.Nsec)
	le.PutUint32(b[44:], e.Nlink)
}

// fileTypes maps d_type to a dirent's file type.
var fileTypes = map[uint8]uint8{
	syscall.DT_REG: 1, syscall.DT_DIR: 2, syscall.DT_CHR: 3, syscall.DT_BLK: 4,
	syscall.DT_FIFO: 5, syscall.DT_SOCK: 6, syscall.DT_LNK: 7,
}

// putDirents writes one block of a directory: fixed parts, then names.
func putDirents(block []byte, dirents []item.Name) {
	at := len(dirents) * direntSize
	for i, d := range dirents {
		b := block[i*direntSize:]
		le.PutUint64(b[0:], d.Ino)
		le.PutUint16(b[8:], uint16(at))
		b[10] = fileTypes[d.Type]
		at += copy(block[at:], d.Name)
	}
}
