package root

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/ledger"
	"kestrel.example/treecache/internal/root/queue"
)

var page = item.RangeOf(piece.Path, item.ChunkSize, item.MinPiece)

func TestRangesThatOverlapAndComeTogetherTakeOneFetch(t *testing.T) {
	for _, keys := range [][]item.Key{{page, piece, chunk}, {chunk, piece, page}, {piece, page, chunk}} {
		for _, apart := range []time.Duration{roundTrip / 4, 10 * roundTrip} { // before the first has its grant, and after
			withRoot(t, []item.Key{large}, func(f *fake) {
				f.hang = 3 * time.Second
				var all sync.WaitGroup
				for _, key := range keys {
					all.Go(func() { assert.NoError(f, f.demand(key)) })
					time.Sleep(apart)
				}
				all.Wait()
				assert.Equal(f, 2, f.root.left(chunk), "%v, %v apart", keys, apart)
				assert.Empty(f, f.root.rangeReads.byChunk)
			})
		}
	}
}

func TestARangeLooksAgainIfItsBytesWereFetchedWhileItQueued(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		demand, prefetch := &fetch{key: piece, urgency: item.Demand}, &fetch{key: page, urgency: item.Ahead}
		require.NoError(f, f.demand(chunk))
		require.ErrorIs(f, f.root.fromStorage(f.Context(), demand), ledger.ErrConflict)
		require.ErrorIs(f, f.root.fromStorage(f.Context(), prefetch), ErrUnwanted)
		assert.Equal(f, 2, f.root.left(chunk))
	})
}

func TestARangeDoesNotWaitForGoodForOneThatHangs(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		end, _ := f.root.rangeReads.begin(piece)
		defer end()
		began := time.Now()
		require.NoError(f, f.demand(item.RangeOf(piece.Path, item.ChunkSize*3/2, item.MinPiece)))
		assert.Less(f, time.Since(began), time.Second, "it shares no bytes")
		require.NoError(f, f.demand(page))
		assert.Less(f, time.Since(began), f.root.Spec.Patience()/4)
	})
}

func TestAPieceWithNoFetchLeftHasAllNodesAskedForItsChunk(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.lose(chunk, 3)
		require.ErrorIs(f, f.demand(piece), item.ErrSpent)
		f.hasDone("ask keepers", "ask all")
	})
}

func TestTheRestOfAChunkIsFetchedAllAtOnce(t *testing.T) {
	withRoot(t, []item.Key{large, page}, func(f *fake) {
		f.hang = time.Second
		began := time.Now()
		require.NoError(f, f.demand(chunk))
		assert.Less(f, time.Since(began), 4*f.hang, "it lies in eight more pieces")
		whole, _ := f.Read(chunk)
		assert.Len(f, whole.Body, item.ChunkSize)
	})
}

func TestARangeThatHasQueuedLongKeepsItsTurn(t *testing.T) {
	withRoot(t, []item.Key{large, page}, func(f *fake) {
		for queued, want := range map[time.Duration]error{time.Second: ledger.ErrConflict, 14 * time.Second: nil} {
			end, err := f.root.beginRead(&fetch{key: piece, urgency: item.Demand, turn: &turn{Call: queue.Call{Joined: time.Now().Add(-queued), Admitted: time.Now()}}})
			end()
			assert.Equal(f, want, err, queued)
		}
	})
}
