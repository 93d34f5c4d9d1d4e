package storage

import (
	"context"
	"path"
	"slices"
	"sync"
	"time"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/sys/timed"
)

// A directory that has gained a name, and is later moved and put back, has the stamps of one whose times or mode were set.
// That is no reason to refuse what lies below it. But a read that was under way just then may have been of another
// tree, so it is fetched again. See journal/bugs/output-then-rollback-mixes.md.

// A doubt says that a directory with this change time may have been out of its place, but not after until.
type doubt struct {
	ctime item.Timestamp
	until time.Time
}

// doubts has the latest doubt about each directory that has had one.
type doubts struct {
	mu    sync.Mutex // guards byWay
	byWay map[Way]doubt
}

func (d *doubts) about(dir Way) doubt {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.byWay[dir]
}

// add leaves the first doubt about a change time as it is, so that one change costs a read at most one fetch.
func (d *doubts) add(dir Way, next doubt) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if last := d.byWay[dir]; last.ctime != next.ctime {
		d.byWay[dir] = doubt{next.ctime, slices.MaxFunc([]time.Time{last.until, next.until}, time.Time.Compare)}
	}
}

// noteDoubt records when d, now as st says, can last have been moved, unless its last change was to its names.
func (k *wayCheck) noteDoubt(ctx context.Context, d *wayDir, parent *handle, st stat) error {
	m := d.mount
	if k.stamped(m, st.Ctime).Before(k.latest(m, st.Mtime)) && k.stamped(m, st.Mtime).Before(k.latest(m, st.Ctime)) {
		return nil
	}
	if k.doubts.about(d.Way).ctime == st.Ctime {
		return nil
	}
	// Whatever storage's clock says, it soon gives this stamp no more.
	until := earlier(k.latest(m, st.Ctime), time.Now().Add(m.coarseness(st.Ctime)+jiffy))
	if err := timed.Sleep(ctx, time.Until(until)); err != nil {
		return err
	}
	// A move stamps the parent too, but the check's own look at that may have come before it.
	above, err := k.freshForAll(parent)
	if err != nil {
		return err
	}
	k.doubts.add(d.Way, doubt{st.Ctime, earlier(until, k.latest(m, above.Ctime))})
	return nil
}

// latest returns a time, by this machine's clock, that is after an event which m stamped t.
func (r *Reader) latest(m *mount, t item.Timestamp) time.Time {
	return r.stamped(m, t).Add(m.coarseness(t) + r.config.Skew + jiffy)
}

func earlier(a, b time.Time) time.Time { return slices.MinFunc([]time.Time{a, b}, time.Time.Compare) }

// MayHaveMoved reports whether the checks of way so far leave a doubt about an answer whose read began then.
func (r *Reader) MayHaveMoved(way Way, began time.Time) bool {
	for ; way != (Way{}) && way.dir != way.mount.point; way.dir = path.Dir(way.dir) {
		if began.Before(r.doubts.about(way).until) {
			return true
		}
	}
	return false
}

// forgetFile drops the kept handle of a file, for which the server may have opened another tree's.
func (r *Reader) forgetFile(name string) {
	if h := r.handles.get(name, false); h != nil {
		r.handles.forget(h)
		h.release()
	}
}
