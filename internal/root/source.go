package root

import (
	"context"
	"io"

	"kestrel.example/treecache/internal/item"
)

// A source gets the snapshot's items. It is a view.Items, so the root walks
// paths with the same code as a mount.
type source func(context.Context, item.Key) (item.Answer, error)

func (s source) Entry(ctx context.Context, path string) (item.Entry, error) {
	answer, err := s(ctx, item.EntryOf(path))
	if err != nil {
		return item.Entry{}, err
	}
	return answer.Entry()
}

func (s source) Listing(ctx context.Context, dir string) (item.Listing, error) {
	return item.ReadListing(dir, func(key item.Key) (item.Answer, error) { return s(ctx, key) })
}

func (s source) Whole(ctx context.Context, key item.Key) (item.Answer, error) { return s(ctx, key) }

func (s source) ReadAt(ctx context.Context, key item.Key, p []byte, off int) error {
	answer, err := s(ctx, key)
	switch {
	case err != nil:
		return err
	case answer.Errno != 0:
		return answer.Err()
	case off+len(p) > len(answer.Body):
		return io.ErrUnexpectedEOF
	}
	copy(p, answer.Body[off:])
	return nil
}

// Prefetch does nothing: the root reads no file of its own that is large.
func (source) Prefetch(item.Key) {}
