package root

import (
	"errors"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/storage"
)

var listed = []item.Key{item.ListingOf("/d", 0)}

func TestNothingButAttributesIsReadBeforeItsGrant(t *testing.T) {
	withRoot(t, []item.Key{item.EntryOf("/d")}, func(f *fake) {
		for _, c := range []struct {
			key  item.Key
			want []string
		}{
			{item.ListingOf("/d", 0), []string{"grant", "list"}},
			{item.StatOf(small.Path), []string{"look up"}},
			{small, []string{"look up", "grant", "read"}},
			{large, []string{"look up", "grant"}},
			{chunk, []string{"grant", "read"}},
			{item.EntryOf("/d/sub"), []string{"look up"}},
			{item.EntryOf("/d/sub/absent"), []string{"grant", "look up"}},
			{item.EntryOf("/d/absent"), nil}, // the listing has no such name
			{piece, nil},                     // it is cut from the chunk
			{item.ChunkOf(small.Path, 0), nil},
		} {
			require.NoError(f, f.demand(c.key))
			require.True(f, f.Has(c.key))
			f.hasDone(c.want...)
		}
	})
}

func TestALostItemIsSoughtHarderTheFewerFetchesItHasLeft(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.lose(chunk, 1)
		require.NoError(f, f.demand(chunk))
		f.hasDone("ask keepers", "probe", "grant", "read")
		f.lose(chunk, 2)
		require.NoError(f, f.demand(chunk))
		f.hasDone("ask all", "probe", "grant", "read")
		f.lose(chunk, 3)
		require.ErrorContains(f, f.demand(chunk), "the nodes that had it were lost")
		f.hasDone("ask all", "probe")
		f.root.Spec.MaxFetches = 4
		f.lose(chunk, 1)
		require.NoError(f, f.demand(chunk))
		f.hasDone("ask keepers", "grant", "read")
	})
}

func TestPiecesThatAreReadTogetherShareAProbe(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		var ranks sync.WaitGroup
		for _, half := range piece.Halves() {
			f.lose(half, 1)
		}
		for _, half := range piece.Halves() {
			ranks.Go(func() { assert.NoError(f, f.demand(half)) })
		}
		ranks.Wait()
		require.ElementsMatch(f, []string{"ask keepers", "ask keepers", "probe", "grant", "grant", "read", "read"}, f.log)
	})
}

func TestAPrefetchTakesNoFetchThatARankMayNeed(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		for urgency, fetches := range map[item.Urgency]int{item.Idle: 1, item.Ahead: 2} {
			f.lose(chunk, fetches)
			require.ErrorIs(f, f.Await(f.Context(), chunk, urgency), ErrUnwanted)
			f.hasDone("ask keepers")
		}
	})
}

func TestAnEntryWithNoFetchLeftGivesAttributesButNoContent(t *testing.T) {
	withRoot(t, listed, func(f *fake) {
		f.lose(small, 3)
		require.ErrorContains(f, f.demand(small), "fetched from storage 3 times")
		f.hasDone("ask all", "probe", "look up")
		f.lose(large, 3)
		require.NoError(f, f.demand(large))
	})
}

func TestAFailedReadCountsOnlyIfStorageDeliveredSomething(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.fault = storage.ErrNothingRead
		require.ErrorIs(f, f.demand(chunk), f.fault)
		f.hasDone("grant", "read", "refund")
		f.fault = errors.New("it broke off")
		require.ErrorIs(f, f.demand(chunk), f.fault)
		f.hasDone("grant", "read")
		require.False(f, f.Has(chunk))
	})
}

func TestNoGrantIsHeldWhileStorageIsAwaited(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		g := &grant{root: f.root, fetch: &fetch{key: chunk, basePath: chunk.Path}}
		require.NoError(f, g.await())
		require.NoError(f, g.renew(false))
		f.hasDone("grant", "refund", "probe", "grant")
		require.Equal(f, 1, f.Fetches(f.root.id(chunk)))
	})
}

func TestARequestThatStorageMayHaveServedKeepsItsGrant(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.fault = errors.Join(storage.ErrNothingRead, storage.ErrUnanswered)
		require.ErrorIs(f, f.demand(piece), f.fault)
		f.hasDone("grant", "read")

		g, began := &grant{root: f.root, fetch: &fetch{key: item.ChunkOf(chunk.Path, 2), basePath: chunk.Path}}, time.Now()
		require.NoError(f, g.await())
		require.NoError(f, g.renew(true))
		require.NoError(f, g.renew(true))
		require.Greater(f, time.Since(began), 19*time.Second, "which an outage may last")
		require.ErrorIs(f, g.renew(true), errNoFetchLeft)
		f.hasDone("grant", "probe", "grant", "probe", "grant")

		guess := &grant{root: f.root, fetch: &fetch{key: item.ChunkOf(chunk.Path, 3), basePath: chunk.Path, urgency: item.Ahead}}
		require.NoError(f, guess.await())
		require.NoError(f, guess.renew(true))
		require.ErrorIs(f, guess.renew(true), ErrUnwanted)
	})
}

func TestAChunkAndItsPieceCannotBothTakeTheLastFetch(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.lose(chunk, 2)
		var both sync.WaitGroup
		both.Go(func() { _ = f.root.requestGrant(&fetch{key: chunk, seen: 2}) })
		both.Go(func() { _ = f.root.requestGrant(&fetch{key: piece}) })
		both.Wait()
		require.Equal(f, 3, f.Fetches(f.root.id(chunk))+f.Fetches(f.root.id(piece)))
	})
}

func TestAPageIsFetchedThreeTimesInAllWhateverPiecesItIsIn(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.crowded = true
		around := func(length int64) item.Key { return item.RangeOf(piece.Path, item.ChunkSize, length) }
		for _, length := range []int64{8 << 10, 4 << 10, 64 << 10} {
			require.NoError(f, f.demand(around(length)))
			f.lose(around(length), 1)
		}
		require.ErrorContains(f, f.demand(around(16<<10)), "3 times")
		require.NoError(f, f.demand(item.RangeOf(piece.Path, item.ChunkSize+4<<10, 4<<10)))
	})
}

func TestAKernelsGuessTakesOnlyAFirstFetch(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		guess := piece
		guess.Kind = item.KindGuess
		require.NoError(f, f.demand(guess))
		f.lose(guess, 0)
		require.NoError(f, f.demand(guess))
		f.hasDone("grant", "read")
		f.lose(guess, 0)
		f.lose(piece, 1)
		require.ErrorIs(f, f.demand(guess), item.ErrCostlyGuess)
	})
}

func TestACrowdedJobFetchesNoChunkOfItsMemoryAgain(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.root.Spec.Memory.Snapshots = []string{large.Path}
		f.lose(chunk, 1)
		require.NoError(f, f.demand(chunk))
		f.lose(chunk, 1)
		f.crowded = true
		require.ErrorIs(f, f.demand(chunk), errMemoryCrowds)
	})
}

func TestAPreloadThatHasLostAnItemForGoodIsRefusedAtOnce(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		hold := f.root.spawn(func() error { return f.root.sleep(time.Minute) })
		f.root.hold.Store(hold)
		f.root.loading.Store(&walk{root: f.root, required: true, tops: []string{"/d"}})
		f.lose(chunk, 3)
		require.ErrorIs(f, f.demand(chunk), item.ErrSpent)
		require.True(f, item.IsRefusal(hold.outcome()))
	})
}

func TestAnAnswerThatAnEarlierRootPublishedBeatsAMiss(t *testing.T) {
	withRoot(t, []item.Key{item.EntryOf("/d/sub")}, func(f *fake) {
		key, earlier := item.EntryOf("/d/sub/absent"), (&item.Refusal{Errno: syscall.ESTALE}).Answer()
		time.AfterFunc(roundTrip*3/2, func() { // storage has said ENOENT, and the ledger has yet to commit that
			assert.False(f, f.Has(key))
			assert.NoError(f, f.Put(f.root.id(key), encodePublished(earlier)))
		})
		require.NoError(f, f.demand(key))
		got, _ := f.Read(key)
		require.Equal(f, syscall.ESTALE, got.Errno)
	})
}

func TestOneRefusedChunkStandsForTheRestOfItsFile(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.fault = &item.Refusal{Errno: syscall.ESTALE}
		for _, key := range []item.Key{chunk, item.ChunkOf(chunk.Path, 7)} {
			require.NoError(f, f.demand(key))
			got, _ := f.Read(key)
			require.Equal(f, syscall.ESTALE, got.Errno)
		}
		f.hasDone("grant", "read")
	})
}

func TestTheCachesAreBlamedOnlyIfTheyAreCrowded(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.crowded = true
		f.lose(chunk, 3)
		require.ErrorContains(f, f.demand(chunk), "--cache-size")
		f.crowded = false
		err := f.demand(chunk)
		require.ErrorContains(f, err, "the nodes that had it were lost")
		require.NotContains(f, err.Error(), "--cache-size")
	})
}

func TestAGrantIsReservedOnlyIfItsLossWouldLeaveTwoFetches(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.root.reserve(&fetch{key: chunk})
		f.hasDone("reserve")
		f.root.reserve(&fetch{key: item.StatOf(small.Path)})
		f.root.reserve(&fetch{key: item.EntryOf("/d/sub"), row: &item.Name{Type: syscall.DT_DIR}})
		f.lose(piece, 1)
		f.root.reserve(&fetch{key: chunk})
		f.root.reserve(&fetch{key: item.RangeOf(piece.Path, 0, item.MinPiece)})
		f.root.Spec.MaxFetches = 2
		f.root.reserve(&fetch{key: small})
		f.hasDone()
	})
}

func TestAFileSystemThatHangsDoesNotShutOutAnother(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.hang = time.Hour
		var hung sync.WaitGroup
		defer hung.Wait()
		for i := range 2 * f.root.Spec.StorageCalls {
			hung.Go(func() { assert.NoError(f, f.demand(item.ChunkOf(large.Path, uint32(i)))) })
		}
		time.Sleep(100 * time.Millisecond)
		began := time.Now()
		require.NoError(f, f.demand(small))
		require.Less(f, time.Since(began), 2*time.Second)
	})
}

func TestEveryFetchOfThePlannerCounts(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.planned, f.root.Spec.Instant = 2, time.Now()
		require.NoError(f, f.demand(chunk))
		require.Greater(f, time.Since(f.root.Spec.Instant), 10*time.Second, "the last must outlast the outage that took those")
		f.lose(chunk, 1)
		require.ErrorContains(f, f.demand(chunk), "3 times")
	})
}

func TestOnlyASnapshotsReaderIsLeftToWaitForASilentNode(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.crowded, f.silent = true, 1
		f.lose(chunk, 3)
		began := time.Now()
		require.ErrorContains(f, f.demand(chunk), "no node within reach")
		require.Greater(f, time.Since(began), 19*time.Second)

		f.root.Spec.Snapshots, began = []string{large.Path}, time.Now()
		require.ErrorIs(f, f.demand(chunk), item.ErrOutOfReach)
		require.Less(f, time.Since(began), time.Second)
	})
}

func TestARangeIsMadeFromThePieceThatTookItsLastFetch(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		f.lose(chunk, 2)
		f.perOp = time.Second // the chunk's probe, during which the piece is granted
		time.AfterFunc(f.perOp/2, func() {
			f.lose(piece, 1)
			assert.NoError(f, f.Add(piece, answer{Body: zeros[:32<<10]}, Budget{}, nil))
		})
		require.NoError(f, f.demand(chunk))
		got, _ := f.Read(chunk)
		require.Len(f, got.Body, item.ChunkSize)
	})
}
