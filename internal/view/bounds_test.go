package view

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestAnOffsetThatNoChunkCanNameIsAnError(t *testing.T) {
	f := newFake().file("/sparse", make([]byte, 200)).put("/sparse", item.Entry{Mode: syscall.S_IFREG, Size: 1<<52 + 100})
	file := f.open(t, "/sparse")
	assert.NoError(t, file.ReadAt(t.Context(), make([]byte, 4), 0))
	assert.ErrorContains(t, file.ReadAt(t.Context(), make([]byte, 4), 1<<52), "can be read through the cache")
}

func TestADirectoryThatListingsHideIsAskedForByName(t *testing.T) {
	f := newFake().file("/d/a", nil)
	_, err := f.open(t, "/d").Lookup(t.Context(), ".snapshot")
	assert.ErrorIs(t, err, syscall.ENOENT)
	assert.Contains(t, f.asked, item.EntryOf("/d/.snapshot"))
}

func TestOtherStorageIsServedIfTheRootHasItAndIsNeverMissing(t *testing.T) {
	items := Fenced(newFake().file("/scratch/input", nil), nil, []string{"/scratch", "/far/data"})
	_, err := items.Entry(t.Context(), "/scratch/input")
	require.NoError(t, err)
	for _, path := range []string{"/scratch/nope", "/fa", "/far/other"} {
		_, err = items.Entry(t.Context(), path)
		assert.ErrorIs(t, err, syscall.ENOENT, path)
	}
	for _, path := range []string{"/far", "/far/data"} {
		_, err = items.Entry(t.Context(), path)
		assert.ErrorContains(t, err, `"/far/data" was not mounted`)
		assert.False(t, item.IsRefusal(err))
	}
}

func TestStorageThatThePlannerLackedIsAnErrorAndNotEmpty(t *testing.T) {
	f := newFake().file("/proj/other", nil).put("/proj/data", item.Entry{Mode: syscall.S_IFDIR})
	top, err := Live(t.Context(), Fenced(f, []string{"/proj/data"}, nil))
	require.NoError(t, err)
	_, err = Resolve(t.Context(), top, "/proj/other")
	require.NoError(t, err)
	_, err = Resolve(t.Context(), top, "/proj/data/part")
	assert.ErrorContains(t, err, "was not mounted")
	assert.False(t, item.IsRefusal(err))
}
