package storage

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// A reviewer looks again, after the instant, at what a Planner has read before it.
type reviewer struct {
	*Reader
	found map[string]pin
	began time.Time // when the Planner did
	looks sync.Map

	mu   sync.Mutex // guards kept
	kept map[string]pin
}

// A look is what a reviewer has seen of a path. It is zero if nothing below it can be kept.
type look struct {
	entry item.Entry
	names item.Listing
	// steady says that nothing has changed since it was pinned.
	steady bool
}

// review returns the pins that hold at config's instant, which has passed.
func review(found map[string]pin, began time.Time, config Config, t *tally) map[string]pin {
	r := &reviewer{Reader: newPinningReader(config, t, config.plannerFetches()+1), found: found, began: began, kept: map[string]pin{}}
	defer r.Close()
	for name, was := range found {
		if was.entry.IsFile() { // its content is kept only once it has been looked at again
			was.entry.Inline, was.content = false, nil
			r.kept[name] = was
		}
	}
	names := slices.Collect(maps.Keys(found))
	forEachInTime(len(names), func(i int) { r.look(names[i]) })
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.kept)
}

func (r *reviewer) keep(name string, p pin) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.kept[name] = p
}

func (r *reviewer) look(name string) look {
	return once(&r.looks, name, func() look {
		was, pinned := r.found[name]
		req := EntryRequest{Path: name, Known: was.entry}
		if was.entry.IsFile() && !was.entry.Inline {
			return look{}
		}
		if name != "/" {
			dir := r.look(path.Dir(name))
			if !dir.entry.IsDir() {
				return look{}
			}
			if pinned && was.missing() && dir.steady {
				r.keep(name, was)
				return look{}
			}
			if row, ok := dir.names.Find(path.Base(name)); ok {
				req.Listed = &row
			}
			req.Parent = dir.entry
		}
		_, now, err := r.ask(req, nil)
		table, tableErr := r.mounts.current()
		switch {
		case pinned && was.missing() && errors.Is(err, unix.ENOENT):
			r.keep(name, was)
		case err != nil || tableErr != nil:
		case !pinned:
			return look{entry: now}
		case Same(was.entry, now) && r.wouldShow(table.covering(name), now.Ctime):
			r.keep(name, was)
			return look{now, was.names, true}
		case was.entry.IsDir() && now.IsDir() && was.entry.Volume == now.Volume && was.entry.Ino == now.Ino:
			return r.renew(req, was, now, r.beforeInstant(table.covering(name), now.Ctime))
		}
		return look{}
	})
}

// wouldShow reports whether a change since the Planner read an inode would have moved its stamp from t.
func (r *reviewer) wouldShow(m *mount, t item.Timestamp) bool {
	waitedOut := t.Nsec != 0 && r.pinned.lags[m.point] == 0 // see Planner.ask
	return waitedOut || r.stamped(m, t).Add(time.Second+r.config.Skew).Before(r.began)
}

// renew pins a directory again that has changed. If it is at rest since before the instant, that is
// exact. If not, it gets the names of both listings. A name that neither has was missing at the
// instant too, and one that only one has must validate itself when it is looked up.
func (r *reviewer) renew(req EntryRequest, p pin, now item.Entry, atRest bool) look {
	var names item.Listing
	if p.listed {
		var err error
		names, err = r.Listing(context.Background(), req.Path, now)
		_, after, _ := r.ask(req, nil)
		p.listed, atRest = err == nil, atRest && Same(now, after)
	}
	switch {
	case !p.listed:
		p.names = nil
	case atRest:
		p.names = names
	default:
		gone := slices.DeleteFunc(slices.Clone(p.names), func(n item.Name) bool { _, still := names.Index(n.Name); return still })
		p.names = item.Dirents(slices.Concat(names, gone)).Listing()
	}
	if atRest {
		p.entry = now
	}
	r.keep(req.Path, p)
	return look{entry: now, names: names}
}
