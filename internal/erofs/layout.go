// Package erofs presents a tree as an EROFS image, so that the kernel can look
// names up in it without a FUSE request for each.
//
// The image is never stored. Only its layout is worked out in advance, and each
// block is made from the tree when the kernel reads it. Block 0 has the
// superblock, the table of inodes follows, and then each inode's content.
package erofs

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sort"
	"syscall"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// An Image is the EROFS image of a tree. It is safe for concurrent use.
type Image struct {
	target func(link item.Entry) string
	// slots has every name, breadth first from the top, so that a directory's
	// children are consecutive.
	slots  []slot
	dirs   map[uint32]*directory // by slot
	blocks uint32
}

// A slot is a name's place in the table of inodes.
type slot struct {
	parent uint32
	// inode is the slot of the file's first name, which is mostly this one.
	inode uint32
	// block is where the content starts, after the table. It ends at the next slot's.
	block uint32
}

type directory struct {
	node    view.Node
	listing item.Listing
	first   uint32 // the slot of listing[0]
	// pages says which dirent starts each block, and then how many there are.
	pages []int
}

// New lays out the image of tree, in which a symlink leads to target(link).
//
// An image answers every lookup from its listings, so New fails for a tree with
// any name or listing that it cannot have.
func New(ctx context.Context, tree view.Node, target func(link item.Entry) string) (*Image, error) {
	im := &Image{target: target, slots: []slot{{}}, dirs: map[uint32]*directory{}}
	firstNames := map[[2]uint64]uint32{}
	var blocks int64
	for i := uint32(0); int(i) < len(im.slots); i++ {
		node, err := tree, error(nil)
		if i > 0 {
			if node, err = im.node(ctx, i); err != nil {
				return nil, err
			}
		}
		im.slots[i].inode, im.slots[i].block = i, uint32(blocks)
		e := node.Entry()
		if e.IsDir() {
			if err := im.addDirectory(ctx, i, node); err != nil {
				return nil, err
			}
		} else if e.Nlink > 1 {
			id := [2]uint64{e.Volume, e.Ino}
			if first, ok := firstNames[id]; ok {
				im.slots[i].inode = first
				continue
			}
			firstNames[id] = i
		}
		if blocks += blocksFor(im.size(i, e)); im.tableEnd()+blocks >= math.MaxUint32 {
			return nil, errors.New("the tree is larger than 16 TiB")
		}
	}
	im.blocks = uint32(im.tableEnd() + blocks)
	return im, nil
}

func (im *Image) addDirectory(ctx context.Context, i uint32, node view.Node) error {
	listing, err := node.List(ctx)
	if err != nil {
		return err
	}
	if node.Entry().ByName {
		return fmt.Errorf("the listing of %q does not answer lookups", im.path(i))
	}
	d := &directory{node: node, listing: listing, first: uint32(len(im.slots))}
	im.dirs[i] = d
	for range listing {
		im.slots = append(im.slots, slot{parent: i})
	}
	used := blockSize
	for k := range len(listing) + 2 {
		size := direntSize + len(im.dirent(i, k).name)
		if used += size; used > blockSize {
			d.pages, used = append(d.pages, k), size
		}
	}
	d.pages = append(d.pages, len(listing)+2)
	return nil
}

// dirent returns the k-th name of the directory in slot i. The kernel searches
// by bisection, so "." and ".." take their places in byte order.
func (im *Image) dirent(i uint32, k int) dirent {
	d := im.dirs[i]
	for _, dot := range []dirent{{".", i, syscall.DT_DIR}, {"..", im.slots[i].parent, syscall.DT_DIR}} {
		if k < len(d.listing) && d.listing[k].Name < dot.name {
			break
		}
		if k == 0 || k <= len(d.listing) && d.listing[k-1].Name < dot.name {
			return dot
		}
		k--
	}
	n := d.listing[k]
	return dirent{n.Name, im.slots[d.first+uint32(k)].inode, n.Type}
}

// size returns the length of the content of slot i, whose entry is e.
func (im *Image) size(i uint32, e item.Entry) int64 {
	switch {
	case e.IsDir():
		return int64(len(im.dirs[i].pages)-1) * blockSize
	case e.IsSymlink():
		return int64(len(im.target(e)))
	case e.IsFile():
		return e.Size
	}
	return 0
}

// tableEnd returns the first block after the table of inodes.
func (im *Image) tableEnd() int64 { return 1 + blocksFor(int64(len(im.slots))*inodeSize) }

// slotAt returns the slot whose content has a block, counted from the table's end.
func (im *Image) slotAt(block int64) uint32 {
	return uint32(sort.Search(len(im.slots), func(i int) bool { return int64(im.slots[i].block) > block }) - 1)
}

func (im *Image) name(i uint32) string {
	parent := im.dirs[im.slots[i].parent]
	return parent.listing[i-parent.first].Name
}

// path returns slot i's path below the top of the tree.
func (im *Image) path(i uint32) string {
	if i == 0 {
		return "."
	}
	return im.path(im.slots[i].parent) + "/" + im.name(i)
}

func (im *Image) node(ctx context.Context, i uint32) (view.Node, error) {
	if d, ok := im.dirs[i]; ok {
		return d.node, nil
	}
	return im.dirs[im.slots[i].parent].node.Lookup(ctx, im.name(i))
}
