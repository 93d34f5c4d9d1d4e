package mountholder

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/job"
	"kestrel.example/treecache/internal/mount/guard"
)

func TestWatchersAreBoundedThoughNoneHasStartedYet(t *testing.T) {
	var e Holder
	taken := 0
	for range 1000 {
		if e.admit(nil) {
			taken++
		}
	}
	assert.Equal(t, manyWatchers, taken)
}

func TestEveryStepGetsAWatcherThatTakesNoneOfTheSupervisorsFiles(t *testing.T) {
	dir := job.Dir(t.TempDir())
	require.NoError(t, os.Mkdir(dir.MountHolder(), 0o700))
	alarm, err := os.Open(os.DevNull)
	require.NoError(t, err)
	defer alarm.Close()
	e, err := Open(dir, guard.Software{}, alarm, nil)
	require.NoError(t, err)
	defer e.Close()
	var ways []*os.File
	for range 300 {
		files, _, err := Watch(dir, RestOfStep)
		require.NoError(t, err)
		defer files[0].Close()
		ways, _, _ = append(ways, files[0]), files[1].Close(), files[2].Close()
	}
	assert.True(t, e.admit(nil), "none is counted")
	e.Leave()
	for _, way := range ways {
		unread, err := unix.IoctlGetInt(int(way.Fd()), unix.TIOCINQ)
		require.NoError(t, err)
		require.Equal(t, 1, unread)
	}
}
