package view

import (
	"syscall"

	"kestrel.example/treecache/internal/item"
)

// Dirents are a directory's names as ranks read them: its listing, with "." and
// ".." at their places in byte order, where an image must have them.
type Dirents struct {
	listing item.Listing
	dots    [2]dot
}

type dot struct {
	item.Name
	// after is how many of the listing's names come before it.
	after int
}

// NewDirents returns the names of dir, given its parent and its listing.
func NewDirents(dir, parent item.Entry, listing item.Listing) Dirents {
	place := func(name string, e item.Entry) dot {
		after, _ := listing.Index(name)
		return dot{item.Name{Name: name, Ino: InodeIn(dir, e), Type: syscall.DT_DIR}, after}
	}
	return Dirents{listing, [...]dot{place(".", dir), place("..", parent)}}
}

// Len returns how many names there are.
func (d Dirents) Len() int { return len(d.listing) + len(d.dots) }

// At returns the i-th name.
func (d Dirents) At(i int) item.Name {
	for _, dot := range d.dots {
		if i == dot.after {
			return dot.Name
		}
		if i < dot.after {
			break
		}
		i--
	}
	return d.listing[i]
}

// Place returns where among the names the listing's i-th is.
func (d Dirents) Place(i int) int {
	place := i
	for _, dot := range d.dots {
		if dot.after <= i {
			place++
		}
	}
	return place
}
