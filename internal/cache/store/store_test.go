package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

const testSize = 32 << 20

type fixture struct {
	*Store
	t      testing.TB
	local  job.Local
	memory *os.File
	file   blockFile
}

func inMemoryOnly(t *testing.T) *fixture { return newFixture(t, testSize, testSize, nil) }

func newFixture(t testing.TB, size, memory int64, file blockFile) *fixture {
	arena, err := NewArena(size, memory)
	require.NoError(t, err)
	t.Cleanup(func() { _ = arena.Close() })
	f := &fixture{t: t, local: job.Local{Spec: &job.Spec{Key: job.NewKey()}, CacheSize: size}, memory: arena, file: file}
	f.reopen()
	return f
}

func (f *fixture) reopen() {
	var err error
	f.Store, err = Open(f.local, f.memory)
	require.NoError(f.t, err)
	f.disk.file, f.disk.direct = f.file, f.file
}

func idOf(n int) item.ID { return item.Salt{}.ID(item.ChunkOf("/file", uint32(n))) }

func bodyOf(n int) []byte {
	return bytes.Repeat([]byte{byte(n), byte(n >> 8), 1, 2, 3}, item.ChunkSize/5+1)[:item.ChunkSize]
}

func (f *fixture) sealed(n, size int) item.Sealed {
	return f.salt.Seal(nil, idOf(n), item.Answer{Body: bodyOf(n)[:size]})
}

func (f *fixture) put(class Class, from, to int) {
	for n := from; n < to; n++ {
		f.Put(idOf(n), f.sealed(n, item.ChunkSize))
		f.SetClass(idOf(n), max(class, f.Class(idOf(n))))
	}
}

// count returns how many of a range of items can be read from memory, and checks their bytes.
func (f *fixture) count(from, to int) (readable int) {
	for n := from; n < to; n++ {
		_, size, _ := f.Meta(idOf(n))
		got := make([]byte, size)
		if err := f.ReadAt(idOf(n), got, 0); !errors.Is(err, ErrAbsent) {
			require.NoError(f.t, err)
			require.True(f.t, bytes.Equal(bodyOf(n)[:size], got), "item %d", n)
			readable++
		}
	}
	return readable
}

func TestAnyRangeOfABodyCanBeRead(t *testing.T) {
	f := inMemoryOnly(t)
	body, random := bodyOf(1)[:item.ChunkSize-7], rand.New(rand.NewPCG(1, 2))
	f.Put(idOf(1), f.sealed(1, len(body)))
	for range 200 {
		off := random.IntN(len(body))
		got := make([]byte, random.IntN(len(body)-off+1))
		require.NoError(t, f.ReadAt(idOf(1), got, off))
		require.True(t, bytes.Equal(body[off:off+len(got)], got))
	}
	require.Error(t, f.ReadAt(idOf(1), make([]byte, 2), len(body)-1), "a read is never short")
}

func TestAnyRangeOfACompressedBodyCanBeReadUntilItIsDamaged(t *testing.T) {
	f := inMemoryOnly(t)
	body, random := bodyOf(1)[:item.ChunkSize-7], rand.New(rand.NewPCG(1, 2))
	compressed, smaller := pack.Compress(item.Answer{Meta: []byte("meta"), Body: body})
	require.True(t, smaller)
	f.Put(idOf(1), f.salt.Seal(nil, idOf(1), compressed))
	answer, size, err := f.Meta(idOf(1))
	require.NoError(t, err)
	require.Equal(t, []any{item.Answer{Meta: []byte("meta")}, len(body)}, []any{answer, size})
	for i := range 200 {
		off := random.IntN(len(body)) >> (i % 2 * 17) << (i % 2 * 17) // half begin with a frame
		length := random.IntN(len(body) - off + 1)
		got := make([]byte, length+item.BlockSize)
		require.NoError(t, f.ReadAt(idOf(1), got[:length], off))
		require.True(t, bytes.Equal(slices.Concat(body[off:off+length], make([]byte, item.BlockSize)), got))
	}
	require.Error(t, f.ReadAt(idOf(1), make([]byte, 2), len(body)-1), "a read is never short")

	f.Unchecked(idOf(1))[f.Size(idOf(1))-1]++
	require.ErrorIs(t, f.ReadAt(idOf(1), make([]byte, 1), len(body)-1), ErrAbsent)
	require.False(t, f.Check(idOf(1)))
}

func TestARefusalIsReadAsAnError(t *testing.T) {
	f := inMemoryOnly(t)
	f.Put(idOf(1), f.salt.Seal(nil, idOf(1), item.Answer{Errno: syscall.ESTALE}))
	require.ErrorIs(t, f.ReadAt(idOf(1), make([]byte, 1), 0), syscall.ESTALE)
}

func TestTheCacheStaysWithinItsLimitAndRemembersWhatItEvicted(t *testing.T) {
	f := inMemoryOnly(t)
	f.put(Transit, 0, 100)
	info, err := f.memory.Stat()
	require.NoError(t, err)
	require.EqualValues(t, testSize, info.Size())
	require.Equal(t, 30, f.count(70, 100))
	require.True(t, f.Evicted(idOf(0)))
	require.False(t, f.Evicted(idOf(99)))
	require.False(t, f.Evicted(idOf(100)))
}

func TestLastCopiesStayAndTransitAlwaysHasRoom(t *testing.T) {
	f := inMemoryOnly(t)
	f.put(Transit, 100, 120)
	f.put(Last, 0, 20)
	f.put(Transit, 200, 300)
	require.Equal(t, 20, f.count(0, 20))
	require.Less(t, f.count(100, 120), 5)

	f.put(Last, 20, 60)
	require.False(t, f.SetClass(idOf(59), Last))
	f.put(Transit, 300, 400)
	require.Equal(t, 20, f.count(0, 20))
	require.Equal(t, 7, f.count(393, 400))
}

func TestAllThatIsKeepableCanBeKeptAndLoweringGivesRoomBack(t *testing.T) {
	for _, size := range []int{40_000, 600_000, item.ChunkSize} {
		f := inMemoryOnly(t)
		keep := func(n int) bool {
			f.Put(idOf(n), f.sealed(n, size))
			return f.SetClass(idOf(n), Last)
		}
		fit := int(f.Keepable() / f.Footprint(len(f.sealed(0, size))))
		for n := range fit {
			require.True(t, keep(n), "item %d of %d bytes", n, size)
		}
		require.False(t, keep(fit))
		for n := range fit / 2 {
			require.True(t, f.SetClass(idOf(n), Transit))
		}
		require.True(t, keep(fit))
		f.put(Transit, 10_000, 10_040)
		require.Equal(t, fit-fit/2+1, f.count(fit/2, fit+1))
	}
}

func TestASmallItemInUseOutlastsAStream(t *testing.T) {
	f := inMemoryOnly(t)
	f.Put(idOf(0), f.sealed(0, 100))
	for n := 1; n < 100; n++ {
		f.put(Transit, n, n+1)
		require.Equal(t, 1, f.count(0, 1))
	}
}

func TestAHeldItemOutlastsEviction(t *testing.T) {
	f := inMemoryOnly(t)
	release, err := f.PutHeld(idOf(0), f.sealed(0, item.ChunkSize), nil)
	require.NoError(t, err)
	f.put(Transit, 1, 100)
	require.Equal(t, 1, f.count(0, 1))
	release()
	f.put(Transit, 100, 101)
	require.Zero(t, f.count(0, 1))
}

func TestHoldsAreRefusedBeforeOneIsEvicted(t *testing.T) {
	f := inMemoryOnly(t)
	var releases []func()
	for n := 0; ; n++ {
		release, err := f.PutHeld(idOf(n), f.sealed(n, item.ChunkSize), nil)
		if err != nil {
			require.ErrorIs(t, err, ErrClogged)
			break
		}
		releases = append(releases, release)
		f.put(Transit, 1000+2*n, 1002+2*n)
		require.Equal(t, n+1, f.count(0, n+1))
	}
	releases[0]()
	_, err := f.PutHeld(idOf(999), f.sealed(999, item.ChunkSize), nil)
	require.NoError(t, err)
}

func TestItemsFlowHoweverMuchIsHeldAndThenKept(t *testing.T) {
	f := inMemoryOnly(t)
	for n := range 100 {
		_, _ = f.PutHeld(idOf(n), f.sealed(n, item.ChunkSize), nil)
	}
	f.put(Last, 100, 200)
	f.put(Transit, 200, 201)
	require.Equal(t, 1, f.count(200, 201))
}

func TestTinyLastCopiesFillTheIndexAndAreNeverOverwritten(t *testing.T) {
	f, slots := inMemoryOnly(t), 0
	for _, buckets := range f.index {
		slots += len(buckets) * bucketSlots
	}
	var last []item.ID
	for n := range 2 * slots {
		id := idOf(n)
		if f.Put(id, f.salt.Seal(nil, id, item.Answer{})); f.SetClass(id, Last) {
			last = append(last, id)
		} else {
			require.Greater(t, n, slots*3/4, "refused early")
		}
		require.True(t, f.Lists(id))
	}
	for _, id := range last {
		require.True(t, f.Lists(id))
	}
	require.GreaterOrEqual(t, len(f.Kept()), len(last))
}

func TestAFewItemsKeepToTheFirstLevelOfTheIndex(t *testing.T) {
	f := inMemoryOnly(t)
	f.put(Last, 0, 10)
	for n := range 10 {
		_, level := f.index.find(idOf(n))
		require.Zero(t, level)
	}
}

func TestItemsOutliveTheCacheProcessButNotTheJob(t *testing.T) {
	f := inMemoryOnly(t)
	f.put(Last, 0, 5)
	f.reopen()
	f.put(Transit, 5, 100)
	require.Equal(t, 5, f.count(0, 5))
	require.ElementsMatch(t, []item.ID{idOf(0), idOf(1), idOf(2), idOf(3), idOf(4)}, f.Kept())

	f.local.Spec.Key = job.NewKey()
	f.reopen()
	require.Zero(t, f.count(0, 100))
}

func TestADamagedItemIsAMissAndCanBeReplaced(t *testing.T) {
	f := inMemoryOnly(t)
	for n, at := range []int{0, 20, 5000, item.ChunkSize} {
		f.put(Last, n, n+1)
		bytes, _ := f.resident(idOf(n))
		bytes.head[at]++
		require.ErrorIs(t, f.ReadAt(idOf(n), make([]byte, item.ChunkSize), 0), ErrAbsent)
		require.False(t, f.Check(idOf(n)))
		f.put(Last, n, n+1)
		require.Equal(t, 1, f.count(n, n+1))
	}
}

func TestAReadThatRacesWithEvictionIsRightOrAMiss(t *testing.T) {
	f := inMemoryOnly(t)
	front := *f
	front.reopen() // a mapping of its own
	var writing sync.WaitGroup
	writing.Go(func() { f.put(Transit, 0, 300) })
	for !f.Lists(idOf(299)) {
		front.count(0, 300)
	}
	writing.Wait()
	require.Equal(t, 20, front.count(280, 300))
}

func TestATinyCacheIsRefused(t *testing.T) {
	_, err := NewArena(1<<20, 1<<30)
	require.ErrorContains(t, err, "the least is 8.0 MiB")
}

func TestAFewSmallLastCopiesDoNotHoldWholeSegments(t *testing.T) {
	const size, apart = 40_000, 20
	f, small := inMemoryOnly(t), 0
	for ; ; small++ {
		if f.Put(idOf(small), f.sealed(small, size)); !f.SetClass(idOf(small), Last) {
			break
		}
	}
	for n := range small {
		if n%apart != 0 {
			f.SetClass(idOf(n), Transit)
		}
	}
	f.put(Last, small+1, small+1+testSize/item.ChunkSize)
	_, kept := f.Used()
	require.Greater(t, kept, f.Keepable()*9/10)
	require.GreaterOrEqual(t, len(f.Kept()), small/apart+int(f.Keepable()/item.ChunkSize)*8/10)
	for n := 0; n < small; n += apart {
		require.Equal(t, Last, f.Class(idOf(n)))
		require.Equal(t, 1, f.count(n, n+1))
	}
}
