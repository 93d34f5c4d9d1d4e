package storage

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"kestrel.example/treecache/internal/item"
)

// progress is how far a call has come.
type progress struct {
	// steps counts the operations that it began before its first failure.
	steps atomic.Int64
	// seen is what steps was when Stuck last looked, or -1.
	seen int64
	// table is the mounts as its latest attempt began.
	table atomic.Pointer[mountTable]
}

// underway holds the calls that have yet to end.
type underway struct {
	mu    sync.Mutex
	calls map[*progress]item.Key
	// watches maps each *atomic.Bool of Watch to its item.
	watches sync.Map
}

func (u *underway) enter(p *progress, what item.Key) (leave func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.calls == nil {
		u.calls = map[*progress]item.Key{}
	}
	u.calls[p], p.seen = what, -1
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		delete(u.calls, p)
	}
}

// succeeded notes that storage has answered a call.
func (u *underway) succeeded(what item.Key) {
	for answered, key := range u.watches.Range {
		if key == what {
			answered.(*atomic.Bool).Store(true)
		}
	}
}

// Watch tells whether storage has answered a call for key, from now until stop is called.
func (r *Reader) Watch(key item.Key) (answered func() bool, stop func()) {
	flag := new(atomic.Bool)
	r.underway.watches.Store(flag, key)
	return flag.Load, func() { r.underway.watches.Delete(flag) }
}

// Underway returns the items whose calls have yet to end.
func (r *Reader) Underway() []item.Key {
	r.underway.mu.Lock()
	defer r.underway.mu.Unlock()
	return slices.Collect(maps.Values(r.underway.calls))
}

// Orphans returns the items whose calls are in an attempt that began on a mount which has since been replaced.
func (r *Reader) Orphans() (keys []item.Key) {
	now, _ := r.mounts.current() // which is nil after a failure
	r.underway.mu.Lock()
	defer r.underway.mu.Unlock()
	for p, key := range r.underway.calls {
		then := p.table.Load()
		if then == nil || *then == nil {
			continue
		}
		was := then.covering(key.Path)
		if m := now[was.point]; m != nil && m.id != 0 && was.id != 0 && m.id != was.id && m.fsType == was.fsType {
			keys = append(keys, key)
		}
	}
	return keys
}

// Stuck returns the items whose calls have only failed, or waited for one operation, since it was
// last called. There are none while the job's own limit on operations is what calls wait for.
func (r *Reader) Stuck() (keys []item.Key) {
	limited := r.config.OpsPerSecond > 0 && r.budget.Tokens() < -float64(r.config.OpsPerSecond)/4
	r.underway.mu.Lock()
	defer r.underway.mu.Unlock()
	for p, key := range r.underway.calls {
		steps := p.steps.Load()
		if steps == p.seen && !limited {
			keys = append(keys, key)
		}
		p.seen = steps
	}
	return keys
}
