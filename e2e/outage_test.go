package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/testbed/standin"
)

func TestARootThatIsLostWhileStorageFailsSpendsNoFetch(t *testing.T) {
	ownCores(t, 4)
	server, top := slowStorage(t, 0, 100, "d/a", "d/b")
	c := startCluster(t, 3, "--max-fetches", "1")
	readText(t, c.prefix(2)+top, "d/a")

	server.SetMode(standin.Fail)
	outcome := make(chan error, 1)
	go func() {
		_, err := os.ReadFile(c.prefix(2) + top + "/d/b")
		outcome <- err
	}()
	require.Eventually(t, func() bool { return server.Counts().Refused > 0 }, patience, time.Millisecond)
	time.Sleep(2 * time.Second) // in which the root tries again and again
	c.killRoot(t)
	server.SetMode(standin.Up)
	require.NoError(t, <-outcome)
	require.Equal(t, 1, server.Counts().MostFetches)
}
