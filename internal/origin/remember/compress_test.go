package remember

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image"
	"kestrel.example/treecache/internal/view"
)

func TestOtherNodesCompressOnlyForABusyScribeAndMayFail(t *testing.T) {
	t.Parallel()
	const nodes, lost = 5, 2
	for _, crowded := range []bool{false, true} {
		s := newSite(t)
		s.nodes = nodes
		l := s.start()
		other := NewScribe(t.Context(), l.spec, idle{l})
		var asked [nodes]atomic.Int32
		l.scribe.isCrowded = func() bool { return crowded }
		l.scribe.Ask = func(ctx context.Context, node int, request []byte) ([]byte, error) {
			if asked[node].Add(1); node == lost {
				return nil, errors.New("lost")
			}
			return other.Compress(ctx, request)
		}
		s.readAll(l).Finish()
		for node := range nodes {
			assert.Equal(t, crowded && node > 0 && node < nodes-1, asked[node].Load() > 0, node)
		}
		s.assertRemembered()
		segment, err := image.OpenFile(s.segments()[0])
		require.NoError(t, err)
		assert.NoError(t, errors.Join(segment.Verify(t.Context()), segment.Close()))
	}
}

func TestNothingIsCompressedForAMemoryThatCannotBeWritten(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.nodes = 5
	s.rememberIn(s.top, 0)
	l := s.start()
	var chunks atomic.Int32
	l.scribe.isCrowded = func() bool { chunks.Add(1); return false }
	_, err := view.Resolve(t.Context(), l.top, "env/d1/f1")
	require.NoError(t, err)
	l.Finish()
	s.readAll(l).Finish()
	assert.Zero(t, chunks.Load())
}
