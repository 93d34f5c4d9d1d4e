package mountns

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAMoveThatRaisesNoEventIsSeenAtALaterRecheck(t *testing.T) {
	dir := t.TempDir()
	fd, err := unix.Open(dir, unix.O_PATH|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	ending, job, err := os.Pipe()
	require.NoError(t, err)
	defer job.Close()
	lost := make(chan error, 1)
	go func() { lost <- (&guard{binds: map[string]int{dir: fd}, renames: -1, mounts: -1}).wait(ending) }()
	time.Sleep(3 * recheck)
	require.Empty(t, lost)
	require.NoError(t, os.Rename(dir, dir+".moved"))
	require.ErrorContains(t, <-lost, "no longer covers")
}
