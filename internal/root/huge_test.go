package root

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/storage"
)

// withHugeSub is the fake's storage, on which "/d/sub" is huge and has the file "small". It notes the latest request for an entry.
type withHugeSub struct {
	*fake
	latest *storage.EntryRequest
}

func (s withHugeSub) Entry(ctx context.Context, req storage.EntryRequest, buf []byte) (answer, error) {
	*s.latest = req
	if req.Path == "/d/sub" {
		return answer{Meta: item.Entry{Mode: syscall.S_IFDIR, ByName: true, Size: 1 << 30}.Append(nil)}, nil
	}
	if refusal, ok := errors.AsType[*item.Refusal](s.fault); ok {
		return refusal.Answer(), nil
	}
	return s.fake.Entry(ctx, req, buf)
}

func (s withHugeSub) ListingInRuns(ctx context.Context, dir string, e item.Entry, runs storage.Runs) (item.Dirents, error) {
	if dir == "/d/sub" {
		return item.Dirents{{Name: "small", Ino: 7, Type: syscall.DT_REG}}, nil
	}
	return s.fake.ListingInRuns(ctx, dir, e, runs)
}

func TestAHugeDirectorysPublishedListingGivesRowsAndHidesNoName(t *testing.T) {
	withRoot(t, nil, func(f *fake) {
		var latest storage.EntryRequest
		f.root.Storage = withHugeSub{f, &latest}
		require.NoError(f, f.demand(item.EntryOf("/d/sub/large")))
		assert.Nil(f, latest.Listed)

		require.NoError(f, f.demand(item.ListingOf("/d/sub", 0)))
		require.NoError(f, f.demand(item.EntryOf("/d/sub/small")))
		assert.Equal(f, &item.Name{Name: "small", Ino: 7, Type: syscall.DT_REG}, latest.Listed)

		require.NoError(f, f.demand(item.EntryOf("/d/sub/hidden")))
		assert.Equal(f, "/d/sub/hidden", latest.Path, "storage may have a name that it does not list")

		f.fault = &item.Refusal{Errno: syscall.ESTALE}
		for name, want := range map[string]syscall.Errno{"/d/sub/new": syscall.ENOENT, "/d/sub/SMALL": syscall.ESTALE} {
			require.NoError(f, f.demand(item.EntryOf(name)))
			got, _ := f.Read(item.EntryOf(name))
			assert.Equal(f, want, got.Errno, "the directory has changed")
		}
	})
}

// withLateSub is the fake's storage, on which "/d/sub" gives one name, and the others once rest is closed.
type withLateSub struct {
	*fake
	names   item.Dirents
	rest    chan struct{}
	rowless *atomic.Int32
}

func (s withLateSub) Entry(ctx context.Context, req storage.EntryRequest, buf []byte) (answer, error) {
	if req.Path == "/d/sub" {
		return answer{Meta: item.Entry{Mode: syscall.S_IFDIR}.Append(nil)}, nil
	}
	if req.Listed == nil {
		s.rowless.Add(1)
	}
	return s.fake.Entry(ctx, req, buf)
}

func (s withLateSub) ListingInRuns(_ context.Context, _ string, _ item.Entry, runs storage.Runs) (item.Dirents, error) {
	err := runs.Emit(s.names[:1], storage.Bookmark{})
	<-s.rest
	return s.names[1:], err
}

func TestOnlyAFewLookupsPassAListingThatIsLate(t *testing.T) {
	withRoot(t, []item.Key{large}, func(f *fake) {
		s := withLateSub{fake: f, rest: make(chan struct{}), rowless: new(atomic.Int32)}
		for i := range 100 {
			s.names = append(s.names, item.Name{Name: fmt.Sprint(i), Ino: 7, Type: syscall.DT_REG})
		}
		f.root.Storage = s
		var readers sync.WaitGroup
		readers.Go(func() { assert.NoError(f, f.root.Fetch(f.Context(), item.ListingOf("/d/sub", 0), item.Demand)) })
		time.Sleep(time.Minute)
		for _, n := range s.names {
			readers.Go(func() { assert.NoError(f, f.demand(item.EntryOf("/d/sub/"+n.Name))) })
		}
		time.Sleep(time.Minute)
		assert.True(f, f.Has(item.EntryOf("/d/sub/0")), "its row has come")
		close(s.rest)
		readers.Wait()

		require.NoError(f, f.demand(item.EntryOf("/d/sub/absent")))
		assert.EqualValues(f, 8, s.rowless.Load())
	})
}

func TestAStatOfAnUnlistedNameIsAFetchOnlyIfItIsMissing(t *testing.T) {
	withRoot(t, []item.Key{item.EntryOf("/d/sub")}, func(f *fake) {
		require.NoError(f, f.demand(item.StatOf("/d/sub/small")))
		f.hasDone("grant", "look up", "refund")
		require.NoError(f, f.demand(item.StatOf("/d/sub/absent")))
		f.hasDone("grant", "look up")
		require.NoError(f, f.demand(item.EntryOf("/d/sub/absent")))
		f.hasDone()
		got, _ := f.Read(item.EntryOf("/d/sub/absent"))
		assert.Equal(f, syscall.ENOENT, got.Errno)
	})
}

func TestOnlyADirectoryThatNoRankWaitsForIsLookedUpAsAGuess(t *testing.T) {
	for urgency, want := range map[item.Urgency]bool{item.Demand: false, item.Ahead: true, item.Idle: true} {
		withRoot(t, []item.Key{large}, func(f *fake) {
			var latest storage.EntryRequest
			f.root.Storage = withHugeSub{f, &latest}
			require.NoError(f, f.Await(f.Context(), item.EntryOf("/d/sub"), urgency))
			assert.Equal(f, want, latest.GuessedDir)
		})
	}
}
