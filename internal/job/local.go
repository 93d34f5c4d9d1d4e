package job

import (
	"os"
	"path/filepath"
)

// Local is what one node's two processes are told by the supervisor that
// starts them.
type Local struct {
	Spec *Spec
	// Node is the node's number.
	Node int
	// Dir is the node's private directory, as an absolute path.
	Dir Dir
	// CacheSize is the most bytes that the cache may take.
	CacheSize int64
	// Disk holds the part of the cache that is not in memory. It may be nil.
	Disk *os.File
	// Ledger is the memory that holds the node's ledger. The front has none.
	Ledger *os.File
	// Incarnation is random and not 0. It stays the same while the supervisor
	// lives, which shows that what was written under it is current.
	Incarnation uint64
}

// A Dir is a node's private directory.
type Dir string

// Mount is the node's mount point, which is its ranks' prefix.
func (d Dir) Mount() string { return filepath.Join(string(d), "mnt") }

// Entrance holds what ranks need to enter the node.
func (d Dir) Entrance() string { return filepath.Join(string(d), "entrance") }

// Cache is the file that holds the cached items that have left memory.
func (d Dir) Cache() string { return filepath.Join(string(d), "cache") }
