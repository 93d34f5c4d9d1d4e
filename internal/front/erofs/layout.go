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

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/front/view"
	"kestrel.example/treecache/internal/item"
)

// An Image is the EROFS image of a tree. It is safe for concurrent use.
type Image struct {
	target func(link item.Entry) string
	// above is the directory that holds the tree.
	above item.Entry
	// slots has every name, breadth first from the top, so that a directory's
	// children are consecutive.
	slots []slot
	dirs  map[uint32]*directory // by slot
	// table has, for each place in the table of inodes, the slot of that
	// inode's first name, or vacant.
	table  []uint32
	blocks uint32
}

const vacant = math.MaxUint32

// A slot is one name in the tree.
type slot struct {
	parent uint32
	// block is where the content starts, after the table. It ends at the next slot's.
	block uint32
}

type directory struct {
	node    view.Node
	listing item.Listing
	first   uint32 // the slot of listing[0]
	breaks  []int  // see blockBreaks
}

// New lays out the image of tree, which is in the directory above, and in which
// a symlink leads to target(link). The tree's entries must come from Shown.
//
// New fails unless the image would give all the answers that the tree gives. So
// it fails for a tree with any name, listing or content that it cannot have.
func New(ctx context.Context, tree view.Node, above item.Entry, target func(link item.Entry) string) (*Image, error) {
	if tree.Entry().Ino > math.MaxUint16 {
		return nil, errors.New("the top's inode number has more than 16 bits")
	}
	im := &Image{target: target, above: above, slots: []slot{{}}, dirs: map[uint32]*directory{}}
	var blocks int64
	for i := uint32(0); int(i) < len(im.slots); i++ {
		node, err := tree, error(nil)
		if i > 0 {
			if node, err = im.node(ctx, i); err != nil {
				return nil, err
			}
		}
		im.slots[i].block = uint32(blocks)
		size, err := im.add(ctx, i, node)
		if err != nil {
			return nil, fmt.Errorf("%q: %w", im.path(i), err)
		}
		if blocks += blocksFor(size); im.tableEnd()+blocks >= math.MaxUint32 {
			return nil, errors.New("the tree is larger than 16 TiB")
		}
	}
	im.blocks = uint32(im.tableEnd() + blocks)
	return im, nil
}

// add puts the node of slot i into the table, and returns how much content that adds.
func (im *Image) add(ctx context.Context, i uint32, node view.Node) (size int64, err error) {
	e := node.Entry()
	if e.Volume != view.SavedVolume {
		return 0, errors.New("it is in no saved snapshot")
	}
	place := placeOf(e.Ino)
	for len(im.table) <= place {
		im.table = append(im.table, vacant)
	}
	if im.table[place] != vacant { // a hard link
		return 0, nil
	}
	im.table[place], size = i, im.size(e)
	switch {
	case e.IsDir():
		err = im.addDirectory(ctx, i, node)
	case e.IsSymlink() && size >= unix.PathMax: // the kernel would cut it short
		err = unix.ENAMETOOLONG
	case e.IsFile() && size > 0: // an image would turn a refusal into EIO
		err = node.ReadAt(ctx, nil, size)
	}
	return size, err
}

func (im *Image) addDirectory(ctx context.Context, i uint32, node view.Node) error {
	listing, err := node.List(ctx)
	if err != nil {
		return err
	}
	nameLengths := func(yield func(int) bool) {
		for _, n := range listing {
			if !yield(len(n.Name)) {
				return
			}
		}
	}
	switch e := node.Entry(); {
	case e.ByName:
		return errors.New("its listing does not answer lookups")
	case e.Size != DirectorySize(nameLengths): // another snapshot was grafted into it
		return errors.New("its size does not fit its names")
	}
	im.dirs[i] = &directory{node: node, listing: listing, first: uint32(len(im.slots)), breaks: blockBreaks(nameLengths)}
	for range listing {
		im.slots = append(im.slots, slot{parent: i})
	}
	return nil
}

// dirents returns the names in one block of the directory in slot i.
func (im *Image) dirents(i uint32, block int) []item.Name {
	d, parent := im.dirs[i], im.above
	if i > 0 {
		parent = im.dirs[im.slots[i].parent].node.Entry()
	}
	all := view.NewDirents(d.node.Entry(), parent, d.listing)
	from, end := 0, all.Len()
	if block > 0 {
		from = all.Place(d.breaks[block-1])
	}
	if block < len(d.breaks) {
		end = all.Place(d.breaks[block])
	}
	names := make([]item.Name, end-from)
	for k := range names {
		names[k] = all.At(from + k)
	}
	return names
}

// size returns the length of e's content.
func (im *Image) size(e item.Entry) int64 {
	if e.IsSymlink() {
		return int64(len(im.target(e)))
	}
	return e.Size
}

// tableEnd returns the first block after the table of inodes.
func (im *Image) tableEnd() int64 { return 1 + blocksFor(int64(len(im.table))*inodeSize) }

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
