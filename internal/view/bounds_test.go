package view

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"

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
