package storage

import (
	"cmp"
	"context"

	"kestrel.example/treecache/internal/item"
)

// Inspect lets look make one call about want, the snapshot's entry for path. It is given a symlink to the very inode that
// the Reader reads, which path itself need not lead to: it may be covered by a cache, or have been given to another file.
// Inspect fails with ESTALE if that inode is a file that has changed by the time that look returns.
func (r *Reader) Inspect(ctx context.Context, path string, want item.Entry, look func(link string) error) error {
	c := &call{Reader: r, ctx: ctx}
	var found error
	err := c.run(item.EntryOf(path), func() error {
		h, err := c.open(path, want)
		if err != nil {
			return err
		}
		defer h.release()
		if err := c.spend(); err != nil {
			return err
		}
		if found = look(h.procPath()); !want.IsFile() {
			return nil
		}
		st, err := c.fresh(h)
		if err == nil && st.Ctime != want.Ctime {
			return changedFile(path, st, false)
		}
		return err
	})
	return cmp.Or(err, found)
}
