package mount

import (
	"context"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// lastFetches puts all of a small file in the page cache when a rank begins to read its last allowed fetch.
// A full job may not have that any more when the rank comes for the rest.
type lastFetches struct {
	view.Items
	isLast func(item.Key) bool
	page   func(path string, off, length int64)
}

func (l lastFetches) ReadAt(ctx context.Context, key item.Key, p []byte, off int) error {
	err := l.Items.ReadAt(ctx, key, p, off)
	if err != nil || key.Kind != item.KindEntry || len(p) == 0 || !l.isLast(key) {
		return err
	}
	if byWarmer, _ := ctx.Value(view.WarmerKey{}).(bool); !byWarmer {
		l.page(key.Path, 0, item.ChunkSize)
	}
	return nil
}
