// Package storetest has a cache disk that tests can stall.
package storetest

import (
	"sync"
	"sync/atomic"

	"kestrel.example/treecache/internal/peer/store"
)

// A Disk is a store.Disk that can be stalled.
type Disk struct {
	store.Disk
	// Held counts the reads that have met a stall.
	Held  atomic.Int32
	stall atomic.Pointer[chan struct{}]
}

// Wrap puts a Disk under r, which must not be in use yet.
func Wrap(r *store.Reader) *Disk {
	d := &Disk{Disk: r.Disk}
	r.Disk = d
	return d
}

// Stall acts as if nothing were in memory, and holds all reads until resume is called.
func (d *Disk) Stall() (resume func()) {
	over := make(chan struct{})
	d.stall.Store(&over)
	return sync.OnceFunc(func() {
		d.stall.Store(nil)
		close(over)
	})
}

// TryReadAt fails during a stall.
func (d *Disk) TryReadAt(p []byte, off int64) bool {
	return d.stall.Load() == nil && d.Disk.TryReadAt(p, off)
}

// ReadAt waits for the end of a stall.
func (d *Disk) ReadAt(p []byte, off int64) (int, error) {
	if over := d.stall.Load(); over != nil {
		d.Held.Add(1)
		<-*over
	}
	return d.Disk.ReadAt(p, off)
}
