package root

import (
	"maps"
	"slices"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
)

// failures holds the items on which this root has spent a fetch in vain, until they come. A chunk stands for its pieces.
type failures struct {
	mu    sync.Mutex // guards the fields below
	since map[item.Key]time.Time
	// putOff has the attempts that leave a last fetch to another node for a while.
	putOff map[*fetch]item.Key
}

func wholeOf(key item.Key) item.Key {
	if isRange(key) {
		return key.Chunk()
	}
	return key
}

func (fs *failures) note(key item.Key, when time.Time) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.since == nil {
		fs.since = map[item.Key]time.Time{}
	}
	fs.since[wholeOf(key)] = when
}

func (fs *failures) forget(key item.Key) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	delete(fs.since, wholeOf(key))
}

// age returns how long ago key failed, or 0 and false.
func (fs *failures) age(key item.Key, now time.Time) (_ time.Duration, failed bool) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if when, failed := fs.since[wholeOf(key)]; failed {
		return now.Sub(when), true
	}
	return 0, false
}

func (fs *failures) beginPutOff(f *fetch) (end func()) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.putOff == nil {
		fs.putOff = map[*fetch]item.Key{}
	}
	fs.putOff[f] = f.key
	return func() {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		delete(fs.putOff, f)
	}
}

// PutOff returns the items whose last fetch this root would have another node make.
func (r *Root) PutOff() []item.Key {
	r.failures.mu.Lock()
	defer r.failures.mu.Unlock()
	return slices.Collect(maps.Values(r.failures.putOff))
}
