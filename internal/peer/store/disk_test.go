package store

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kestrel.example/treecache/internal/item/buffer"
)

// coldDisk has nothing in memory, and reads once open is closed.
type coldDisk struct {
	Disk
	open  chan struct{}
	reads atomic.Int32
}

func (*coldDisk) TryReadAt([]byte, int64) bool { return false }

func (d *coldDisk) ReadAt(p []byte, off int64) (int, error) {
	d.reads.Add(1)
	<-d.open
	return d.Disk.ReadAt(p, off)
}

func TestAStalledDiskCostsOneWaitFewThreadsAndNoItem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.put(Last, 0, 1)
		disk := &coldDisk{Disk: f.Disk, open: make(chan struct{})}
		f.Disk = disk
		began, p := time.Now(), make([]byte, buffer.Size)
		var readers sync.WaitGroup
		for range 2 * maxDiskReads {
			readers.Go(func() { _, _, _ = f.Meta(t.Context(), idOf(0)) })
		}
		synctest.Wait()
		require.NoError(t, f.Stalled())
		_, err := f.Append(p[:0], idOf(0))
		require.ErrorIs(t, err, ErrStalled)
		readers.Wait()
		synctest.Wait()
		require.ErrorIs(t, f.Stalled(), ErrStalled)
		require.ErrorIs(t, f.ReadAt(t.Context(), idOf(0), p[:1], 0), ErrStalled)
		require.Equal(t, Patience, time.Since(began))
		require.EqualValues(t, maxDiskReads, disk.reads.Load())

		close(disk.open)
		synctest.Wait()
		require.NoError(t, f.Stalled())
		require.Equal(t, 1, f.count(0, 1))
		require.Equal(t, Last, f.Class(idOf(0)))
	})
}

// A watched context counts the calls by which the mount learns of a wait.
type watched struct {
	context.Context
	waits atomic.Int32
}

func (w *watched) Done() <-chan struct{} {
	w.waits.Add(1)
	return w.Context.Done()
}

func TestOnlyAReadThatWaitsSaysSoAndItEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.put(Transit, 0, 1)
		short, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		ctx, began := &watched{Context: short}, time.Now()
		require.NoError(t, f.ReadAt(ctx, idOf(0), make([]byte, 1), 0))
		require.Zero(t, ctx.waits.Load())

		disk := &coldDisk{Disk: f.Disk, open: make(chan struct{})}
		defer close(disk.open)
		f.Disk = disk
		require.ErrorIs(t, f.ReadAt(ctx, idOf(0), make([]byte, 1), 0), ErrStalled)
		require.NotZero(t, ctx.waits.Load())
		require.Equal(t, time.Second, time.Since(began))
	})
}

func TestItemsThatHaveLeftMemoryAreRead(t *testing.T) {
	f := newFixture(t)
	f.put(Transit, 0, 8)
	require.NoError(t, f.file.Sync())
	require.NoError(t, unix.Fadvise(int(f.file.Fd()), 0, 0, unix.FADV_DONTNEED))
	require.Equal(t, 8, f.count(0, 8))
}

func TestAFileInMemoryIsReadWithoutAnotherThread(t *testing.T) {
	fd, err := unix.MemfdCreate("test", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	file := os.NewFile(uintptr(fd), "test")
	defer file.Close()
	_, err = file.WriteString("x")
	require.NoError(t, err)
	require.True(t, newFileDisk(file).TryReadAt(make([]byte, 1), 0))
}
