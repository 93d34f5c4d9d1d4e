package job

import (
	"cmp"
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
	// DiskReserve is how many bytes it leaves free on its disk.
	DiskReserve int64
	// Disk holds the part of the cache that is not in memory. It may be nil.
	Disk *os.File
	// Ledger is the memory that holds the node's ledger. The mount process has none.
	Ledger *os.File
	// RestartState is the file of package restart.
	RestartState *os.File
	// Incarnation is random and not 0. It stays the same while the supervisor
	// lives, which shows that what was written under it is current.
	Incarnation uint64
	// HoldsThreads says that ranks may leave this process no more threads, so it must make them before it is ready.
	HoldsThreads bool
}

// Prefix is where the node serves.
func (l Local) Prefix() string {
	if l.Spec.SitePrefix {
		return SitePrefix
	}
	return l.Dir.Mount()
}

// SitePrefix is the prefix of a centre's installation.
const SitePrefix = "/treecache"

// A Dir is a node's private directory.
type Dir string

// Mount is the mount point of a node that makes its own mount.
func (d Dir) Mount() string { return filepath.Join(string(d), "mnt") }

// SiteLink is a symlink to SitePrefix, in the directory of a node that serves there.
func (d Dir) SiteLink() string { return filepath.Join(d.MountHolder(), "prefix") }

// Prefix is Local.Prefix for a rank, which has no Spec.
func (d Dir) Prefix() string {
	site, _ := os.Readlink(d.SiteLink()) // most nodes have none
	return cmp.Or(site, d.Mount())
}

// MountHolder holds what ranks need to enter the node.
func (d Dir) MountHolder() string { return filepath.Join(string(d), "entrance") }

// Uncovered is a prefix under which the ranks' namespace shows storage's own directories in place, read-only.
func (d Dir) Uncovered() string { return filepath.Join(d.MountHolder(), "uncovered") }

// WaveMark is a symlink that is there while ranks must wait for their node's wave.
func (d Dir) WaveMark() string { return filepath.Join(d.MountHolder(), "wave") }

// Cache is the file that holds the cached items that have left memory.
func (d Dir) Cache() string { return filepath.Join(string(d), "cache") }
