// Package view is the tree of files that a mount shows: the job's snapshot of
// live storage, with saved snapshots grafted onto it.
package view

import (
	"context"

	"kestrel.example/treecache/internal/item"
)

// A Node is a file, directory or link. It never changes, and is safe for
// concurrent use.
//
// An *item.Refusal is the snapshot's answer and holds for the whole job. Any
// other error is a passing failure.
type Node interface {
	// Entry returns the node's attributes.
	Entry() item.Entry
	// Lookup returns a directory's child, or a refusal with ENOENT.
	Lookup(ctx context.Context, name string) (Node, error)
	// List returns a directory's names. Callers must not change them.
	List(ctx context.Context) (item.Listing, error)
	// ReadAt fills all of p with a file's bytes from off, or fails. The range
	// must lie within the file.
	ReadAt(ctx context.Context, p []byte, off int64) error
	// Await returns once a range of a file can be read without waiting. It decodes nothing.
	Await(ctx context.Context, off, length int64) error
	// Prefetch says that a range of a file will be read soon. It does not wait.
	Prefetch(off, length int64)
}

// A Filtered directory can answer most misses with no wait and no garbage. A search makes ten for each file.
type Filtered interface {
	// Miss reports whether name is sure to be missing, and then stands for its Lookup. It does not keep name.
	Miss(name []byte, byRank bool) bool
}

// Items is a node's cache, as the live view reads it. Each call returns within
// the read deadline, and returns a refusal as an *item.Refusal error.
type Items interface {
	// Entry returns the attributes of path.
	Entry(ctx context.Context, path string) (item.Entry, error)
	// Whole returns a copy of an item, and a refusal as that item.
	Whole(ctx context.Context, key item.Key) (item.Answer, error)
	// ReadAt fills all of p with the bytes of an item's body from off. If p is empty, it only waits for the item.
	ReadAt(ctx context.Context, key item.Key, p []byte, off int) error
	// Prefetch starts to bring an item into the cache, unless it is there or on
	// its way. It does not wait.
	Prefetch(key item.Key)
}

// KernelRead is the most that the kernel reads by itself, ahead of a reader or around a page that was touched.
const KernelRead = 128 << 10

// WarmerKey is the key under which a request's context holds true if the warmer made it.
// Ranks may come to wait for such a request, so it is as urgent as theirs. But it shows
// nothing of what they use.
type WarmerKey struct{}
