package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/testbed/standin"
)

func TestAMountThatFailsOrIsGoneFailsItsCheck(t *testing.T) {
	t.Parallel()
	needRoot(t)
	j := onStandIn(t).start()
	paths := []string{j.abs("a/b"), j.abs("c"), j.disk}
	require.Equal(t, []string{j.top}, j.MountPoints(paths), "a local disk is no other root's to read")
	require.NoError(t, j.CheckMount(j.top))

	j.server.SetMode(standin.Fail)
	require.Error(t, j.CheckMount(j.top))
	j.server.SetMode(standin.Up)
	require.NoError(t, j.CheckMount(j.top))

	require.NoError(t, unix.Unmount(j.top, unix.MNT_DETACH))
	require.Equal(t, []string{j.top}, j.MountPoints(paths))
	require.ErrorContains(t, j.CheckMount(j.top), "no shared storage")
}

func TestACallThatEndsInFailureHasNotBeenAnswered(t *testing.T) {
	r, key := NewReader(Config{}), item.ChunkOf("/f", 0)
	defer r.Close()
	answered, stop := r.Watch(key)
	defer stop()
	run := func(key item.Key, err error) bool {
		_ = (&call{Reader: r, ctx: t.Context()}).run(key, func() error { return err })
		return answered()
	}
	require.False(t, run(key, hopeless{unix.EACCES}))
	require.False(t, run(item.EntryOf("/f"), nil))
	require.True(t, run(key, nil))
}
