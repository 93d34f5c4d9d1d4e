// Package buffer lends out scratch memory, so that the data path makes no
// garbage and touches no fresh pages.
package buffer

import (
	"sync"

	"kestrel.example/treecache/internal/item"
)

// Size holds any sealed item, with room for a message's own fields.
const Size = item.MaxSealed + 1024

// A Buffer is scratch memory with arbitrary content.
type Buffer [Size]byte

var pool = sync.Pool{New: func() any { return new(Buffer) }}

// Get borrows a buffer.
func Get() *Buffer { return pool.Get().(*Buffer) }

// Release gives b back.
func (b *Buffer) Release() { pool.Put(b) }
