package root

import (
	"context"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/internal/imports"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// hintedDirs is how many directories are listed early below each --path.
const hintedDirs = 32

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

// follower returns the follower of Python's imports. The caller holds r.guesses.mu.
func (r *Root) follower() *imports.Follower {
	if r.guesses.imports == nil {
		r.guesses.imports = imports.NewFollower(importTree{r}, max(r.spec.StorageCalls/4, 1))
	}
	return r.guesses.imports
}

// An importTree is the snapshot as an imports.Tree. The follower is nearly always
// right, so what it fetches is shown at once, which spares ranks a round trip.
type importTree struct{ *Root }

func (t importTree) ahead(ctx context.Context, key item.Key) (item.Answer, error) {
	if t.council.Fetches(key.ID()) > 0 {
		return t.through(item.Guess)(ctx, key) // which never fetches again
	}
	return t.through(item.Ahead)(ctx, key)
}

func (t importTree) List(dir string) item.Listing {
	d, err := t.directory(t.ctx, t.ahead, dir)
	if err != nil {
		return nil
	}
	return d.names
}

func (t importTree) Read(file string) []byte {
	answer, _ := t.ahead(t.ctx, item.EntryOf(file)) // whoever demands it will hear of any failure
	return answer.Body
}

// listBelow lists the first directories below a hint, before a job's own output
// can change them and so make their names unprovable.
func (r *Root) listBelow(top view.Node, hint string) {
	resolved, err := view.RealPath(r.ctx, top, hint)
	if err != nil || r.spec.Saved(resolved) {
		return
	}
	dirs := []string{resolved}
	for i := 0; i < min(len(dirs), hintedDirs); i++ {
		if d := r.guess(dirs[i], item.Idle); d != nil {
			for _, n := range d.names {
				if n.Type == syscall.DT_DIR {
					dirs = append(dirs, path.Join(dirs[i], n.Name))
				}
			}
		}
	}
}

// replay fetches what an earlier launch used, in the order in which it did.
func (r *Root) replay(top view.Node, file string) error {
	node, err := view.Resolve(r.ctx, top, file)
	if err != nil {
		return err
	}
	const longest = 64 << 20
	if e := node.Entry(); !e.IsFile() || e.Size > longest {
		return fmt.Errorf("it is not a file of at most %d bytes", longest)
	}
	text := make([]byte, node.Entry().Size)
	if err := node.ReadAt(r.ctx, text, 0); err != nil {
		return err
	}
	keys, err := item.ParseOrder(text)
	if err != nil {
		return err
	}
	var fetching errgroup.Group
	fetching.SetLimit(max(r.spec.StorageCalls/2, 1))
	for _, key := range slices.DeleteFunc(keys, func(k item.Key) bool { return r.spec.Saved(k.Path) }) {
		fetching.Go(func() error {
			_ = r.cache.Await(r.ctx, key, item.Ahead) // the tree may have changed since
			return nil
		})
	}
	return fetching.Wait()
}

// prefetch starts what the job's spec says is worth fetching early.
func (r *Root) prefetch() {
	top, err := view.Live(r.ctx, r.through(item.Ahead))
	if err != nil {
		return
	}
	for _, hint := range r.spec.Hints {
		go r.listBelow(top, hint)
	}
	if r.spec.Order == "" {
		return
	}
	if err := r.replay(top, r.spec.Order); err != nil {
		slog.Warn("the launch goes on without its recorded order", "file", r.spec.Order, "err", err)
	}
}
