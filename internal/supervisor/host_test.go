package supervisor

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/cache/store"
	"kestrel.example/treecache/internal/job"
)

func TestDirectoryServesOneJobAtATime(t *testing.T) {
	dir := SlotDir(t.TempDir(), 0)
	first, err := claim(dir)
	require.NoError(t, err)
	_, err = claim(dir)
	assert.ErrorContains(t, err, "another job is running there")
	require.NoError(t, first.announce(7, true))
	node, err := Await(t.Context(), dir)
	require.NoError(t, err)
	assert.Equal(t, 7, node)

	require.NoError(t, first.lock.Close()) // as when it is killed
	_, err = Await(t.Context(), dir)
	assert.ErrorContains(t, err, "no node is running")
	second, err := claim(dir)
	require.NoError(t, err)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = Await(ended, dir)
	assert.ErrorIs(t, err, context.Canceled, "the killed job's readiness must not count")
	require.NoError(t, second.release(false))
	assert.NoDirExists(t, string(dir))
}

func TestARankMayStartJustBeforeItsNode(t *testing.T) {
	dir := SlotDir(t.TempDir(), 0)
	synctest.Test(t, func(t *testing.T) {
		time.AfterFunc(time.Second, func() {
			home, err := claim(dir)
			if assert.NoError(t, err) && assert.NoError(t, home.announce(7, true)) {
				t.Cleanup(func() { assert.NoError(t, home.release(false)) })
			}
		})
		node, err := Await(t.Context(), dir)
		require.NoError(t, err)
		assert.Equal(t, 7, node)
	})
}

func TestUsersFilesAreNeverRemoved(t *testing.T) {
	dir := SlotDir(t.TempDir(), 0)
	h, err := claim(dir)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(h.path("notes"), nil, 0o600))
	require.NoError(t, h.release(false))
	assert.FileExists(t, h.path("notes"))

	dir = job.Dir(t.TempDir())
	require.NoError(t, os.WriteFile(dir.Cache(), nil, 0o600))
	_, err = claim(dir)
	assert.ErrorContains(t, err, `it holds "cache", which is not treecache's`)
	assert.FileExists(t, dir.Cache())
}

func TestDefaultCacheLeavesRoomForTheJob(t *testing.T) {
	const GiB = 1 << 30
	for _, c := range []struct {
		room         Room
		nodes        int
		size, memory int64
	}{
		{Room{Disk: 900 * GiB, Memory: 256 * GiB, Shared: true}, 1, 16 * GiB, GiB},
		{Room{Disk: 900 * GiB, Memory: 256 * GiB}, 1, 450 * GiB, GiB},
		{Room{Disk: 16384 * GiB, Memory: 256 * GiB}, 1, 8192 * GiB, 4 * GiB},
		{Room{Disk: 16384 * GiB, Memory: 16 * GiB}, 1, 1024 * GiB, GiB / 2},
		{Room{Disk: 80 * GiB, Memory: 80 * GiB}, 40, GiB, GiB / 16},
		{Room{Memory: 32 * GiB}, 1, 4 * GiB, 4 * GiB},
		{Room{Disk: GiB, Memory: 256 * GiB}, 1, 16 * GiB, 16 * GiB},
		{Room{Disk: 8 * GiB, Memory: GiB}, 1, 4 * GiB, GiB / 32},
		{Room{}, 1, store.MinSize, store.MinSize},
	} {
		size, memory := c.room.CacheSize(c.nodes)
		assert.Equal(t, []int64{c.size, c.memory}, []int64{size, memory}, "%+v", c.room)
	}
}

func TestOnlyAProcessThatKeepsDyingIsHeldBack(t *testing.T) {
	var b backoff
	for range 3 {
		assert.Zero(t, b.next(time.Millisecond))
	}
	for range 100 {
		assert.Positive(t, b.next(time.Millisecond))
	}
	assert.Equal(t, 3*time.Second, b.next(time.Millisecond))
	assert.Zero(t, b.next(time.Minute))
}
