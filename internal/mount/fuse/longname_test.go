package fuse

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
)

func TestALongNamePassesForMissingOnlyIfStorageLacksIt(t *testing.T) {
	long, tooLong := strings.Repeat("n", 300), fuse.Status(syscall.ENAMETOOLONG)
	for miss, want := range map[error]fuse.Status{
		item.ErrMissing: tooLong, &item.Refusal{Errno: syscall.ENAMETOOLONG}: tooLong, errors.New("storage is down"): fuse.EIO,
	} {
		fs := fileSystemOf(&stub{children: map[string]*stub{long: {}}, fail: func(context.Context) error { return miss }})
		_, got := lookup(fs, long)
		assert.Equal(t, fuse.EIO, got, "though no listing is at hand")
		_, got = lookup(fs, long+"x")
		assert.Equal(t, want, got, miss)
	}
}
