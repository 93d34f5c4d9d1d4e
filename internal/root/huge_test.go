package root

import (
	"context"
	"syscall"
	"testing"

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
		return answer{Meta: item.Entry{Mode: syscall.S_IFDIR, ByName: true, Huge: true}.Append(nil)}, nil
	}
	return s.fake.Entry(ctx, req, buf)
}

func (s withHugeSub) ListingInRuns(ctx context.Context, dir string, e item.Entry, runs storage.Runs) (item.Dirents, error) {
	if dir == "/d/sub" {
		return item.Dirents{{Name: "small", Ino: 7, Type: syscall.DT_REG}}, nil
	}
	return s.fake.ListingInRuns(ctx, dir, e, runs)
}

func TestAHugeDirectorysPublishedListingAnswersLookups(t *testing.T) {
	withRoot(t, nil, func(f *fake) {
		var latest storage.EntryRequest
		f.root.Storage = withHugeSub{f, &latest}
		require.NoError(f, f.demand(item.EntryOf("/d/sub/large")))
		assert.Nil(f, latest.Listed)

		require.NoError(f, f.demand(item.ListingOf("/d/sub", 0)))
		require.NoError(f, f.demand(item.EntryOf("/d/sub/small")))
		assert.Equal(f, &item.Name{Name: "small", Ino: 7, Type: syscall.DT_REG}, latest.Listed)
		require.NoError(f, f.demand(item.EntryOf("/d/sub/SMALL")))
		assert.Equal(f, "small", latest.Twin)

		require.NoError(f, f.demand(item.EntryOf("/d/sub/other")))
		got, _ := f.Read(item.EntryOf("/d/sub/other"))
		assert.Equal(f, syscall.ENOENT, got.Errno)
		assert.Equal(f, "/d/sub/SMALL", latest.Path, "storage was not asked")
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
