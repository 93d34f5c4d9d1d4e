package fuse

import (
	"context"
	"strings"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
)

type dirOfOneName struct {
	emptyDir
	name string
}

func (d dirOfOneName) List(context.Context) (item.Listing, error) {
	return item.Listing{{Name: d.name}}, nil
}

func TestALongNameThatStorageListsDoesNotPassForMissing(t *testing.T) {
	long := strings.Repeat("n", 300)
	fs := fileSystemOf(dirOfOneName{name: long})
	for name, want := range map[string]fuse.Status{long: fuse.EIO, long + "x": fuse.Status(syscall.ENAMETOOLONG)} {
		_, got := lookup(fs, name)
		assert.Equal(t, want, got)
	}
}
