package root

import (
	"fmt"
	"log/slog"
	"path"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"kestrel.example/treecache/internal/front/view"
	"kestrel.example/treecache/internal/item"
)

// hintedDirs is how many directories are listed early below each of the job's hints.
const hintedDirs = 32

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
	// Chunks do not wait their turn among the small items. They cost few operations,
	// and a rank that loads libraries waits for one after another.
	var lists [loads][]item.Key
	for _, key := range slices.DeleteFunc(keys, func(k item.Key) bool { return r.spec.Saved(k.Path) }) {
		lists[loadOf(key)] = append(lists[loadOf(key)], key)
	}
	for _, keys := range lists {
		go r.fetchInOrder(keys)
	}
	return nil
}

func (r *Root) fetchInOrder(keys []item.Key) {
	var fetching errgroup.Group
	fetching.SetLimit(r.spec.StorageCalls)
	for _, key := range keys {
		fetching.Go(func() error {
			_ = r.cache.Await(r.ctx, key, item.Ahead) // the tree may have changed since
			return nil
		})
	}
}

// prefetch starts what the job's spec says is worth fetching early.
func (r *Root) prefetch() {
	r.imports.Expect(r.spec.Imports)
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
