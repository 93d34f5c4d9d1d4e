package fuse

import "sync/atomic"

// records is a table whose numbers are the kernel's node IDs. The low half of an ID is a slot,
// and the high half counts that slot's earlier uses, so no ID is used twice.
//
// Any goroutine may call get, with no lock. Only one at a time may add or remove.
type records struct {
	pages atomic.Pointer[[]*recordPage]
	// free holds the next ID of each slot that is empty again, and last is the highest slot so far.
	free []uint64
	last uint64
}

const recordsPerPage, nextUse = 1 << 10, 1 << 32

type recordPage [recordsPerPage]atomic.Pointer[inode]

func (r *records) slot(id uint64) *atomic.Pointer[inode] {
	return &(*r.pages.Load())[id%nextUse/recordsPerPage][id%recordsPerPage]
}

// get returns the inode with an ID, or nil if it has been removed.
func (r *records) get(id uint64) *inode {
	if id%nextUse >= uint64(len(*r.pages.Load()))*recordsPerPage {
		return nil // by an earlier mount process
	}
	if n := r.slot(id).Load(); n != nil && n.id == id {
		return n
	}
	return nil
}

// add gives n its ID. The first is 1, which is the top directory's.
func (r *records) add(n *inode) *inode {
	if top := len(r.free) - 1; top >= 0 {
		n.id, r.free = r.free[top], r.free[:top]
	} else {
		r.extend(r.last + 1)
		n.id = r.last
	}
	r.slot(n.id).Store(n)
	return n
}

// extend adds slots up to that of id.
func (r *records) extend(id uint64) {
	for r.last < id%nextUse {
		if r.last++; r.last == 1 {
			r.pages.Store(&[]*recordPage{new(recordPage)})
		} else if r.last%recordsPerPage == 0 {
			r.pages.Store(new(append(*r.pages.Load(), new(recordPage))))
		}
	}
}

// reuseAbove frees the empty slots that extend has made, with IDs above highest.
func (r *records) reuseAbove(highest uint64) {
	for slot := r.last; slot > 0; slot-- {
		if r.slot(slot).Load() == nil {
			r.free = append(r.free, (highest/nextUse+1)*nextUse+slot)
		}
	}
}

func (r *records) remove(n *inode) {
	r.slot(n.id).Store(nil)
	r.free = append(r.free, n.id+nextUse)
}

func (r *records) len() int { return int(r.last) - len(r.free) }
