package storage

import "sync"

// Removals records the paths that the snapshot has, and that storage has since been
// validated to lack. A Reader refuses those without a lookup. Otherwise each item below a
// removed directory would ask storage for that one missing path again.
// It must be safe for concurrent use.
type Removals interface {
	Removed(path string) bool
	NoteRemoved(path string)
}

// ownRemovals are the Removals of a Reader that shares them with no other.
type ownRemovals struct{ paths sync.Map }

func (o *ownRemovals) NoteRemoved(path string) { o.paths.Store(path, true) }

func (o *ownRemovals) Removed(path string) bool {
	_, ok := o.paths.Load(path)
	return ok
}
