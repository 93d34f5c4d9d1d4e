package view

import (
	"context"
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
)

type callFor struct{ off, end int64 }

func (c callFor) Needed() (off, end int64) { return c.off, c.end }

func TestPiecesFollowTheRanksCallAndNotTheKernelsRequest(t *testing.T) {
	const page = item.MinPiece
	defer func(usual int64) { pageSize = usual }(pageSize)
	pageSize = page
	pieces := func(call callFor, first, end int64) []item.Key {
		keys, err := piecesFor(context.WithValue(t.Context(), CallKey{}, call), LargeFile{Path: "/f", Size: 1 << 30}, first*page, end*page)
		assert.Equal(t, keys == nil, errors.Is(err, item.ErrCostlyGuess))
		return keys
	}
	piece := func(first, count int64) item.Key { return item.RangeOf("/f", first*page, count*page) }
	assert.Equal(t, []item.Key{piece(16, 16)}, pieces(callFor{16 * page, 32 * page}, 20, 21))
	assert.Equal(t, []item.Key{piece(4, 1), piece(5, 1), piece(6, 1), piece(7, 1)}, pieces(callFor{4*page + 1, 8*page - 1}, 4, 8), "other records share its ends")
	guess := piece(16, 16)
	guess.Kind = item.KindGuess
	assert.Equal(t, []item.Key{guess}, pieces(callFor{16 * page, 20 * page}, 16, 32))
	assert.Equal(t, []item.Key{guess}, pieces(callFor{}, 16, 32))
	halves := item.ChunkOf("/f", 1).Halves()
	halves[0].Kind, halves[1].Kind = item.KindGuess, item.KindGuess
	assert.Equal(t, halves, pieces(callFor{}, 256, 512))
	assert.Empty(t, pieces(callFor{0, 300 * page}, 256, 512), "the kernel reads past the end of a long call")

	pageSize = 16 * page
	assert.Equal(t, []item.Key{piece(16, 16), piece(32, 32), piece(64, 16)}, pieces(callFor{20 * page, 70 * page}, 16, 80), "pages of 64 KiB")
}

// spentChunk is a file whose chunks cannot be had whole, and the rule that asks for them so.
type spentChunk struct{ Items }

func (spentChunk) Note(LargeFile, Read) item.Kind { return item.KindChunk }

func (spentChunk) ReadAt(_ context.Context, key item.Key, p []byte, _ int) error {
	if off, length := key.Range(); off+length > item.ChunkSize/2 {
		return item.ErrSpent
	}
	copy(p, "own bytes")
	return nil
}

func TestAReadFailsOnlyIfItsOwnBytesHaveNoFetchLeft(t *testing.T) {
	file := &liveNode{tree: &liveTree{items: spentChunk{}, ahead: spentChunk{}}, entry: item.Entry{Mode: syscall.S_IFREG, Size: 4 * item.ChunkSize}}
	p := make([]byte, pageSize)
	assert.NoError(t, file.ReadAt(t.Context(), p, 0))
	assert.Equal(t, "own bytes", string(p[:9]))
	assert.ErrorIs(t, file.ReadAt(t.Context(), p, item.ChunkSize/2), item.ErrSpent)
}
