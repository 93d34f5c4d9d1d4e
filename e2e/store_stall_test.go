package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/testbed/standin"
)

// A read that spans two chunks keeps the first one's last page locked until the second has come. So if
// stores could reach pages that are being read, one would be waiting here for as long as storage stalls.
func TestAMountProcessEndsThoughItIsKilledWhileReadsSpanChunksThatItStores(t *testing.T) {
	ownCores(t, 4)
	const chunks, opsPerSecond = 64, 100
	server, top := slowStorage(t, opsPerSecond, chunks*item.ChunkSize, "input")
	keys := []item.Key{item.EntryOf(top + "/input")}
	for chunk := range uint32(chunks) {
		keys = append(keys, item.ChunkOf(top+"/input", chunk))
	}
	order := t.TempDir() + "/order"
	require.NoError(t, os.WriteFile(order, item.FormatOrder(keys), 0o644))
	c := startCluster(t, 1, "--order", order, "--storage-calls", "1") // so that chunks come one by one
	mountProcess := c.child(t, 0, "front")

	file, err := unix.Open(c.prefix(0)+top+"/input", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(file)
	page := int64(os.Getpagesize())
	for edge := int64(item.ChunkSize); edge < chunks*item.ChunkSize; edge += item.ChunkSize {
		require.NoError(t, unix.Fadvise(file, edge-page, 2*page, unix.FADV_WILLNEED))
	}
	// Some chunks must arrive after those reads have begun.
	enough := min(server.Counts().Ops.Bytes+16*item.ChunkSize, chunks*item.ChunkSize)
	require.Eventually(t, func() bool { return server.Counts().Ops.Bytes >= enough }, patience, time.Millisecond)
	server.SetMode(standin.Stall)
	defer server.SetMode(standin.Up)
	time.Sleep(time.Second)

	kill(t, mountProcess)
	require.Eventually(t, func() bool { return hasEnded(mountProcess) }, 30*time.Second, 5*time.Millisecond, "the front is unkillable")
}
