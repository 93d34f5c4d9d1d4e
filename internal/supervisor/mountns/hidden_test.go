package mountns

import (
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/site/rpc"
)

func TestACoverHidesABindBelowItUnlessThatWasMadeOnTop(t *testing.T) {
	const storage, cover = 1, 2
	check := func(covered string, bindsParent int) error {
		return checkShown([]*mountinfo.Info{
			{ID: storage, Parent: storage, Root: "/", Mountpoint: "/"},
			{ID: cover, Parent: storage, Root: covered, Mountpoint: covered, FSType: "fuse.treecache", Source: rpc.SourcePrefix + "1@n1"},
			{ID: 3, Parent: bindsParent, Root: "/a/b", Mountpoint: "/a/b", FSType: "fuse.treecache", Source: "treecache"},
		}, "/a/b")
	}
	assert.NoError(t, check("/a", cover))
	assert.NoError(t, check("/a/b", storage))
	assert.NoError(t, check("/other", storage))
	assert.ErrorContains(t, check("/a", storage), "another launch")
}
