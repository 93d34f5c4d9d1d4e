package root

import (
	"context"
	"path"
	"slices"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/plan/imports"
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
	bare := item.Key{Kind: item.KindEntry, Path: f.key.Path, Index: 1}.ID() // that of no item
	if _, ok := r.council.Published(bare); ok {
		return false, nil
	}
	if f.urgency == item.Ahead || f.row == nil || !mayBeFile(*f.row) || !r.guesses.glancing() || r.council.Fetches(f.key.ID()) > 0 {
		return true, nil
	}
	_, err := r.council.Publish(ctx, bare, []byte{1})
	return false, err
}

// inlineChunk returns f's chunk if storage has already given it with the entry.
// Whoever asks for that has seen the file bare: in an earlier launch, whose order
// is being replayed, or before a revived ledger forgot the decision.
func inlineChunk(ctx context.Context, f *fetch) (_ item.Answer, ok bool, _ error) {
	if f.key != item.ChunkOf(f.key.Path, 0) {
		return item.Answer{}, false, nil
	}
	answer, err := f.source(ctx, item.EntryOf(f.key.Path))
	if err != nil {
		return item.Answer{}, false, err
	}
	entry, _ := answer.Entry() // a refusal is not inline, and prepare passes it on
	return item.Answer{Body: answer.Body}, entry.Inline, nil
}
