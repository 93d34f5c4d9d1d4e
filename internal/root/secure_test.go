package root

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/storage"
)

// withEnvironment runs test once a root has begun to wait for its turn to secure "/d".
func withEnvironment(t *testing.T, prepare, test func(*fake)) {
	withRoot(t, nil, func(f *fake) {
		spec := f.root.Spec
		spec.SecureAfter, spec.Software, spec.Environments = time.Minute, []string{"/d"}, []job.Environment{{Dirs: []string{"/d", "/link"}}}
		prepare(f)
		go f.root.secure()
		test(f)
	})
}

// chunkFetches returns how often all of the large file's chunks have been fetched together.
func (f *fake) chunkFetches() (n int) {
	for index := range uint32(largeChunks) {
		n += f.Fetches(f.root.id(item.ChunkOf(large.Path, index)))
	}
	return n
}

func TestAnEnvironmentIsSecuredLateSlowlyAndOnce(t *testing.T) {
	withEnvironment(t, func(*fake) {}, func(f *fake) {
		time.Sleep(time.Minute - time.Second)
		f.hasDone()
		time.Sleep(11 * time.Second)
		assert.Positive(t, f.chunkFetches())
		assert.LessOrEqual(t, f.chunkFetches(), 10*securedAtOnce)

		time.Sleep(time.Minute)
		assert.Equal(t, largeChunks, f.chunkFetches())
		assert.True(t, f.Has(small))
		assert.True(t, f.Has(item.EntryOf("/d/sub")))
		assert.NotContains(t, f.root.record.keys(), small, "the next launch would fetch it all at its start")

		f.root.secure() // as the next root does
		assert.Equal(t, largeChunks, f.chunkFetches())
		assert.Equal(t, 1, f.Fetches(f.root.id(small)))
	})
}

func TestSecuringLeavesFullCachesAndFewFetchesAlone(t *testing.T) {
	for name, prepare := range map[string]func(*fake){
		"full":        func(f *fake) { f.crowded = true },
		"two fetches": func(f *fake) { f.root.Spec.MaxFetches = 2 },
		"never":       func(f *fake) { f.root.Spec.SecureAfter = 0 },
	} {
		withEnvironment(t, prepare, func(f *fake) {
			time.Sleep(time.Hour)
			assert.False(t, f.Has(small), name)
			assert.Equal(t, name == "full", f.Has(item.EntryOf("/d/sub")), name)
		})
	}
}

func TestSecuringTakesAFifthOfWhatCachesKeep(t *testing.T) {
	withEnvironment(t, func(f *fake) { f.root.meanRoom.Store(64 << 20) }, func(f *fake) {
		time.Sleep(time.Hour)
		assert.InDelta(t, f.root.keepable()/5/item.ChunkSize, f.chunkFetches(), 1)
	})
}

func TestSecuringPassesOverASavedEnvironment(t *testing.T) {
	withEnvironment(t, func(f *fake) { f.root.Spec.SavedDirs = []string{"/d"} }, func(f *fake) {
		time.Sleep(time.Hour)
		assert.False(t, f.Has(item.EntryOf("/d/sub")))
	})
}

func TestSecuringTriesAgainWhatAnOutageHasHit(t *testing.T) {
	for _, start := range []time.Duration{0, time.Minute + 5*time.Second} {
		withEnvironment(t, func(f *fake) { require.NoError(t, f.Put(f.root.id(item.Start), nil)) }, func(f *fake) {
			time.Sleep(start)
			f.locked(func() { f.outage = storage.ErrNothingRead })
			time.Sleep(3 * time.Minute)
			f.locked(func() { f.outage = nil })
			time.Sleep(10 * time.Minute)
			assert.True(t, f.Has(small), start)
			for index := range uint32(largeChunks) {
				require.True(t, f.Has(item.ChunkOf(large.Path, index)), "%v: chunk %d", start, index)
			}
		})
	}
}

func TestSecuringGoesOnOnceTheCachesHaveRoomAgain(t *testing.T) {
	withEnvironment(t, func(f *fake) { f.crowded = true }, func(f *fake) {
		time.Sleep(10 * time.Minute)
		assert.False(t, f.Has(small))
		f.locked(func() { f.crowded = false })
		time.Sleep(10 * time.Minute)
		assert.True(t, f.Has(small))
	})
}

func TestANewRootWaitsOnlyTheRestOfTheTimeBeforeSecuring(t *testing.T) {
	withEnvironment(t, func(f *fake) {
		lost, end := context.WithCancel(f.Context())
		go New(lost, f.root.Config).secure()
		time.Sleep(50 * time.Second)
		end()
	}, func(f *fake) {
		time.Sleep(9 * time.Second)
		f.hasDone()
		time.Sleep(5 * time.Second)
		assert.Positive(t, f.chunkFetches())
	})
}

func TestSecuringGoesOnOnceTheCachesKeepMoreThanWasFetched(t *testing.T) {
	withEnvironment(t, func(f *fake) {
		f.root.fetchedBytes.Store(f.root.keepable() / 2)
		f.root.meanRoom.Store(f.root.CacheSize / 4)
	}, func(f *fake) {
		time.Sleep(10 * time.Minute)
		assert.False(t, f.Has(small))
		f.root.meanRoom.Store(f.root.CacheSize)
		time.Sleep(10 * time.Minute)
		assert.True(t, f.Has(small))
	})
}

// A brokenTree is storage on which one directory fails.
type brokenTree struct {
	*fake
	dir   string
	until time.Time
}

func (b brokenTree) Entry(ctx context.Context, req storage.EntryRequest, buf []byte) (answer, error) {
	if req.Path == b.dir && time.Now().Before(b.until) {
		return answer{}, storage.ErrNothingRead
	}
	return b.fake.Entry(ctx, req, buf)
}

func TestATreeThatFailsKeepsNoOtherFromBeingSecured(t *testing.T) {
	withEnvironment(t, func(f *fake) {
		require.NoError(t, f.Put(f.root.id(item.Start), nil))
		f.root.Storage, f.root.Spec.InPlace = brokenTree{f, "/d/sub", time.Now().Add(11 * time.Minute)}, []string{"/d/sub"}
	}, func(f *fake) {
		time.Sleep(10 * time.Minute)
		assert.True(t, f.Has(small))
	})
}
