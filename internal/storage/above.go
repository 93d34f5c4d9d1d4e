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
		if !c.old(m, parent.Ctime) && c.looksMoved(dirs[i], dir) {
			return changed(way[i])
		}
	}
	return nil
}

// looksMoved reports whether dir, now as st says, has a new change time that no other of its attributes explains.
func (r *Reader) looksMoved(dir *handle, st stat) bool {
	was := dir.seen.Entry
	if p, ok := r.pinned.find(dir.path, dir.mount); ok {
		was = p.entry
	}
	rights := func(e item.Entry) [3]uint32 { return [3]uint32{e.Mode, e.UID, e.GID} }
	return !r.old(dir.mount, st.Ctime) && r.old(dir.mount, st.Mtime) && rights(st.Entry) == rights(was)
}

// freshForAll is fresh for a directory. One stat serves all calls that come before it begins.
func (c *call) freshForAll(dir *handle) (stat, error) {
	return dir.proof.prove(alone{}, func() {}, func() (stat, error) { return c.forAll().fresh(dir) })
}
