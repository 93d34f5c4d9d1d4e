package root

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/ledger"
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

func TestAFetchThatDiedWithItsValidationIsMadeAgainUnderANewGrant(t *testing.T) {
	withRoot(t, nil, func(f *fake) {
		reads := 0
		f.root.Storage = scripted{f, func() (answer, error) {
			if reads++; reads == 1 {
				return answer{}, storage.ErrUnvalidated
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

// mapped is scripted storage whose large file last changed age ago, and has the bytes of content in its second chunk.
type mapped struct {
	scripted
	age     time.Duration
	content []byte
}

func (m mapped) Entry(ctx context.Context, req storage.EntryRequest, buf []byte) (answer, error) {
	a, err := m.scripted.Entry(ctx, req, buf)
	if e, refusal := a.Entry(); err == nil && refusal == nil {
		e.Ctime.Sec = m.root.Spec.Instant.Add(-m.age).Unix()
		a.Meta = e.Append(nil)
	}
	return a, err
}

func (m mapped) Range(_ context.Context, key item.Key, _ item.Entry, _ []byte) (answer, error) {
	offset, length := key.Range()
	rest := m.content[offset-item.ChunkSize:]
	return answer{Body: rest[:min(int(length), len(rest))]}, nil
}

// unsafePuts is a ledger whose leader is always lost before it has committed a Put.
type unsafePuts struct{ *fake }

func (unsafePuts) Put(item.ID, []byte) error { return nil }

func TestNoByteDiffersFromItsFirstFetchHoweverItIsFetchedAgain(t *testing.T) {
	const at = 100 << 10
	page, wide := item.RangeOf(chunk.Path, item.ChunkSize+at, item.MinPiece), item.RangeOf(chunk.Path, item.ChunkSize, 256<<10)
	for name, c := range map[string]struct {
		first, second item.Key
		age           time.Duration
		size          int
		rootLost      bool
	}{
		"a chunk after its piece":        {first: page, second: chunk},
		"a piece after its chunk":        {first: chunk, second: page},
		"a piece after a larger one":     {first: wide, second: page},
		"a piece after a smaller one":    {first: page, second: wide},
		"a piece at the file's end":      {first: chunk, second: page, size: at + 7},
		"a chunk at the file's end":      {first: wide, second: chunk, size: at + 7},
		"an older chunk after its piece": {first: wide, second: chunk, age: recent / 2},
		"an older chunk again":           {first: chunk, second: chunk, age: recent / 2},
		"a chunk by the next root":       {first: chunk, second: chunk, rootLost: true},
	} {
		for store, want := range []syscall.Errno{0, syscall.ESTALE} {
			t.Run(fmt.Sprint(name, " ", store), func(t *testing.T) {
				withRoot(t, nil, func(f *fake) {
					content := make([]byte, cmp.Or(c.size, item.ChunkSize))
					_, _ = rand.NewChaCha8([32]byte{}).Read(content)
					f.root.Spec.Instant, f.crowded = time.Now(), true // so that a piece is not cut from its chunk
					if f.root.Storage = (mapped{scripted{fake: f}, c.age, content}); c.rootLost {
						f.root.Ledger = unsafePuts{f}
					}
					require.NoError(f, f.demand(c.first))
					f.lose(c.first, 1)
					content[at] += byte(store)
					require.NoError(f, f.demand(c.second))
					got, _ := f.Read(c.second)
					assert.Equal(f, want, got.Errno)
				})
			})
		}
	}
}

// noMajority is a ledger that can commit no value.
type noMajority struct{ *fake }

func (noMajority) Publish(context.Context, item.ID, []byte) ([]byte, error) {
	return nil, ledger.ErrNotLeader
}

func TestALastFetchIsNotLostForWantOfItsDigests(t *testing.T) {
	withRoot(t, nil, func(f *fake) {
		f.root.Spec.Instant = time.Now()
		f.root.Storage = mapped{scripted{fake: f}, 0, zeros}
		require.NoError(f, f.demand(large))
		f.lose(chunk, 2)
		f.root.Ledger = noMajority{f}
		require.NoError(f, f.demand(chunk))
		assert.True(f, f.Has(chunk))
	})
}

func TestAPieceOfAnOlderChunkThatWasLostIsServed(t *testing.T) {
	withRoot(t, nil, func(f *fake) {
		f.root.Spec.Instant, f.crowded = time.Now(), true
		f.root.Storage = mapped{scripted{fake: f}, recent / 2, zeros}
		require.NoError(f, f.demand(chunk))
		f.lose(chunk, 1)
		require.NoError(f, f.demand(piece))
		got, _ := f.Read(piece)
		assert.Equal(f, zeros[:32<<10], got.Body)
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
