package image

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

// An imageFile has stamps that say nothing of its content.
type imageFile struct{ *liveFile }

func (f imageFile) Entry() item.Entry {
	e := f.liveFile.Entry()
	e.Copied = true
	return e
}

func TestWhereStampsCannotSayALiveFileStandsInByItsContent(t *testing.T) {
	content := noise(2*item.ChunkSize + 123)
	content = append(bytes.Clone(content[item.ChunkSize:2*item.ChunkSize]), content...) // the first chunk comes again
	s, snapshot, err := openBytes(t.Context(), packed(t, content, pack.Main))
	require.NoError(t, err)
	snapshot.before = func(context.Context) error { return errors.New("fetched 3 times") }
	f, err := s.Root().Lookup(t.Context(), "f")
	require.NoError(t, err)
	live := &liveFile{data: bytes.Clone(content), reads: map[int64]int{}}

	s.live = liveTop{file: imageFile{live}}
	for off, length := range map[int]int{0: len(content), 7: 9, item.ChunkSize - 5: item.ChunkSize + 10, len(content) - 200: 200} {
		p := make([]byte, length)
		require.NoError(t, f.ReadAt(t.Context(), p, int64(off)))
		assert.True(t, bytes.Equal(content[off:off+length], p), "%d bytes at %d", length, off)
	}

	// A file that had not settled can change with no new stamp.
	live.data[item.ChunkSize+1]++
	for _, s.live = range []liveTop{{file: imageFile{live}}, {file: live}} {
		assert.ErrorContains(t, f.ReadAt(t.Context(), make([]byte, 20), item.ChunkSize-10), "fetched 3 times")
	}
}

func TestAFileThatIsGoneFromStorageWaitsForARangeThatIsOutOfReach(t *testing.T) {
	content := noise(1000)
	f, snapshot := openOne(t, packed(t, content, pack.Main))
	snapshot.before = func(ctx context.Context) error {
		if ctx.Value(view.OtherSourceKey{}) != nil {
			return item.ErrOutOfReach
		}
		return nil
	}
	p := make([]byte, len(content))
	require.NoError(t, f.ReadAt(t.Context(), p, 0))
	assert.Equal(t, content, p)
}
