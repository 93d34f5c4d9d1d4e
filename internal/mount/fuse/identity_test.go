package fuse

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
)

func TestFilesOfTwoImagesWithOneNumberAndOneTimeAreKeptApart(t *testing.T) {
	for _, file := range []item.Entry{
		{Mode: syscall.S_IFREG, Ino: 5, Nlink: 1, Ctime: item.Timestamp{Sec: 1, Nsec: 1}},
		{Mode: syscall.S_IFREG, Ino: 5, Nlink: 2, Ctime: item.Timestamp{Sec: 1}},
	} {
		fs := fileSystemOf(&stub{children: map[string]*stub{"first": {entry: file}, "second": {entry: file}}})
		first, _ := lookup(fs, "first")
		again, _ := lookup(fs, "first")
		second, _ := lookup(fs, "second")
		assert.Equal(t, first.NodeId, again.NodeId)
		assert.NotEqual(t, first.NodeId, second.NodeId)
	}
}
