package root

import (
	"context"
	"path"
	"slices"

	"kestrel.example/treecache/internal/imports"
	"kestrel.example/treecache/internal/item"
)

// inline reports whether to read a small file along with its attributes. That
// saves ranks a round trip if they read it, and wastes two operations if not.
//
// Nodes hold on to an entry's Inline, so every fetch of it must decide alike.
// A decision that does not follow from the snapshot is therefore published.
func (r *Root) inline(ctx context.Context, f *fetch, parent *directory) (bool, error) {
	// Python only looks at the attributes of a source file that has been
	// compiled. One that is pinned is the job's script, which it does read.
	_, compiled := parent.names.Find(imports.CacheDir)
	if compiled && path.Ext(f.key.Path) == ".py" && !slices.Contains(r.spec.Pins, f.key.Path) {
		return false, nil
	}
	bare := item.Key{Kind: item.KindEntry, Path: f.key.Path, Index: 1}.ID()
	if _, ok := r.council.Published(bare); ok {
		return false, nil
	}
	if f.urgency == item.Ahead || f.row == nil || !mayBeFile(*f.row) || !r.guesses.glancing() || r.council.Fetches(f.key.ID()) > 0 {
		return true, nil
	}
	_, err := r.council.Publish(ctx, bare, []byte{1})
	return false, err
}
