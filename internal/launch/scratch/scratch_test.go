package scratch

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/job"
)

func TestOnlyAbandonedDirectoriesAreSwept(t *testing.T) {
	parent := t.TempDir()
	mkdir := func(dir string) string {
		require.NoError(t, os.Mkdir(dir, 0o700))
		return dir
	}
	take := func() (string, *Claim) {
		dir := mkdir(NewName(parent))
		c, err := Take(dir)
		require.NoError(t, err)
		return dir, c
	}
	live, liveClaim := take()
	killed, killedClaim := take()
	outlived, outlivedClaim := take()
	rank := exec.CommandContext(t.Context(), "sleep", "600")
	rank.Env = []string{job.PrefixVariable + "=" + outlived + "/0/mnt"}
	require.NoError(t, rank.Start())
	require.Eventually(t, func() bool { return job.InUse(outlived) }, time.Minute, time.Millisecond)
	t.Cleanup(func() { _ = rank.Wait() })
	starting, neverStarted, foreign := mkdir(NewName(parent)), mkdir(NewName(parent)), mkdir(filepath.Join(parent, "data"))
	old := time.Now().Add(-2 * unclaimedLife)
	for _, dir := range []string{live, outlived, neverStarted, foreign} {
		require.NoError(t, os.Chtimes(dir, old, old))
	}

	require.NoError(t, killedClaim.dir.Close())
	require.NoError(t, outlivedClaim.dir.Close())
	_, err := Owner(killed)
	assert.ErrorContains(t, err, "has ended")
	last, lastClaim := take()
	require.NoError(t, lastClaim.Remove())

	for dir, stays := range map[string]bool{live: true, outlived: true, starting: true, foreign: true, killed: false, neverStarted: false, last: false} {
		_, err := os.Stat(dir)
		assert.Equal(t, stays, err == nil, dir)
	}
	pid, err := Owner(live)
	require.NoError(t, err)
	assert.Equal(t, os.Getpid(), pid)
	require.NoError(t, liveClaim.Remove())
}
