package remember

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/view"
)

func TestOnlyWhatAMemoryWillTakeIsToBeCompressed(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.write("input", noise(item.ChunkSize))
	compressible := func(l *launch, key item.Key) bool {
		answer, err := l.Whole(t.Context(), key)
		require.NoError(t, errors.Join(err, answer.Err()))
		return answer.Compressible
	}
	large := s.top + "/env/d0/large"
	s.memory.Size = item.ChunkSize
	l := s.start()
	assert.True(t, compressible(l, item.EntryOf(s.top+"/env/d3/f39")))
	assert.True(t, compressible(l, item.ChunkOf(large, 0)))
	assert.False(t, compressible(l, item.EntryOf(s.top+"/env/d1/f9")), "it will share a frame")
	assert.False(t, compressible(l, item.EntryOf(s.top+"/input")))
	assert.True(t, compressible(l, item.ChunkOf(large, 1)))
	assert.False(t, compressible(l, item.ChunkOf(large, 2)), "it cannot fit")
	l.Finish()
}

func TestNothingIsCompressedForAMemoryThatCannotBeWritten(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.nodes = 5
	s.rememberIn(s.top, 0)
	l := s.start()
	_, err := view.Resolve(t.Context(), l.top, "env/d1/f1")
	require.NoError(t, err)
	l.Finish()
	l.stored.Store(0)
	s.readAll(l).Finish()
	assert.Zero(t, l.stored.Load())
}
