package storage

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

// A mount is replaced because it hangs, so no error would ever come of asking it.
func TestAReplacedMountIsNotReadAgain(t *testing.T) {
	t.Parallel()
	needRoot(t)
	old, fresh := &quirks{}, &quirks{}
	j := faultyJob(onQuirks(t, old))
	require.NoError(t, unix.Unmount(j.top, unix.MNT_DETACH))
	fresh.mount(t, j.disk, j.top)
	before := old.bytesRead.Load()
	j.everythingWorks()
	assert.Equal(t, before, old.bytesRead.Load())
}

func TestACallThatHangsInAReplacedMountIsAnOrphan(t *testing.T) {
	t.Parallel()
	needRoot(t)
	old := &quirks{}
	s := onQuirks(t, old)
	s.write("d/hangs", "content")
	j := s.start()
	j.list("d")
	hangs, mended := make(chan struct{}), make(chan struct{})
	hang := sync.OnceFunc(func() { close(hangs); <-mended })
	old.beforeLookup.Store(new(func(name string) {
		if name == "hangs" {
			hang()
		}
	}))
	var asking sync.WaitGroup
	defer asking.Wait()
	defer close(mended)
	asking.Go(func() { _, _ = j.read("d/hangs") })
	<-hangs
	assert.Empty(t, j.Orphans())
	require.NoError(t, unix.Unmount(j.top, unix.MNT_DETACH))
	assert.Empty(t, j.Orphans(), "a new call would do no better")
	new(quirks).mount(t, j.disk, j.top)
	assert.Equal(t, []item.Key{item.EntryOf(j.abs("d/hangs"))}, j.Orphans())
}

func TestStorageThatARootMountsHigherUpKeepsItsVolume(t *testing.T) {
	tableWith := func(point, origin string) mountTable {
		table := withStorageAt(point)
		table[point].origin = origin
		return table
	}
	volumeFor := func(planner, root mountTable) uint64 {
		return describe(planner, nil).apply(root, root).covering("/shared/lab/file").volume(0)
	}
	part := func() mountTable { return tableWith("/shared/lab", "server:/lab") }
	assert.Equal(t, volumeFor(part(), part()), volumeFor(part(), tableWith("/shared", "server:/")))
	assert.Nil(t, describe(part(), nil).onlyPartOf(tableWith("/shared", "other:/")["/shared"]))
}
