package root

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/storage"
)

// withFlatSub is the fake's storage, on which "/d/sub" is huge and of the given size.
type withFlatSub struct {
	*fake
	size int64
}

func (s withFlatSub) Entry(ctx context.Context, req storage.EntryRequest, buf []byte) (answer, error) {
	if req.Path == "/d/sub" {
		return answer{Meta: item.Entry{Mode: syscall.S_IFDIR, ByName: true, Size: s.size}.Append(nil)}, nil
	}
	return s.fake.Entry(ctx, req, buf)
}

func TestAHugeDirectoryOfInputOnDistantStorageIsListedBeforeRanksStart(t *testing.T) {
	for name, c := range map[string]struct {
		stat   time.Duration
		size   int64
		listed bool
	}{"far": {50 * time.Millisecond, 2 << 20, true}, "near": {time.Millisecond, 2 << 20, false}, "vast": {50 * time.Millisecond, 1 << 30, false}} {
		t.Run(name, func(t *testing.T) {
			withRoot(t, nil, func(f *fake) {
				f.perOp, f.root.Storage, f.root.Spec.Ranks, f.root.Spec.Paths = c.stat, withFlatSub{f, c.size}, 2, []string{"/d"}
				f.root.TimedStat("/", c.stat, 0)
				require.NoError(f, f.demand(item.Start))
				require.Equal(f, c.listed, f.Has(item.ListingOf("/d/sub", 0)))
			})
		})
	}
}
