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

// scripted is the fake's storage, but that its files have just changed, and read answers for their ranges.
type scripted struct {
	*fake
	read func() (answer, error)
}

func (s scripted) Entry(ctx context.Context, req storage.EntryRequest, buf []byte) (answer, error) {
	a, err := s.fake.Entry(ctx, req, buf)
	if e, refusal := a.Entry(); err == nil && refusal == nil {
		e.Ctime.Sec = s.root.Scheduler.Now().Unix()
		a.Meta = e.Append(nil)
	}
	return a, err
}

func (s scripted) Range(context.Context, item.Key, item.Entry, []byte) (answer, error) {
	return s.read()
}

func TestAFetchThatDiedWithItsProofIsMadeAgainUnderANewGrant(t *testing.T) {
	withRoot(t, nil, func(f *fake) {
		reads := 0
		f.root.Storage = scripted{f, func() (answer, error) {
			if reads++; reads == 1 {
				return answer{}, storage.ErrUnproved
			}
			return answer{Body: zeros}, nil
		}}
		require.NoError(f, f.demand(chunk))
		assert.Equal(f, 2, f.Fetches(f.root.id(chunk)))
	})
}

func TestASecondFetchNeverDiffersFromTheFirst(t *testing.T) {
	withRoot(t, nil, func(f *fake) {
		content := "old"
		f.root.Storage = scripted{f, func() (answer, error) { return answer{Body: []byte(content)}, nil }}
		for fetches, want := range []syscall.Errno{0, 0, syscall.ESTALE} {
			if f.lose(chunk, fetches); want != 0 {
				content = "new"
			}
			require.NoError(f, f.demand(chunk))
			got, _ := f.Read(chunk)
			assert.Equal(f, want, got.Errno)
		}
	})
}

func TestADirectoryThatListingsHideIsAskedForByName(t *testing.T) {
	withRoot(t, nil, func(f *fake) {
		for name, want := range map[string]syscall.Errno{"/d/.snapshot": 0, "/d/.other": syscall.ENOENT} {
			require.NoError(f, f.demand(item.EntryOf(name)))
			got, _ := f.Read(item.EntryOf(name))
			assert.Equal(f, want, got.Errno)
		}
	})
}

func TestAPinOnStorageThatTheRootHasNeverHadHoldsNothingUp(t *testing.T) {
	withRoot(t, nil, func(f *fake) {
		f.root.Spec.Pins = []string{"/login"}
		f.root.fetchPins()
		assert.False(f, f.Has(item.EntryOf("/")))
	})
}
