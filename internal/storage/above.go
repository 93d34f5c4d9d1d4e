package storage

import (
	"cmp"
	"path"
	"slices"
	"sync"

	"kestrel.example/treecache/internal/item"
)

// wayHolds is called once storage has answered about name, which is on m. It fails if a directory above name has
// been moved since the instant. A server that goes by paths may then have answered from another tree: a clone
// with the same inode numbers and stamps, or one that was in place only for a moment.
// A move stamps the directory and its parent, even if it is undone. So a look at every other one is enough while those are unchanged.
func (c *call) wayHolds(m *mount, name string) error {
	if !m.goesByPaths() || c.pinning || name == m.point || path.Dir(name) == m.point {
		return nil
	}
	var way []string // from the mount point down
	for dir := name; dir != m.point; {
		dir = path.Dir(dir)
		way = slices.Insert(way, 0, dir)
	}
	dirs, looks := make([]*handle, len(way)), make([]func() (stat, error), len(way))
	for i, dir := range way {
		h, err := c.open(dir, waypoint(dir))
		if err != nil {
			return err
		}
		defer h.release()
		dirs[i], looks[i] = h, sync.OnceValues(func() (stat, error) { return c.freshForAll(h) })
	}
	var looking sync.WaitGroup
	for i := len(way) - 2; i >= 0; i -= 2 {
		looking.Go(func() { _, _ = looks[i]() })
	}
	looking.Wait()
	for i := 1; i < len(way); i++ {
		if seen, err := looks[i-(len(way)-i)%2](); err == nil && c.old(m, seen.Ctime) {
			continue
		}
		parent, parentErr := looks[i-1]()
		dir, err := looks[i]()
		if err := cmp.Or(parentErr, err); err != nil {
			return err
		}
		if !c.old(m, parent.Ctime) && !c.old(m, dir.Ctime) && (c.looksMoved(dirs[i], dir) || c.leadsElsewhere(dirs[i])) {
			return changed(way[i])
		}
	}
	for i, sub := range dirs[1:] {
		if dirs[i].witness.Load() == nil && c.old(m, sub.seen.Ctime) {
			dirs[i].witness.CompareAndSwap(nil, &witness{sub.path, sub.seen.Ctime})
		}
	}
	return nil
}

// looksMoved reports whether no other attribute of dir, now as st says, explains its new change time.
func (r *Reader) looksMoved(dir *handle, st stat) bool {
	was := dir.seen.Entry
	if p, ok := r.pinned.find(dir.path, dir.mount); ok {
		was = p.entry
	}
	rights := func(e item.Entry) [3]uint32 { return [3]uint32{e.Mode, e.UID, e.GID} }
	return r.old(dir.mount, st.Mtime) && rights(st.Entry) == rights(was)
}

// A witness is a subdirectory through which an answer has come, with its change time from before the instant.
type witness struct {
	path  string
	ctime item.Timestamp
}

// leadsElsewhere reports whether dir's witness now has another change time from before the instant, which
// no change can have given it. That shows a move even where a new name explains dir's own stamps.
// A witness that is gone or has changed shows nothing, and makes way for another.
func (c *call) leadsElsewhere(dir *handle) bool {
	w := dir.witness.Load()
	if w == nil {
		return false
	}
	if sub := c.held(w.path, true); sub != nil {
		defer sub.release()
		st, err := c.freshForAll(sub)
		if err != nil || c.old(sub.mount, st.Ctime) {
			return err == nil && st.Ctime != w.ctime
		}
	}
	dir.witness.CompareAndSwap(w, nil)
	return false
}

// freshForAll is fresh for a directory. One stat serves all calls that come before it begins.
func (c *call) freshForAll(dir *handle) (stat, error) {
	return dir.proof.prove(alone{}, func() {}, func() (stat, error) { return c.forAll().fresh(dir) })
}
