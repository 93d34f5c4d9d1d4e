package storage

import (
	"cmp"
	"context"

	"kestrel.example/treecache/internal/item"
)

// Probe returns once storage has answered a question about path, whose entry in
// the snapshot is known, or zero for any directory. It costs an operation, but is no fetch.
func (r *Reader) Probe(ctx context.Context, path string, known item.Entry) error {
	c := &call{Reader: r, ctx: ctx}
	err := c.run(item.EntryOf(path), func() error {
		h, err := c.open(path, cmp.Or(known, waypoint(path)))
		if err != nil {
			return err
		}
		defer h.release()
		_, err = c.fresh(h)
		return err
	})
	if item.IsRefusal(err) { // that too is an answer
		return nil
	}
	return err
}
