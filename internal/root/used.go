package root

import (
	"path"
	"sync"
	"syscall"

	"kestrel.example/treecache/internal/imports"
	"kestrel.example/treecache/internal/item"
)

// guesses is the guesser, and the account of what its guesses were worth.
type guesses struct {
	mu      sync.Mutex // guards the fields below
	guesser guesser
	fetched int64
	unused  map[item.ID]struct{}
	sweep   sweep
	imports *imports.Follower
}

func (g *guesses) noteFetched(key item.Key) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.fetched++
	g.unused[key.ID()] = struct{}{}
}

func (g *guesses) account() (fetched, unused int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.fetched, int64(len(g.unused))
}

// Used is told of each item's first use in the job, and reports whether the
// other nodes are likely to want it too. It does not wait.
func (r *Root) Used(key item.Key, urgency item.Urgency) (popular bool) {
	r.record.add(key)
	r.guesses.mu.Lock()
	defer r.guesses.mu.Unlock()
	delete(r.guesses.unused, key.ID())
	if key.Kind == item.KindEntry && urgency == item.Demand {
		if parent, ok := r.dirs.Get(path.Dir(key.Path)); ok {
			for _, p := range r.guesses.guesser.used(key.Path, parent.names) {
				go r.guess(p, item.Guess)
			}
			r.sweepBelow(path.Dir(key.Path))
		}
		r.follower().Used(key.Path)
	}
	// A preload is input, which each node may want a different part of.
	return key.Kind != item.KindChunk && (urgency == item.Demand || r.loading.succeeded.Load())
}

// guess fetches the entry at p and, for a directory, its names. It returns nil
// for anything but a directory.
func (r *Root) guess(p string, urgency item.Urgency) *directory {
	// Whoever demands these will hear of any failure.
	parent, err := r.directory(r.ctx, r.through(urgency), path.Dir(p))
	if err != nil {
		return nil
	}
	var d *directory
	if row, ok := parent.names.Find(path.Base(p)); row.Type == syscall.DT_DIR {
		d, _ = r.directory(r.ctx, r.through(urgency), p)
	} else if key := item.EntryOf(p); ok && r.council.Fetches(key.ID()) == 0 {
		_ = r.cache.Await(r.ctx, key, urgency)
	}
	return d
}
