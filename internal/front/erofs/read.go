package erofs

import (
	"context"
	"fmt"
)

// Size returns the image's length in bytes.
func (im *Image) Size() int64 { return int64(im.blocks) * blockSize }

// ReadAt fills all of p with the image's bytes from off, or fails. The range
// must lie within the image.
func (im *Image) ReadAt(ctx context.Context, p []byte, off int64) error {
	for len(p) > 0 {
		n, err := im.readSome(ctx, p, off)
		if err != nil {
			return err
		}
		p, off = p[n:], off+int64(n)
	}
	return nil
}

// readSome fills the start of p, and returns how many bytes that is.
func (im *Image) readSome(ctx context.Context, p []byte, off int64) (int, error) {
	block, skip := off/blockSize, off%blockSize
	if skip == 0 && len(p) >= blockSize {
		return im.read(ctx, p[:len(p)-len(p)%blockSize], block)
	}
	// A rank's O_DIRECT read comes in sectors.
	whole := make([]byte, blockSize)
	if _, err := im.read(ctx, whole, block); err != nil {
		return 0, err
	}
	return copy(p, whole[skip:]), nil
}

// read fills at least one of the whole blocks in p, and returns how many bytes it filled.
func (im *Image) read(ctx context.Context, p []byte, block int64) (int, error) {
	if block >= im.tableEnd() {
		block -= im.tableEnd()
		i := im.slotAt(block)
		n, err := im.readContent(ctx, p, i, block-int64(im.slots[i].block))
		if err != nil {
			return 0, fmt.Errorf("%q: %w", im.path(i), err)
		}
		return n, nil
	}
	p = p[:blockSize]
	clear(p)
	if block == 0 {
		putSuper(p, uint16(im.dirs[0].node.Entry().Ino), len(im.slots), im.blocks)
		return blockSize, nil
	}
	const perBlock = blockSize / inodeSize
	first := int(block-1) * perBlock
	for k, i := range im.table[first:min(first+perBlock, len(im.table))] {
		if i == vacant {
			continue
		}
		node, err := im.node(ctx, i)
		if err != nil {
			return 0, err
		}
		e := node.Entry()
		e.Size = im.size(e)
		putInode(p[k*inodeSize:], e, uint32(im.tableEnd())+im.slots[i].block)
	}
	return blockSize, nil
}

// readContent is read for a block of slot i's content.
func (im *Image) readContent(ctx context.Context, p []byte, i uint32, block int64) (int, error) {
	node, err := im.node(ctx, i)
	if err != nil {
		return 0, err
	}
	e := node.Entry()
	if e.IsFile() {
		off := block * blockSize
		n := min(int64(len(p)), e.Size-off)
		padded := blocksFor(n) * blockSize
		clear(p[n:padded])
		return int(padded), node.ReadAt(ctx, p[:n], off)
	}
	p = p[:blockSize]
	clear(p)
	if e.IsSymlink() {
		copy(p, im.target(e)[block*blockSize:])
		return blockSize, nil
	}
	putDirents(p, im.dirents(i, int(block)))
	return blockSize, nil
}
