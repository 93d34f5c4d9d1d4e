package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestTinyLastCopiesOverflowTheIndexAndNothingElseDoes(t *testing.T) {
	const withoutOverflow = MinSize / 8 / 40
	f := newFixture(t, 1<<30, MinSize, nil)
	put := func(n int) item.ID {
		f.Put(idOf(n), f.salt.Seal(nil, idOf(n), item.Answer{}))
		return idOf(n)
	}
	for n := range 2 * withoutOverflow {
		_, level := f.index.find(put(-1 - n))
		require.Less(t, level, len(levelShares))
	}
	for n := range 2 * withoutOverflow {
		require.True(t, f.SetClass(put(n), Last))
	}
	f.reopen()
	require.Len(t, f.Kept(), 2*withoutOverflow)
}
