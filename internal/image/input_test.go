package image

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/item"
)

func TestADataSetsChunkTableIsReadOnlyWhereTheCachesAreTight(t *testing.T) {
	content := noise(2 * item.ChunkSize)
	data := packed(t, content, pack.Main)
	for keepable, reads := range map[int]int{len(data): 1, 3 * len(data): 0} {
		live := &liveFile{data: data, reads: map[int64]int{}}
		s, err := OpenInput(t.Context(), liveTop{file: live}, "/snap", int64(keepable))
		require.NoError(t, err)
		f, err := s.Root().Lookup(t.Context(), "f")
		require.NoError(t, err)
		p := make([]byte, 100)
		require.NoError(t, f.ReadAt(t.Context(), p, item.ChunkSize-50))
		assert.Equal(t, content[item.ChunkSize-50:][:100], p)
		assert.Equal(t, reads, live.reads[s.header.ChunksOffset()])
	}
}
