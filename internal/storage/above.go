package storage

import (
	"cmp"
	"context"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"kestrel.example/treecache/internal/item"
)

// A server that goes by paths may answer from another tree while a directory above the name is moved: from a clone
// with the same inode numbers and stamps, or from one that was in place only for a moment. A move stamps the directory and
// its parent, even if it is undone, and no stamp goes back. So an answer is validated once one directory of each such pair
// has been seen unchanged by a look, which is a forced stat, that began after it. See journal/shared-looks.md.

// A wayCheck finds out whether any directory on some ways has been moved since the instant.
type wayCheck struct {
	*call
	// dirs has each directory on the ways after its parent, and byWay has the same.
	dirs  []*wayDir
	byWay map[Way]*wayDir
	// chosen counts the directories that are looked at in any case.
	chosen int
	// inOrder has each look begin when those below it have ended. A look goes by paths too,
	// so only a later one above it can show that it was not at another tree.
	inOrder bool
	// room limits how many directories are dealt with at a time. progressed is called after each.
	room       *semaphore.Weighted
	progressed func()
}

// A wayDir is a directory in a wayCheck.
type wayDir struct {
	Way
	parent *wayDir // nil at the mount point
	subs   []*wayDir
	// chosen says that it is looked at in any case. Of each directory and its parent, at least one is.
	chosen bool
	// look makes a look the first time that it is called.
	look func() (stat, error)
	// err says why it is not shown to have stayed in its parent.
	err error
}

func (c *call) newWayCheck(ways []Way) *wayCheck {
	k := &wayCheck{call: c, byWay: map[Way]*wayDir{}, progressed: func() {}}
	for _, way := range ways {
		k.add(way)
	}
	k.room = semaphore.NewWeighted(int64(len(k.dirs)))
	for _, d := range slices.Backward(k.dirs) { // a parent stands for all its subdirectories, so this takes the fewest looks
		if d.chosen {
			k.chosen++
		} else if d.parent != nil {
			d.parent.chosen = true
		}
	}
	return k
}

func (k *wayCheck) add(way Way) *wayDir {
	if d := k.byWay[way]; d != nil {
		return d
	}
	d := &wayDir{Way: way, look: sync.OnceValues(func() (stat, error) { return k.lookAt(way.dir) })}
	if way.dir != way.mount.point {
		d.parent = k.add(Way{way.mount, path.Dir(way.dir)})
		d.parent.subs = append(d.parent.subs, d)
	}
	k.dirs, k.byWay[way] = append(k.dirs, d), d
	return d
}

func (k *wayCheck) openDir(dir string) (*handle, error) { return k.forAll().open(dir, waypoint(dir)) }

func (k *wayCheck) lookAt(dir string) (stat, error) {
	h, err := k.openDir(dir)
	if err != nil {
		return stat{}, err
	}
	defer h.release()
	return k.freshForAll(h)
}

// run sets each directory's err. Once ctx has ended it begins no more looks.
func (k *wayCheck) run(ctx context.Context) {
	var checking sync.WaitGroup
	defer checking.Wait()
	if !k.inOrder {
		for _, d := range k.dirs { // so that no look is put off by a walk
			h, err := k.openDir(d.dir)
			if err != nil {
				d.err = err
				continue
			}
			defer h.release()
		}
	}
	for _, d := range k.dirs {
		if d.chosen && !k.inOrder && d.err == nil {
			checking.Go(func() { _, _ = d.look() })
		}
	}
	for _, d := range k.dirs {
		if d.parent == nil {
			checking.Go(func() { k.checkBelow(ctx, d) })
		}
	}
}

// checkBelow sets the err of each directory below d, the deepest first.
func (k *wayCheck) checkBelow(ctx context.Context, d *wayDir) {
	if d.err != nil {
		return
	}
	var checking sync.WaitGroup
	for _, sub := range d.subs {
		checking.Go(func() { k.checkBelow(ctx, sub) })
	}
	checking.Wait()
	for _, sub := range d.subs {
		checking.Go(func() {
			if sub.err == nil {
				sub.err = k.stayed(ctx, sub)
			}
		})
	}
	checking.Wait()
}

// stayed fails unless d has stayed in its parent, but for a doubt that it notes. If so, it becomes the witness of a parent that has none.
func (k *wayCheck) stayed(ctx context.Context, d *wayDir) error {
	if err := k.room.Acquire(ctx, 1); err != nil {
		return err
	}
	defer k.room.Release(1)
	defer k.progressed()
	parent, err := k.openDir(d.parent.dir)
	if err != nil {
		return err
	}
	defer parent.release()
	dir, err := k.openDir(d.dir)
	if err != nil {
		return err
	}
	defer dir.release()
	looks := []func() (stat, error){d.parent.look, d.look}
	if k.inOrder { // d's first look, if it showed a change, was followed by looks below it
		looks[1] = func() (stat, error) { return k.freshForAll(dir) }
	}
	if d.chosen {
		looks = slices.Insert(looks, 0, d.look)
	}
	var last stat
	for _, look := range looks {
		if last, err = look(); err != nil {
			return err
		}
		if k.old(d.mount, last.Ctime) {
			break
		}
	}
	if !k.old(d.mount, last.Ctime) {
		if k.looksMoved(dir, last) || k.forAll().leadsElsewhere(dir) {
			return changed(d.dir)
		}
		if err := k.noteDoubt(ctx, d, parent, last); err != nil {
			return err
		}
	}
	if k.old(d.mount, dir.seen.Ctime) {
		parent.witness.CompareAndSwap(nil, &witness{dir.path, dir.seen.Ctime})
	}
	return nil
}

// verdict returns the error of the highest directory on a way that has one.
func (k *wayCheck) verdict(way Way) (err error) {
	for d := k.byWay[way]; d != nil; d = d.parent {
		err = cmp.Or(d.err, err)
	}
	return err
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
	return dir.validation.validate(alone{}, func() {}, func() (stat, error) { return c.forAll().fresh(dir) })
}
