package mount

import (
	"context"
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job/restart"
	"kestrel.example/treecache/internal/view"
)

// A fickle cache has only "/", or else gives err.
type fickle struct {
	view.Items
	err error
}

func (f fickle) Entry(_ context.Context, path string) (item.Entry, error) {
	if f.err == nil && path != "/" {
		return item.Entry{}, item.ErrMissing
	}
	return item.Entry{Ino: 7}, f.err
}

func (f fickle) Whole(context.Context, item.Key) (item.Answer, error) {
	return item.Answer{Body: []byte("names")}, f.err
}

func (f fickle) ReadAt(_ context.Context, _ item.Key, p []byte, off int) error {
	copy(p, "manifest"[off:])
	return f.err
}

func TestANewMountProcessStartsWithNothingFromTheCache(t *testing.T) {
	file, err := restart.NewFile()
	require.NoError(t, err)
	defer file.Close()
	cutOff := errors.New("cut off")
	for _, cache := range []fickle{{}, {err: cutOff}, {err: cutOff}} {
		s, part := inheritStart(file, cache), make([]byte, 4)
		top, topErr := s.Entry(t.Context(), "/")
		whole, wholeErr := s.Whole(t.Context(), item.EntryOf("/"))
		require.NoError(t, errors.Join(topErr, wholeErr, s.ReadAt(t.Context(), item.ChunkOf("/s", 0), part, 4)))
		assert.Equal(t, []any{uint64(7), "names", "fest"}, []any{top.Ino, string(whole.Body), string(part)})
		_, err := s.Entry(t.Context(), "/gone")
		require.ErrorIs(t, err, syscall.ENOENT)
		s.end()
		s.bequeath()
		_, err = s.Entry(t.Context(), "/")
		assert.Equal(t, cache.err, err)
	}
}
