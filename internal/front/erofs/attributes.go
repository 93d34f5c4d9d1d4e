package erofs

import (
	"iter"

	"kestrel.example/treecache/internal/front/view"
	"kestrel.example/treecache/internal/item"
)

// Shown returns e as the kernel shows it from a place in an image's table of
// inodes. A directory's size must already be its DirectorySize.
//
// EROFS stores one time and no block count, and an inode's number is its address.
// A tree that shows the same by itself looks alike with an image and without.
func Shown(e item.Entry, place int) item.Entry {
	if !e.IsFile() && !e.IsDir() && !e.IsSymlink() {
		e.Size = 0
	}
	e.Volume, e.Ino = view.SavedVolume, Inode(place)
	e.Ctime = e.Mtime
	e.Blocks = blocksFor(e.Size) * (blockSize / sectorSize)
	return e
}

// Inode returns the number of the inode at a place in the table, which starts at block 1.
func Inode(place int) uint64 { return (blockSize + uint64(place)*inodeSize) / nidUnit }

// placeOf is the inverse of Inode.
func placeOf(ino uint64) int { return int((ino*nidUnit - blockSize) / inodeSize) }

// SmallDirectory is the least DirectorySize, which most directories have.
const SmallDirectory = blockSize

// DirectorySize returns the size of a directory whose listing has names of the given lengths.
func DirectorySize(nameLengths iter.Seq[int]) int64 {
	return int64(len(blockBreaks(nameLengths))+1) * blockSize
}

// blockBreaks returns which of a listing's names start a further block. Every block
// leaves room for "." and "..", so that it does not matter where those fall.
func blockBreaks(nameLengths iter.Seq[int]) (breaks []int) {
	const room = blockSize - 2*direntSize - len(".") - len("..")
	i, used := 0, 0
	for length := range nameLengths {
		if used += direntSize + length; used > room {
			breaks, used = append(breaks, i), direntSize+length
		}
		i++
	}
	return breaks
}
