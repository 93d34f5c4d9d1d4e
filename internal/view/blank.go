package view

import (
	"os"

	"kestrel.example/treecache/internal/item"
)

// A File is an entry and its path in a view.
type File struct {
	Path string
	item.Entry
}

// A Blank is a file in the kernel's page cache that no rank can reach yet.
type Blank interface {
	// Wanted reports whether it can still be of use: ranks have not come to the file by themselves.
	Wanted() bool
	// Store puts content there. The content begins with a page, and ends with one or with the file.
	Store(content []byte, off int64)
}

// PageSize is the size of the kernel's pages.
var PageSize = int64(os.Getpagesize())

// RoundToPage returns the first offset from off on at which a page begins.
func RoundToPage(off int64) int64 { return (off + PageSize - 1) &^ (PageSize - 1) }
