package e2e

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item"
)

var kills = flag.Int("kills", 10, "how many launches are killed while pages are being stored")

// orderedTree writes files of odd sizes up to most, and an order that has a node store them all.
func orderedTree(t *testing.T, files, most int) (paths []string, order string) {
	dir, random := t.TempDir(), rand.NewChaCha8([32]byte{})
	var keys []item.Key
	for _, name := range numbered("f%04d", files) {
		content, path := make([]byte, 1+random.Uint64()%uint64(most)), filepath.Join(dir, name)
		_, _ = random.Read(content)
		require.NoError(t, os.WriteFile(path, content, 0o644))
		paths, keys = append(paths, path), append(keys, item.EntryOf(path))
		for chunk := 0; len(content) > item.ChunkSize && chunk*item.ChunkSize < len(content); chunk++ {
			keys = append(keys, item.ChunkOf(path, uint32(chunk)))
		}
	}
	order = t.TempDir() + "/order"
	require.NoError(t, os.WriteFile(order, item.FormatOrder(keys), 0o644))
	return paths, order
}

// Under its secret name a file is padded to whole pages, which no rank may ever see.
func TestReadersThatRaceWithStoresSeeTrueSizesAndZerosPastTheEnd(t *testing.T) {
	ownCores(t, 4)
	const files, readers = 4000, 16
	paths, order := orderedTree(t, files, 10_000)
	c := startCluster(t, 1, "--order", order)
	var all sync.WaitGroup
	for reader := range readers {
		all.Go(func() {
			for i := range files {
				path := paths[(i+reader*files/readers)%files]
				want, err := os.ReadFile(path)
				assert.NoError(t, err)
				if size, pages := mapPages(t, c.prefix(0)+path); size != len(want) || !bytes.Equal(pages, append(want, make([]byte, len(pages)-size)...)) {
					assert.Fail(t, "wrong size or content", "%s has %d bytes of %d", path, size, len(want))
					return
				}
			}
		})
	}
	all.Wait()
	mountProcess := c.status(t).Nodes[0].Mount
	assert.Less(t, mountProcess.Reads, int64(files), "some were stored")
}

// mapPages returns a file's size, and what a mapping shows of its whole pages.
func mapPages(t *testing.T, path string) (size int, pages []byte) {
	var cached unix.Statx_t // what the kernel has, which it may not correct first
	assert.NoError(t, unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &cached))
	end := cached.Size
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if !assert.NoError(t, err) {
		return 0, nil
	}
	defer unix.Close(fd)
	page := os.Getpagesize()
	mapped, err := unix.Mmap(fd, 0, (int(end)+page-1)/page*page, unix.PROT_READ, unix.MAP_SHARED)
	if !assert.NoError(t, err) {
		return 0, nil
	}
	defer func() { assert.NoError(t, unix.Munmap(mapped)) }()
	return int(end), bytes.Clone(mapped)
}

// A store that waited for a rank's read could never end once the mount process was killed, and nor could that rank.
func TestNoProcessOutlivesSIGKILLWhilePagesAreStored(t *testing.T) {
	t.Parallel()
	paths, order := orderedTree(t, 24, 8<<20)
	dir := filepath.Dir(paths[0])
	// Each rank begins at another file, so some are always reading what a step is about to store.
	script := fmt.Sprintf(`cd $TREECACHE_PREFIX%s; echo ready; for f in $(ls | tail -n +$((TREECACHE_RANK * 3 + 1))); do cat $PWD/$f; done > /dev/null; cat`, dir)
	random := rand.New(rand.NewPCG(1, 1))
	for round := range *kills {
		state := t.TempDir()
		p := startLocal(t, state, 1, script, "--order", order, "--ranks", "8")
		p.awaitOutput(t, "ready\n", 1)
		time.Sleep(time.Duration(random.Int64N(int64(100 * time.Millisecond))))
		victims := processesMentioning(state)
		random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
		family := descendantsOf(p.cmd.Process.Pid)
		for i, pid := range append(victims, family...) {
			if i == len(victims)/2 && round%2 == 1 { // in every other round some go first
				time.Sleep(20 * time.Millisecond)
			}
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
		for _, pid := range append(victims, family...) {
			require.Eventually(t, func() bool { return hasEnded(pid) }, 30*time.Second, 5*time.Millisecond, "process %d, round %d", pid, round)
		}
		for _, point := range mountsUnder(t, state) {
			startProgram(t, "fusermount3", "-uz", point).wait(t).ok(t)
		}
		_ = p.cmd.Process.Kill()
		require.NoError(t, os.RemoveAll(state))
	}
}

// descendantsOf returns the processes below pid.
func descendantsOf(pid int) (pids []int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		for field := range strings.FieldsSeq(string(text)) {
			var child int
			_, _ = fmt.Sscan(field, &child)
			pids = append(append(pids, child), descendantsOf(child)...)
		}
	}
	return pids
}

// hasEnded reports whether a process is gone, or is a zombie with no other thread left.
func hasEnded(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return err != nil || strings.Contains(string(status), "State:\tZ") && strings.Contains(string(status), "Threads:\t1\n")
}
