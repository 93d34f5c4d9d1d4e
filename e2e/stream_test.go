package e2e

import (
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/testbed/standin"
)

func TestPagesAreDroppedBehindAStreamAndCanBeMappedAgain(t *testing.T) {
	t.Parallel()
	const size = 400 << 20
	name, want := filesNamed(t)+"/input", crc32.NewIEEE()
	input, err := os.Create(name)
	require.NoError(t, err)
	_, err = io.CopyN(io.MultiWriter(input, want), rand.NewChaCha8([32]byte{}), size)
	require.NoError(t, err)
	require.NoError(t, input.Close())
	c := startCluster(t, 1, "--cache-size", "1GiB")

	f, err := os.Open(c.prefix(0) + name)
	require.NoError(t, err)
	defer f.Close()
	mapped, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { assert.NoError(t, unix.Munmap(mapped)) }()
	cached := func() (bytes int) {
		pages := make([]byte, size/os.Getpagesize())
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), size, uintptr(unsafe.Pointer(&pages[0])))
		assert.Zero(t, errno)
		for _, page := range pages {
			bytes += int(page&1) * os.Getpagesize()
		}
		return bytes
	}

	got := crc32.NewIEEE()
	_, err = io.Copy(got, f)
	require.NoError(t, err)
	require.Equal(t, want.Sum32(), got.Sum32())
	require.Eventually(t, func() bool { return cached() < 300<<20 }, patience, 50*time.Millisecond)

	require.Equal(t, want.Sum32(), crc32.ChecksumIEEE(mapped))
	assert.Equal(t, size, cached())
}

func TestAStreamThroughAFullCacheTakesOneFetch(t *testing.T) {
	t.Parallel()
	name := filesNamed(t) + "/input"
	require.NoError(t, os.WriteFile(name, make([]byte, 200<<20), 0o644)) // holes would take no room
	for _, size := range []string{"16MiB", "32MiB", "128MiB"} {
		treecache(t, "local", "--nodes", "1", "--cache-size", size, "--max-fetches", "1", "--",
			"sh", "-c", `cmp -n 200MiB "$TREECACHE_PREFIX$0" /dev/zero`, name).ok(t)
	}
}

// mostFetches runs a script on one node, in which $input is a file of 400 MiB.
func mostFetches(t *testing.T, script string, flags ...string) int {
	disk := t.TempDir()
	sparse(t, disk+"/input", 400<<20)
	server := serveStandin(t, standin.Config{Dir: disk})
	top := mountStandin(t, server, "job")
	runLocal(t, 1, `set -e; input=$TREECACHE_PREFIX`+top+`/input; `+script, append(flags, "--path", top)...).ok(t)
	return server.Counts().MostFetches
}

func TestAFullCacheKeepsAllOfTheLatestInput(t *testing.T) {
	ownCores(t, 4)
	const script = `for skip in 0 260; do dd if=$input of=/dev/null iflag=direct bs=1M skip=$skip status=none; done`
	assert.Equal(t, 1, mostFetches(t, script, "--cache-size", "256MiB", "--cache-memory", "64MiB"))
}

func TestShardsOfAFileThatOutgrowsTheCacheTakeOneFetch(t *testing.T) {
	ownCores(t, 4)
	// Each shard ends in the middle of a chunk, where one began that has been read and evicted.
	const script = `for shard in 2 1 0; do dd if=$input of=/dev/null iflag=direct bs=128k skip=$((shard*1003)) count=1003 status=none; done`
	assert.Equal(t, 1, mostFetches(t, script, "--cache-size", "64MiB"))
}

func TestNodesReadAnInputThatOutgrowsTheCachesOnceEachAtItsOwnPace(t *testing.T) {
	ownCores(t, 4)
	const nodes, chunks = 6, 6 * 32 * 3 / 2
	server, top := slowStorage(t, 0, chunks<<20, "input")
	c := startCluster(t, nodes, "--cache-size", "32MiB")
	c.onEachNode(t, nodes, top+"/input", func(node int, file *os.File) (err error) {
		for i, buf := 0, make([]byte, 1<<20); i < chunks && err == nil; i++ {
			_, err = io.ReadFull(file, buf)
			time.Sleep(time.Millisecond << node / 2)
		}
		return err
	})
	assert.Less(t, server.Counts().Ops.Bytes, int64(chunks<<20)*3/2)
}

func TestNodesReadEachSmallRecordOfAnInputThatOutgrowsTheCachesOnce(t *testing.T) {
	ownCores(t, 4)
	const nodes, size = 2, 2 * 16 << 20 * 3 / 2
	for _, record := range []int{32 << 10, 30_000} {
		server, top := slowStorage(t, 0, size, "input")
		c := startCluster(t, nodes, "--cache-size", "16MiB")
		order := rand.New(rand.NewPCG(1, 1)).Perm(size / record)
		c.onEachNode(t, nodes, top+"/input", func(node int, file *os.File) (err error) {
			for i, buf := node, make([]byte, record); i < len(order) && err == nil; i += nodes {
				_, err = file.ReadAt(buf, int64(order[i]*record))
			}
			return err
		})
		assert.Less(t, server.Counts().Ops.Bytes, int64(2*size))
	}
}

// onEachNode opens a file on each node, and has all read it at once.
func (c *cluster) onEachNode(t *testing.T, nodes int, name string, read func(node int, _ *os.File) error) {
	var readers errgroup.Group
	for node := range nodes {
		file, err := os.Open(c.prefix(node) + name)
		require.NoError(t, err)
		readers.Go(func() error {
			defer file.Close()
			return read(node, file)
		})
	}
	require.NoError(t, readers.Wait())
}
