package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
)

func TestAnOrderOfSmallFilesIsFollowedOnlyAsFarAsTheCachesKeep(t *testing.T) {
	ownCores(t, 4)
	const files = 400
	names := numbered("f%03d", files)
	server, top := slowStorage(t, 0, 512<<10, append(names, "last/f")...)
	var keys []item.Key
	for _, name := range names {
		keys = append(keys, item.EntryOf(top+"/"+name))
	}
	keys = append(keys, item.ListingOf(top+"/last", 0)) // which shows that the root has come to the end
	order := t.TempDir() + "/order"
	require.NoError(t, os.WriteFile(order, item.FormatOrder(keys), 0o644))
	c := startCluster(t, 1, "--order", order, "--cache-size", "32MiB")
	require.Eventually(t, func() bool { return server.Counts().Listings["last"] > 0 }, patience, 10*time.Millisecond)
	c.wait(t).ok(t)
	assert.Less(t, len(server.Counts().Files), files/2)
}

func TestAnOrderLeavesInputToItsOwnWalk(t *testing.T) {
	ownCores(t, 4)
	names := numbered("data/f%03d", 400)
	server, top := slowStorage(t, 0, 512<<10, append(names, "last/f")...)
	farthest := names[len(names)-1]
	order := t.TempDir() + "/order"
	require.NoError(t, os.WriteFile(order, item.FormatOrder([]item.Key{item.EntryOf(top + "/" + farthest), item.EntryOf(top + "/last/f")}), 0o644))
	c := startCluster(t, 1, "--order", order, "--cache-size", "32MiB", "--path", top+"/data")
	require.Eventually(t, func() bool { return server.Counts().Files["last/f"] > 0 }, patience, 10*time.Millisecond)
	c.wait(t).ok(t)
	assert.NotContains(t, server.Counts().Files, farthest)
}
