package e2e

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/sys/procfs"
	"kestrel.example/treecache/testbed/standin"
)

// readEverywhere has each node in turn read a file of random bytes, after strike
// has been called for it, and returns the most that any of it was fetched.
func readEverywhere(t *testing.T, nodes, size int, strike func(c *cluster, node int)) (fetches int) {
	dir, content := filesNamed(t), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, os.WriteFile(dir+"/input", content, 0o644))
	server := serveStandin(t, standin.Config{Dir: dir})
	top := mountStandin(t, server, "job")
	c := startCluster(t, nodes, "--path", top, "--cache-size", "256MiB", "--cache-memory", "32MiB")
	for node := range nodes {
		strike(c, node)
	}
	for node := range nodes {
		got, err := os.ReadFile(c.prefix(node) + top + "/input")
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, got), "node %d", node)
	}
	return server.Counts().MostFetches
}

func TestWhatOutgrowsMemoryIsKeptOnDisk(t *testing.T) {
	ownCores(t, 4)
	assert.Equal(t, 1, readEverywhere(t, 3, 200<<20, func(*cluster, int) {}))
}

func TestNodesThatCannotWriteServeFromMemory(t *testing.T) {
	ownCores(t, 4)
	assert.Equal(t, 1, readEverywhere(t, 3, 40<<20, func(c *cluster, node int) {
		const limit = 8 << 20 // the ledger's files are smaller
		require.NoError(t, unix.Prlimit(c.child(t, node, "cache"), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	}))
}

// freezeDisk holds up every write to the file system on dir until the test ends. A
// process of its own thaws it, even if the test is killed.
func freezeDisk(t *testing.T, dir string) {
	freezer := startProgram(t, "setsid", "sh", "-ec", `trap '' TERM; fsfreeze -f "$0"; echo frozen; cat; fsfreeze -u "$0"`, dir)
	freezer.awaitOutput(t, "frozen", 1)
	t.Cleanup(func() { freezer.wait(t).ok(t) })
}

func TestACacheProcessIsReplacedWhileItsDiskIsStalled(t *testing.T) {
	ownCores(t, 8)
	needRoot(t)
	t.Parallel()
	for name, strike := range map[string]func(*testing.T, int){"killed": kill, "hung": hang} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, scratch := writeTree(t, map[string]int{"spilled": 64 << 20, "0/far/down/a": 1, "1/far/down/a": 1, "2/far/down/a": 1}), t.TempDir()
			shell(t, scratch, "truncate -s 512M image; mkfs.ext4 -q image; mkdir disk; mount image disk")
			t.Cleanup(func() { shell(t, scratch, "umount disk") })
			c := &cluster{state: scratch + "/disk/state"}
			c.process = startLocal(t, c.state, 3, "echo ready; exec cat", "--cache-memory", "16MiB")
			c.awaitOutput(t, "ready", 3)
			freezeDisk(t, scratch+"/disk")
			// A process cannot end while one of its threads waits to write, and so its links stay open.
			struck := c.child(t, 0, "cache")
			shell(t, dir, "cmp spilled "+c.prefix(0)+dir+"/spilled")
			require.Eventually(t, procfs.ID(struck).Blocked, patience, time.Millisecond)
			strike(t, struck)
			began := time.Now()
			var readers []*process
			for node := range 3 {
				readers = append(readers, startProgram(t, "cat", fmt.Sprint(c.prefix(node), dir, "/", node, "/far/down/a")))
			}
			for _, reader := range readers {
				assert.Equal(t, "x", reader.wait(t).ok(t))
			}
			assert.True(t, name == "hung" || time.Since(began) < 15*time.Second, "it was not found dead before it counted as hung")
		})
	}
}

func TestHolesTakeNoRoomAndNoRead(t *testing.T) {
	t.Parallel()
	dir := filesNamed(t)
	shell(t, dir, "truncate -s 300M input; echo data | dd of=input bs=1M seek=100 conv=notrunc status=none; sync input")
	c := startCluster(t, 2, "--cache-size", "16MiB")
	for range 5 {
		shell(t, dir, "dd bs=1M iflag=direct status=none if="+c.prefix(1)+dir+"/input | cmp - input")
	}
	for _, node := range c.status(t).Nodes {
		assert.Less(t, node.Storage.Bytes, int64(8<<20))
		assert.Less(t, node.Cache.Used, int64(8<<20))
	}
}

func TestCachesGiveWayToTheJobsOwnFiles(t *testing.T) {
	needRoot(t)
	t.Parallel()
	for _, nodes := range []int{1, 2} { // on one, every copy is its item's only one
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			testCachesGiveWay(t, nodes)
		})
	}
}

func testCachesGiveWay(t *testing.T, nodes int) {
	dir, scratch := writeTree(t, map[string]int{"input": 48 << 20}), t.TempDir()
	shell(t, scratch, "truncate -s 300M image; mkfs.ext4 -q -m 0 image; mkdir disk; mount image disk")
	t.Cleanup(func() { shell(t, scratch, "umount disk") })
	c := &cluster{state: scratch + "/disk/state"}
	c.process = startLocal(t, c.state, nodes, "echo ready; exec cat", "--cache-size", "80MiB", "--cache-memory", "16MiB")
	c.awaitOutput(t, "ready", nodes)
	read := func() {
		for node := range nodes {
			shell(t, dir, "dd bs=1M iflag=direct status=none if="+c.prefix(node)+dir+"/input | cmp - input")
		}
	}
	read()
	free := func() int64 {
		var fs unix.Statfs_t
		require.NoError(t, unix.Statfs(scratch+"/disk", &fs))
		return int64(fs.Bavail) * fs.Bsize
	}
	shell(t, scratch, fmt.Sprintf("fallocate -l %d disk/own", free()-4<<20))
	require.Eventually(t, func() bool { return free() > 24<<20 }, patience, 10*time.Millisecond)
	read()
}

func TestACacheStillGrowsOnADiskThatTheJobHasMostlyFilled(t *testing.T) {
	needRoot(t)
	t.Parallel()
	dir, scratch := writeTree(t, map[string]int{"input": 48 << 20}), t.TempDir()
	shell(t, scratch, "truncate -s 16G image; mkfs.ext4 -q -m 0 -O ^has_journal image; mkdir disk; mount -o noinit_itable image disk")
	t.Cleanup(func() { shell(t, scratch, "umount disk") })
	c := &cluster{state: scratch + "/disk/state"}
	c.process = startLocal(t, c.state, 1, "echo ready; exec cat", "--cache-size", "128MiB", "--cache-memory", "16MiB")
	c.awaitOutput(t, "ready", 1)
	shell(t, scratch, "fallocate -l 13G disk/own") // which takes no room in the image
	time.Sleep(2 * time.Second)                    // the cache looks each second
	for range 5 {
		shell(t, dir, "dd bs=1M iflag=direct status=none if="+c.prefix(0)+dir+"/input | cmp - input")
	}
}
