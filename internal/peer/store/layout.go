// Package store is a node's cache: one file of bounded size, which the cache
// process writes and the front reads at the same time, with no lock between them.
//
// The file holds a table of segments, a hash index, and the segments. Items are
// appended to a segment, and evicted a whole segment at a time. The index is
// only a hint: every read checks the root's digests. So a read that races with
// eviction, a damaged file, a torn write and another job's file are all just
// misses, and nothing needs fsync or a recovery pass.
package store

import (
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"unsafe"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/peer/space"
)

// MinSize is the smallest cache.
const MinSize = 8 << 20

const (
	page = 4096
	// stampSize is the room at the file's start for the number that names its job and layout.
	stampSize = 64
)

// A segment is a row of the segment table.
type segment struct {
	// epoch rises with each reuse of any segment. It is 0 until the first use.
	epoch       atomic.Uint64
	class, used atomic.Uint32
}

// layout places the parts of a cache file.
type layout struct {
	segments, buckets int
	size, segmentSize int64
	indexAt, dataAt   int64
}

func layoutFor(size int64) layout {
	roundUp := func(n int64) int64 { return (n + page - 1) / page * page }
	l := layout{
		size:        size,
		buckets:     int(min(max(size/1024, 1<<13), 1<<21)/bucketSlots) / allShares * allShares,
		segmentSize: roundUp(item.MaxSealed) * min(max(size/(16*item.MaxSealed), 1), 8), // up to an item at its end is wasted
	}
	l.indexAt = roundUp(stampSize + size/l.segmentSize*int64(unsafe.Sizeof(segment{})))
	l.dataAt = roundUp(l.indexAt + int64(l.buckets)*int64(unsafe.Sizeof(bucket{})))
	l.segments = int((size - l.dataAt) / l.segmentSize)
	return l
}

func (l layout) offset(segment uint32) int64 { return l.dataAt + int64(segment)*l.segmentSize }

// SaltOf returns the salt of a job's digests.
func SaltOf(spec *job.Spec) item.Salt { return item.Salt(spec.Key.Number("digest salt")) }

// memorySize is the cache of a node whose disk is full.
const memorySize = 64 << 20

// Prepare opens a node's cache file for its two processes. It keeps what this
// job left there and drops anything else. If the disk is full it says so and
// returns a small cache in memory, since the node's peers and ranks need it.
func Prepare(local job.Local) (*os.File, error) {
	if local.CacheSize < MinSize {
		return nil, fmt.Errorf("a cache of %s is too small: the least is %s",
			humanize.IBytes(uint64(max(local.CacheSize, 0))), humanize.IBytes(MinSize))
	}
	f, err := os.OpenFile(local.Dir.Cache(), os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW|unix.O_NOATIME, 0o600)
	if err == nil {
		err = format(f, local.CacheSize, SaltOf(local.Spec))
	}
	if !space.IsFull(err) {
		return f, err
	}
	size := min(local.CacheSize, memorySize)
	slog.Warn("the cache disk is full, so this node caches in memory; free some space or choose another --dir",
		"node", local.Node, "dir", string(local.Dir), "size", humanize.IBytes(uint64(size)))
	_ = os.Remove(local.Dir.Cache()) // it may never have been made
	fd, err := unix.MemfdCreate("treecache", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	f = os.NewFile(uintptr(fd), "cache in memory")
	if err := format(f, size, SaltOf(local.Spec)); err != nil {
		return nil, err
	}
	_, err = unix.FcntlInt(f.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK)
	return f, err
}

// sizeOf returns the size that Prepare gave f. Its length is no guide, since
// anybody may have cut a file on disk. One in memory is known by its seal.
func sizeOf(local job.Local, f *os.File) int64 {
	if seals, err := unix.FcntlInt(f.Fd(), unix.F_GET_SEALS, 0); err == nil && seals&unix.F_SEAL_SHRINK != 0 {
		return min(local.CacheSize, memorySize)
	}
	return local.CacheSize
}

// format makes f an empty cache unless it is already this job's, and reserves
// the index and the first segments. It closes f if it fails.
func format(f *os.File, size int64, salt item.Salt) (err error) {
	defer func() {
		if err != nil {
			_ = f.Close()
		}
	}()
	stamp := fmt.Appendf(nil, "treecache %016x %d\n", salt, size)
	found := make([]byte, len(stamp))
	if _, err := f.ReadAt(found, 0); err != nil || string(found) != string(stamp) {
		if err := f.Truncate(0); err != nil {
			return err
		}
	}
	if err := f.Truncate(size); err != nil {
		return err
	}
	l := layoutFor(size)
	if err := space.Reserve(f, 0, l.offset(uint32(min(l.segments, int(2*classes))))); err != nil {
		return err
	}
	_, err = f.WriteAt(stamp, 0)
	return err
}
