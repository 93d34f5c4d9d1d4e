package storage

import (
	"cmp"
	"path"
	"slices"
	"sync"
)

// wayHolds is called once storage has answered about name, which is on m. It fails if a directory above name has
// been moved since the instant. A server that goes by paths may then have answered from another tree: a clone
// with the same inode numbers and stamps, or one that was in place only for a moment.
// A move stamps the directory and its parent, even if it is undone.
func (c *call) wayHolds(m *mount, name string) error {
	if m.followsMoves() || c.pinning || name == m.point || path.Dir(name) == m.point {
		return nil
	}
	var way []string // from the mount point down
	for dir := name; dir != m.point; {
		dir = path.Dir(dir)
		way = slices.Insert(way, 0, dir)
	}
	dirs := make([]*handle, len(way))
	for i, dir := range way {
		h, err := c.open(dir, waypoint(dir))
		if err != nil {
			return err
		}
		defer h.release()
		dirs[i] = h
	}
	now, errs := make([]stat, len(way)), make([]error, len(way))
	var looks sync.WaitGroup
	for i, h := range dirs {
		looks.Go(func() { now[i], errs[i] = c.freshForAll(h) })
	}
	looks.Wait()
	for i := 1; i < len(way) && errs[i-1] == nil; i++ {
		if errs[i] == nil && c.altered(m, now[i]) && !c.old(m, now[i-1].Ctime) {
			return changed(way[i])
		}
	}
	return cmp.Or(errs...)
}

// freshForAll is fresh for a directory. One stat serves all calls that come before it begins.
func (c *call) freshForAll(dir *handle) (stat, error) {
	return dir.proof.prove(alone{}, func() {}, func() (stat, error) { return c.forAll().fresh(dir) })
}
