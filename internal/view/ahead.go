package view

import "kestrel.example/treecache/internal/item"

// Room is the sizes that bound a node's reading ahead.
type Room struct {
	// Ahead is the most bytes ahead of all the node's readers together.
	Ahead int64
	// Node is the size of its cache, and Job how much the job's caches can keep.
	Node, Job int64
}

// A LargeFile is a live file of more than one chunk.
type LargeFile struct {
	Path string
	Size int64
	// Streamed says that it is read through the node that [Streamed] returned.
	Streamed bool
}

// A Read is a rank's request for a range of a file.
type Read struct {
	Off, Length int64
	Thread      uint32
}

// ThreadKey is the key under which a request's context holds the number of the thread that made it.
type ThreadKey struct{}

// ReadAhead follows ranks' reads of large files. Package readahead has the rule.
type ReadAhead interface {
	// Note is told of a read, and returns the kind of item to ask for. It does not wait.
	Note(file LargeFile, read Read) item.Kind
}

// Streamed returns a live file for a reader that knows which parts of it will be
// needed. Only the next chunks of a run of reads are fetched ahead.
func Streamed(file Node) Node {
	n, live := file.(*liveNode)
	if !live {
		return file
	}
	return &liveNode{tree: n.tree, parent: n.parent, name: n.name, entry: n.entry, statOnly: n.statOnly, streamed: true}
}
