package item

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFewPiecesCoverJustThePagesOfARead(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		off := random.Int64N(MaxPieced - ChunkSize)
		end, at, count := off+1+random.Int64N(ChunkSize), off/MinPiece*MinPiece, 0
		for ; at < end; count++ {
			key := FirstPiece("/f", max(at, off), end)
			offset, length := key.Range()
			require.Equal(t, at, offset)
			at += length
			if around := key.Around(); key.Kind == KindPiece {
				require.Equal(t, ChunkOf("/f", uint32(offset/ChunkSize)), around[0])
				require.Contains(t, around[len(around)-1].Halves(), key)
			}
		}
		require.Less(t, at-end, int64(MinPiece))
		require.LessOrEqual(t, count, 16)
	}
}
