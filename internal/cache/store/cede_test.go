package store

import (
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func taken(t *testing.T, f *os.File) int64 {
	info, err := f.Stat()
	require.NoError(t, err)
	return info.Sys().(*syscall.Stat_t).Blocks * 512
}

func TestADiskThatRunsShortGetsBackAllButLastCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const moreThanAnyDisk = 1 << 60
		file := NewFile(filepath.Join(t.TempDir(), "cache"))
		defer file.Close()
		f := newFixture(t, diskCacheSize, testSize, file)
		all, full := int(f.Keepable()/segmentSize), f.Room()
		require.Equal(t, all, f.keep(0, all))
		require.Zero(t, f.LeaveFree(file, 1))
		before, kept := taken(t, file), all/2
		for n := kept; n < all; n++ {
			f.SetClass(idOf(n), Transit)
		}
		synctest.Wait() // a block that is being written is freed only by the next call

		require.Positive(t, f.LeaveFree(file, moreThanAnyDisk))
		after := taken(t, file)
		require.Less(t, after, before)
		require.LessOrEqual(t, after, int64(kept+1)*segmentSize)
		require.Less(t, f.Room(), full)
		require.Equal(t, kept, f.load(0, kept))
		synctest.Wait()
		more := f.keep(1000, 1000+all)
		require.Equal(t, after, taken(t, file), "the file has grown")

		require.Zero(t, f.LeaveFree(file, 1))
		require.Equal(t, full, f.Room())
		require.Equal(t, all-kept-more, f.keep(2000, 2000+all-kept-more))
		require.Greater(t, taken(t, file), after)
	})
}

func TestACacheOfTerabytesHasARowForEachChunkAndStartsSmall(t *testing.T) {
	const size = 8 << 40
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f := newFixture(t, size, size/MostPerMemory, nil)
	f.put(Last, 0, 1)
	f.reopen()
	runtime.ReadMemStats(&after)
	require.Equal(t, 1, f.count(0, 1))
	require.Greater(t, f.Capacity(), int64(size/100*99))
	require.Greater(t, f.Rows(), f.Capacity()/segmentSize*4)
	require.Less(t, taken(t, f.memory), int64(8<<20))
	require.Less(t, after.Mallocs-before.Mallocs, uint64(size/segmentSize/100))
}
