package store

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/item/buffer"
	"kestrel.example/treecache/internal/job"
)

const testSize = 32 << 20

type fixture struct {
	*Store
	t     *testing.T
	local job.Local
}

func newFixture(t *testing.T) *fixture { return fixtureIn(t, t.TempDir()) }

func fixtureIn(t *testing.T, dir string) *fixture {
	f := &fixture{t: t, local: job.Local{Spec: &job.Spec{Key: job.NewKey()}, Dir: job.Dir(dir), CacheSize: testSize}}
	f.reopen()
	return f
}

func (f *fixture) reopen() {
	file, err := Prepare(f.local)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = file.Close() })
	f.Store, err = Open(f.local, file)
	require.NoError(f.t, err)
}

func idOf(n int) item.ID { return item.ChunkOf("/file", uint32(n)).ID() }

func bodyOf(n int) []byte {
	return bytes.Repeat([]byte{byte(n), byte(n >> 8), 1, 2, 3}, item.ChunkSize/5)
}

func (f *fixture) sealed(n int) item.Sealed {
	return f.salt.Seal(nil, idOf(n), item.Answer{Body: bodyOf(n)})
}

func (f *fixture) put(class Class, from, to int) {
	for n := from; n < to; n++ {
		require.NoError(f.t, f.Put(idOf(n), f.sealed(n), class))
	}
}

// count returns how many of a range of items can be read, and checks their bytes.
func (f *fixture) count(from, to int) (readable int) {
	for n := from; n < to; n++ {
		want := bodyOf(n)
		got := make([]byte, len(want))
		if err := f.ReadAt(context.Background(), idOf(n), got, 0); !errors.Is(err, ErrAbsent) {
			require.NoError(f.t, err)
			require.True(f.t, bytes.Equal(want, got), "item %d", n)
			readable++
		}
	}
	return readable
}

func TestAnyRangeOfABodyCanBeRead(t *testing.T) {
	f := newFixture(t)
	f.put(Transit, 1, 2)
	body, random := bodyOf(1), rand.New(rand.NewPCG(1, 2))
	for range 200 {
		off := random.IntN(len(body))
		got := make([]byte, random.IntN(len(body)-off+1))
		require.NoError(t, f.ReadAt(context.Background(), idOf(1), got, off))
		require.True(t, bytes.Equal(body[off:off+len(got)], got))
	}
	require.Error(t, f.ReadAt(context.Background(), idOf(1), make([]byte, 2), len(body)-1), "a read is never short")
}

func TestARefusalIsReadAsAnError(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.Put(idOf(1), f.salt.Seal(nil, idOf(1), item.Answer{Errno: syscall.ESTALE}), Transit))
	require.ErrorIs(t, f.ReadAt(context.Background(), idOf(1), make([]byte, 1), 0), syscall.ESTALE)
}

func TestTheFileStaysWithinItsLimitAndRemembersWhatItEvicted(t *testing.T) {
	f := newFixture(t)
	f.put(Transit, 0, 100)
	info, err := os.Stat(f.local.Dir.Cache())
	require.NoError(t, err)
	require.EqualValues(t, testSize, info.Size())
	require.Equal(t, 25, f.count(75, 100))
	require.True(t, f.Evicted(idOf(0)))
	require.False(t, f.Evicted(idOf(99)))
	require.False(t, f.Evicted(idOf(100)))
}

func TestSparesGiveWayBeforeLastCopiesAndTransitAlwaysHasRoom(t *testing.T) {
	f := newFixture(t)
	f.put(Spare, 100, 120)
	f.put(Last, 0, 20)
	f.put(Transit, 200, 300)
	require.Equal(t, 20, f.count(0, 20))
	require.Less(t, f.count(100, 120), 5)

	f.put(Last, 20, 60)
	require.False(t, f.HasRoom(Last))
	f.put(Transit, 300, 400)
	require.Equal(t, 20, f.count(0, 20))
	require.Equal(t, 7, f.count(393, 400))
}

func TestAHeldItemOutlastsEviction(t *testing.T) {
	f := newFixture(t)
	release, err := f.PutHeld(idOf(0), f.sealed(0), Transit, 0)
	require.NoError(t, err)
	f.put(Transit, 1, 100)
	require.Equal(t, 1, f.count(0, 1))
	release()
	f.put(Transit, 100, 101)
	require.Zero(t, f.count(0, 1))
}

func TestHoldsInEverySegmentAreRefusedBeforeOneIsEvicted(t *testing.T) {
	f := newFixture(t)
	var releases []func()
	for n := 0; ; n++ {
		release, err := f.PutHeld(idOf(n), f.sealed(n), Transit, 0)
		if err != nil {
			require.ErrorIs(t, err, ErrClogged)
			break
		}
		releases = append(releases, release)
		f.put(Transit, 1000+2*n, 1002+2*n)
		require.Equal(t, n+1, f.count(0, n+1))
	}
	releases[0]()
	_, err := f.PutHeld(idOf(999), f.sealed(999), Transit, 0)
	require.NoError(t, err)
}

func TestEachMarkIsTakenOffOnceAndOutlastsAChangeOfClass(t *testing.T) {
	f := newFixture(t)
	f.put(Transit, 0, 1)
	f.Mark(idOf(0), Unused|Unshared)
	require.Equal(t, Unshared, f.Unmark(idOf(0), Unshared|Unread))
	require.Zero(t, f.Unmark(idOf(0), Unshared))
	f.put(Last, 0, 1)
	require.Equal(t, Unused, f.Marks(idOf(0)))
}

func TestTinyLastCopiesFillTheIndexAndAreNeverOverwritten(t *testing.T) {
	f := newFixture(t)
	slots := f.buckets * bucketSlots
	var last []item.ID
	for n := range 2 * slots {
		id := idOf(n)
		require.NoError(t, f.Put(id, f.salt.Seal(nil, id, item.Answer{}), Last))
		require.True(t, f.Lists(id))
		if f.Class(id) == Last {
			last = append(last, id)
		} else {
			require.Greater(t, n, slots*3/4, "refused early")
		}
	}
	for _, id := range last {
		require.True(t, f.Lists(id))
	}
	require.Equal(t, slots, len(f.Kept())) //nolint:testifylint // Len would print them all
}

func TestAFewItemsKeepToTheFirstLevelOfTheIndex(t *testing.T) {
	f := newFixture(t)
	f.put(Last, 0, 10)
	for n := range 10 {
		_, level := f.index.find(idOf(n))
		require.Zero(t, level)
	}
}

func TestItemsOutliveARestartButNotTheJob(t *testing.T) {
	f := newFixture(t)
	f.put(Last, 0, 5)
	f.reopen()
	f.put(Transit, 5, 100)
	require.Equal(t, 5, f.count(0, 5))
	require.ElementsMatch(t, []item.ID{idOf(0), idOf(1), idOf(2), idOf(3), idOf(4)}, f.Kept())

	f.local.Spec.Key = job.NewKey()
	f.reopen()
	require.Zero(t, f.count(0, 100))
}

func TestADamagedFileGivesMissesAndIsUsedAgain(t *testing.T) {
	for seed := range byte(4) {
		f := newFixture(t)
		f.put(Last, 0, 10)
		f.put(Transit, 10, 25)
		noise := rand.NewChaCha8([32]byte{seed})
		for _, end := range []int64{f.indexAt, f.dataAt, testSize} {
			for range 20 {
				junk := make([]byte, 64)
				_, _ = noise.Read(junk)
				_, err := f.file.WriteAt(junk, stampSize+rand.New(noise).Int64N(end-2*stampSize))
				require.NoError(t, err)
			}
		}
		f.reopen()
		require.Less(t, f.count(0, 25), 25)
		for n := range 25 {
			if _, err := f.Append(new(buffer.Buffer)[:0], idOf(n)); err != nil {
				f.put(Transit, n, n+1)
				require.Equal(t, 1, f.count(n, n+1))
			}
		}
	}
}

func TestAReadThatRacesWithEvictionIsRightOrAMiss(t *testing.T) {
	f := newFixture(t)
	var writing sync.WaitGroup
	writing.Go(func() { f.put(Transit, 0, 300) })
	for !f.Lists(idOf(299)) {
		f.count(0, 300)
	}
	writing.Wait()
	require.Equal(t, 20, f.count(280, 300))
}

func TestATinyCacheIsRefused(t *testing.T) {
	_, err := Prepare(job.Local{CacheSize: 1 << 20})
	require.ErrorContains(t, err, "the least is 8.0 MiB")
}

func TestAFileThatIsCutWhileInUseGivesMissesAndIsUsedAgain(t *testing.T) {
	for _, length := range []int64{0, page, testSize / 2} {
		f := newFixture(t)
		front, err := NewReader(f.local, f.file)
		require.NoError(t, err)
		f.put(Last, 0, 20)
		require.NoError(t, f.Put(idOf(20), f.salt.Seal(nil, idOf(20), item.Answer{}), Transit))
		require.NoError(t, f.file.Truncate(length))
		require.Less(t, f.count(0, 20), 20)

		require.NoError(t, f.Put(idOf(21), f.salt.Seal(nil, idOf(21), item.Answer{}), Transit))
		require.True(t, front.Lists(idOf(21)))

		require.NoError(t, f.file.Truncate(length))
		f.Store, err = Open(f.local, f.file) // the cache process restarts, and the front does not
		require.NoError(t, err)
		f.put(Transit, 22, 23)
		require.NoError(t, front.ReadAt(context.Background(), idOf(22), make([]byte, 1), 0))
	}
}

// smallDisk returns a directory on a disk of twice testSize, and functions that fill and empty it.
func smallDisk(t *testing.T) (dir string, fill, empty func()) {
	dir = t.TempDir()
	if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=64m"); err != nil {
		t.Skipf("cannot mount a small disk: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	return dir,
		func() {
			require.ErrorIs(t, os.WriteFile(dir+"/filler", make([]byte, 2*testSize+1), 0o600), syscall.ENOSPC)
		},
		func() { require.NoError(t, os.Remove(dir+"/filler")) }
}

func TestTheCacheGrowsAgainOnceItsDiskHasRoom(t *testing.T) {
	dir, fill, empty := smallDisk(t)
	f := fixtureIn(t, dir)
	fill()
	f.put(Transit, 0, 20)
	require.Less(t, f.count(0, 20), 10)
	empty()
	f.put(Transit, 20, 40)
	require.Equal(t, 20, f.count(20, 40))
}

func TestADiskThatIsFullFromTheStartGivesACacheInMemory(t *testing.T) {
	dir, fill, _ := smallDisk(t)
	fill()
	f := &fixture{t: t, local: job.Local{Spec: &job.Spec{}, Dir: job.Dir(dir), CacheSize: 1 << 30}}
	f.reopen()
	f.put(Transit, 0, 20)
	require.Equal(t, 20, f.count(0, 20))
	require.LessOrEqual(t, f.Capacity(), int64(memorySize))
}

func TestHolesThatAFullDiskCannotFillAreSteppedOver(t *testing.T) {
	dir, fill, _ := smallDisk(t)
	f := &fixture{t: t, local: job.Local{Spec: &job.Spec{}, Dir: job.Dir(dir), CacheSize: testSize}}
	f.reopen()
	f.put(Transit, 0, 40)
	require.NoError(t, f.file.Truncate(testSize/2))
	f.reopen()
	fill()
	f.put(Transit, 40, 100)
	require.Equal(t, 5, f.count(95, 100))
}
