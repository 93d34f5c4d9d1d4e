package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

// The reads hang as on tape, and are more than may pass the root's window while nothing ends.
func TestHealthyFilesComeWhileManyReadsThatRanksWaitForHang(t *testing.T) {
	ownCores(t, 4)
	const hung = 80
	disk := t.TempDir()
	for _, dir := range []string{"tape", "disk"} {
		require.NoError(t, os.Mkdir(filepath.Join(disk, dir), 0o755))
	}
	for i := range hung {
		require.NoError(t, os.WriteFile(fmt.Sprint(disk, "/tape/", i), []byte("old"), 0o644))
	}
	require.NoError(t, os.WriteFile(disk+"/disk/file", []byte("healthy"), 0o644))
	server := serveStandin(t, standin.Config{Dir: disk})
	top := mountStandin(t, server, "root")
	top = startCluster(t, 1).prefix(0) + top
	assert.Equal(t, "old", readText(t, top, "tape/0"))

	var readers sync.WaitGroup
	defer readers.Wait()
	tape := server.HoldRead("tape", 1)
	defer tape.Open()
	for i := 1; i < hung; i++ {
		readers.Go(func() { _, _ = os.ReadFile(fmt.Sprint(top, "/tape/", i)) })
	}
	require.Eventually(t, func() bool { return tape.Held() >= 64 }, patience, 10*time.Millisecond)
	assert.Equal(t, "healthy", readText(t, top, "disk/file"))
}

// The names come from a manifest. The files are three times the job's caches.
func TestInAHugeDirectoryAStatTakesNoContentAndNoListingAnswersMisses(t *testing.T) {
	ownCores(t, 4)
	const nodes, files, size, names = 4, 800, 256 << 10, 6000
	disk := t.TempDir()
	nameOf := func(i int) string { return fmt.Sprintf("train/%0200d", i) }
	require.NoError(t, os.Mkdir(disk+"/train", 0o755))
	for i := range names {
		require.NoError(t, os.WriteFile(filepath.Join(disk, nameOf(i)), nil, 0o644))
		require.NoError(t, os.Truncate(filepath.Join(disk, nameOf(i)), size))
	}
	if info, err := os.Stat(disk + "/train"); err != nil || info.Size() <= 1<<20 {
		t.Skip("needs a file system on which long names make a directory large")
	}
	server := serveStandin(t, standin.Config{Dir: disk})
	top := mountStandin(t, server, "root")
	c := startCluster(t, nodes, "--cache-size", "16M")

	for node := range nodes {
		for i := range files {
			info, err := os.Stat(filepath.Join(c.prefix(node), top, nameOf(i*7%names)))
			require.NoError(t, err)
			require.EqualValues(t, size, info.Size())
		}
	}
	assert.Less(t, len(server.Counts().Files), files/4, "files whose content was read")

	listed, err := os.ReadDir(c.prefix(0) + top + "/train")
	require.NoError(t, err)
	require.Len(t, listed, names)
	for node := range 2 { // the second has not listed it
		_, err := os.Stat(fmt.Sprint(c.prefix(node), top, "/train/absent", node))
		require.ErrorIs(t, err, os.ErrNotExist)
		assert.Contains(t, server.Counts().Missing, fmt.Sprint("train/absent", node), "storage may have names that it does not list")
	}
}
