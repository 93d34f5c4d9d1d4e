package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kestrel.example/treecache/internal/image/pack"
	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/status"
)

const diskCacheSize = 3 * testSize

// A fakeDisk can stall and fail.
type fakeDisk struct {
	mu            sync.Mutex
	bytes         []byte
	stall         atomic.Pointer[chan struct{}]
	broken        atomic.Bool
	writes, stuck atomic.Int32
	maxWrites     int32 // if not 0, any more fail
	latency       time.Duration
	// turn, if set, has calls take their latency one after another.
	turn chan struct{}
}

func (d *fakeDisk) call(move func() int) (int, error) {
	if over := d.stall.Load(); over != nil {
		d.stuck.Add(1)
		<-*over
	}
	if d.turn != nil {
		d.turn <- struct{}{}
		defer func() { <-d.turn }()
	}
	time.Sleep(d.latency)
	if d.broken.Load() {
		return 0, syscall.EIO
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return move(), nil
}

func (d *fakeDisk) ReadAt(p []byte, off int64) (int, error) {
	return d.call(func() int { return copy(p, d.bytes[off:][:len(p)]) })
}

func (d *fakeDisk) WriteAt(p []byte, off int64) (int, error) {
	if d.writes.Add(1) > d.maxWrites && d.maxWrites > 0 {
		return 0, syscall.EIO
	}
	return d.call(func() int { return copy(d.bytes[off:][:len(p)], p) })
}

func (d *fakeDisk) Stall() (resume func()) {
	over := make(chan struct{})
	d.stall.Store(&over)
	return func() {
		d.stall.Store(nil)
		close(over)
		synctest.Wait()
	}
}

func withDisk(t *testing.T, test func(*testing.T, *fixture, *fakeDisk)) {
	synctest.Test(t, func(t *testing.T) {
		d := &fakeDisk{bytes: make([]byte, diskCacheSize-testSize)}
		test(t, newFixture(t, diskCacheSize, testSize, d), d)
		time.Sleep(2 * Patience)
	})
}

// keep stores last copies as a replica does, and returns how many it could.
func (f *fixture) keep(from, to int) (kept int) {
	for n := from; n < to; n++ {
		f.put(Transit, n, n+1)
		if !f.SetClass(idOf(n), Last) {
			f.Settle(f.t.Context())
		}
		if f.SetClass(idOf(n), Last) {
			kept++
		}
		f.Settle(f.t.Context())
	}
	synctest.Wait()
	return kept
}

// load returns how many of a range of items can be had, and checks their bytes.
func (f *fixture) load(from, to int) (loaded int) {
	for n := from; n < to; n++ {
		if f.Load(f.t.Context(), idOf(n)) == nil {
			loaded += f.count(n, n+1)
		}
	}
	return loaded
}

func TestLastCopiesFillBothTiersAndOutliveTheCacheProcess(t *testing.T) {
	withDisk(t, func(t *testing.T, f *fixture, _ *fakeDisk) {
		fit := int(f.Keepable() / segmentSize)
		require.Greater(t, f.Keepable(), int64(diskCacheSize*2/3))
		require.Equal(t, fit+f.tiers[onDisk].floor(), f.keep(0, fit+10))
		f.reopen()
		f.put(Transit, 1000, 1100)
		require.Equal(t, fit, f.load(0, fit))
	})
}

func TestOnlyChunksThatNoRankHasReadOrThatCameBackAreSaved(t *testing.T) {
	withDisk(t, func(t *testing.T, f *fixture, d *fakeDisk) {
		pass := func(from, to int, read bool) {
			for n := from; n < to; n++ {
				if f.put(Transit, n, n+1); read {
					f.count(n, n+1)
				}
				synctest.Wait()
			}
		}
		pass(0, 50, true)
		require.Zero(t, d.writes.Load())
		pass(100, 150, false)
		for n := 100; n < 150; n++ {
			require.Equal(t, 1, f.load(n, n+1))
			synctest.Wait()
		}
		pass(0, 50, true)
		for n := 0; n < 50; n++ {
			require.Equal(t, 1, f.load(n, n+1))
			synctest.Wait()
		}
	})
}

func TestAStalledDiskCostsOneWaitFewThreadsAndNoLastCopy(t *testing.T) {
	withDisk(t, func(t *testing.T, f *fixture, d *fakeDisk) {
		require.Equal(t, 40, f.keep(0, 40))
		resume, began := d.Stall(), time.Now()
		f.put(Transit, 1000, 1100)
		require.Equal(t, 20, f.count(1080, 1100))
		require.Zero(t, time.Since(began), "items flow")

		var loads sync.WaitGroup
		for n := range 30 {
			loads.Go(func() {
				if err := f.Load(t.Context(), idOf(n)); err != ErrStalled { //nolint:errorlint // it is never wrapped
					t.Errorf("item %d: %v", n, err)
				}
			})
		}
		loads.Wait()
		synctest.Wait()
		kept := f.keep(100, 200)
		require.Greater(t, kept, 10, "memory still keeps")
		require.Zero(t, f.load(0, 30))
		require.Equal(t, Patience, time.Since(began))
		require.LessOrEqual(t, d.stuck.Load(), int32(maxReads+maxWrites))

		resume()
		require.Equal(t, 40, f.load(0, 40))
		require.Equal(t, kept, f.load(100, 100+kept))
	})
}

func TestADiskThatFailsOrLiesGivesMissesAndIsUsedAgain(t *testing.T) {
	withDisk(t, func(t *testing.T, f *fixture, d *fakeDisk) {
		f.keep(0, 40)
		d.broken.Store(true)
		f.put(Transit, 1000, 1100)
		synctest.Wait()
		require.ErrorIs(t, f.Load(t.Context(), idOf(0)), ErrAbsent)
		require.True(t, f.Evicted(idOf(0)))
		<-f.Lossy()
		d.broken.Store(false)
		time.Sleep(2 * Patience)
		clear(d.bytes[len(d.bytes)/8:])
		require.Less(t, f.load(0, 40), 20, "only what is in memory, or in the first blocks")
		require.Equal(t, 40, f.keep(0, 40))
		require.Equal(t, 40, f.load(0, 40))
	})
}

func TestAFullDiskLosesNoLastCopyAndIsUsedOnceItHasRoom(t *testing.T) {
	dir := t.TempDir()
	if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=96m"); err != nil {
		t.Skipf("cannot mount a small disk: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	for _, room := range []int{0, 5 << 19} { // the second ends within a write
		file, err := os.Create(dir + "/cache")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(dir+"/filler", make([]byte, 96<<20-room), 0o600))
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, diskCacheSize, testSize, file)
			kept := f.keep(0, 40)
			require.Greater(t, kept, 18)
			require.Less(t, kept, 40)
			f.put(Transit, 1000, 1100)
			require.Equal(t, 5, f.count(1095, 1100))
			require.Equal(t, kept, f.load(0, 40))
			require.NoError(t, os.Remove(dir+"/filler"))
			time.Sleep(2 * Patience)
			require.Equal(t, 40, f.keep(0, 40))
			require.Equal(t, 40, f.load(0, 40))
			time.Sleep(2 * Patience)
		})
		require.NoError(t, file.Close())
	}
}

func TestANodeWithNoDiskKeepsWhatFitsInMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, diskCacheSize, testSize, nil)
		kept := f.keep(0, 100)
		require.Greater(t, kept, 18)
		require.Equal(t, kept, f.load(0, kept))
	})
}

func TestNoLastCopyIsLostWhateverTheOrderOfCalls(t *testing.T) {
	withDisk(t, func(t *testing.T, f *fixture, _ *fakeDisk) {
		var workers sync.WaitGroup
		const each = 60
		last := make([]bool, 4*each)
		for w := range 4 {
			workers.Go(func() {
				random := rand.New(rand.NewPCG(1, uint64(w)))
				for range 600 {
					switch n := w*each + random.IntN(each); random.IntN(5) {
					case 0, 1:
						f.Put(idOf(n), f.sealed(n, []int{10, 50_000, 700_000, item.ChunkSize}[n%4]))
					case 2:
						if class := Class(random.IntN(int(classes))); f.SetClass(idOf(n), class) {
							last[n] = class == Last
						}
					default:
						f.load(n, n+1)
					}
				}
			})
		}
		workers.Wait()
		synctest.Wait()
		taken := func() (counts [media][classes]int) {
			for l := range media {
				for class := range classes {
					counts[l][class] = f.tiers[l].taken(class)
				}
			}
			return counts
		}
		counted := taken()
		f.reopen()
		require.Equal(t, counted, taken())
		for n := range last {
			require.True(t, !last[n] || f.load(n, n+1) == 1, "item %d", n)
		}
	})
}

func TestASegmentThatIsFullToItsLastByteComesBackFromDisk(t *testing.T) {
	withDisk(t, func(t *testing.T, f *fixture, _ *fakeDisk) {
		const size = page - 24 // with its header, a page
		require.Len(t, f.sealed(0, size), page)
		for n := range 2 * segmentSize / page {
			f.Put(idOf(n), f.sealed(n, size))
		}
		for n := 1000; n < 1040; n++ {
			f.put(Transit, n, n+1)
			synctest.Wait()
		}
		require.False(t, f.InMemory(idOf(0)))
		require.Equal(t, segmentSize/page, f.load(0, segmentSize/page))
	})
}

func TestADiskWithLessRoomThanMemoryWritesEachSegmentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &fakeDisk{bytes: make([]byte, MinSize), maxWrites: 100}
		f := newFixture(t, testSize+MinSize, testSize, d)
		for n := range 100 {
			f.put(Transit, n, n+1)
			synctest.Wait()
		}
		require.InDelta(t, 75, d.writes.Load(), 25)
		time.Sleep(2 * Patience)
	})
}

func TestAChunkThatIsOwedToAChildOutlastsTheStream(t *testing.T) {
	withDisk(t, func(t *testing.T, f *fixture, _ *fakeDisk) {
		const chunks, stripes = 70, 7
		for n := range chunks {
			f.put(Transit, n, n+1)
			f.Owe(idOf(n), n%stripes == 0)
			f.count(n, n+1)
			synctest.Wait()
		}
		for n := 0; n < chunks; n += stripes {
			require.True(t, f.Lists(idOf(n)), n)
		}
		require.False(t, f.Lists(idOf(1)))
	})
}

func TestChunksThatOnlyPassThroughAreNotSaved(t *testing.T) {
	withDisk(t, func(t *testing.T, f *fixture, d *fakeDisk) {
		for n := range 3 * diskCacheSize / item.ChunkSize {
			f.put(Transit, n, n+1)
			f.Pass(idOf(n))
			synctest.Wait()
		}
		require.Zero(t, d.writes.Load())
		require.Positive(t, f.keep(1000, 1020))
		require.Positive(t, d.writes.Load())
	})
}

func TestACacheOf16MiBOrMoreKeepsWhatIsPromisedOfItemsOfAnySize(t *testing.T) {
	for _, c := range [][2]int64{{16 << 20, 16 << 20}, {16 << 20, MinSize}, {19 << 20, 19 << 20}, {24 << 20, MinSize}, {testSize, testSize}} {
		for _, size := range []int{120_000, 270_000, 360_000, 530_000, 700_000, 850_000, mostlyFull, item.ChunkSize} {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, c[0], c[1], &fakeDisk{bytes: make([]byte, c[0]-c[1])})
				count := int(status.Keepable(c[0], 1)) / size
				for n := range count {
					f.Put(idOf(n), f.sealed(n, size))
					f.Settle(t.Context())
					require.True(t, f.SetClass(idOf(n), Last), "item %d of %d bytes in %v", n, size, c)
				}
				synctest.Wait()
				f.reopen()
				f.put(Transit, 1000, 1040)
				require.Equal(t, count, f.load(0, count))
			})
		}
	}
}

func TestAnItemThatLosesOneOfItsSegmentsFreesTheOther(t *testing.T) {
	withDisk(t, func(t *testing.T, f *fixture, d *fakeDisk) {
		const count = 60
		for n := range count {
			f.Put(idOf(n), f.sealed(n, 700_000))
			require.True(t, f.SetClass(idOf(n), Last))
			synctest.Wait()
		}
		f.put(Transit, 1000, 1100)
		synctest.Wait()
		d.broken.Store(true)
		require.ErrorIs(t, f.Load(t.Context(), idOf(10)), ErrAbsent)
		d.broken.Store(false)
		require.InDelta(t, count-2, f.load(0, count), 1)
		for n := range count {
			f.SetClass(idOf(n), Transit)
		}
		synctest.Wait()
		require.Zero(t, f.tiers[inMemory].taken(Last)+f.tiers[onDisk].taken(Last))
	})
}

func TestSmallSurvivorsOnDiskAreMovedTogetherBeforeACopyIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, small, perSegment = 6 * testSize, 100_000, 10
		f := newFixture(t, size, testSize, &fakeDisk{bytes: make([]byte, size-testSize)})
		keep := func(n, size int) bool {
			defer synctest.Wait()
			f.Put(idOf(n), f.sealed(n, size))
			return f.SetClass(idOf(n), Last)
		}
		const segments, chunks = 60, 10_000
		for n := range segments * perSegment {
			require.True(t, keep(n, small))
			require.True(t, keep(5000+n, 10))
		}
		free := int(f.Keepable()/segmentSize) - segments
		for n := range free + segments - 2 {
			for i := 0; n >= free && i < perSegment; i++ {
				f.SetClass(idOf((n-free)*perSegment+i), Transit)
			}
			require.True(t, keep(chunks+n, item.ChunkSize), n)
		}
		require.Equal(t, segments*perSegment, f.load(5000, 5000+segments*perSegment))
	})
}

func TestOnlyChunksThatAreUnlikelyToBeReadBackGoPastThePageCache(t *testing.T) {
	withDisk(t, func(t *testing.T, f *fixture, buffered *fakeDisk) {
		direct := &fakeDisk{bytes: buffered.bytes, maxWrites: buffered.maxWrites}
		f.disk.direct = direct
		keep := func(from, to, read int) {
			for n := from; n < to; n++ {
				f.put(Transit, n, n+1)
				require.NoError(t, f.ReadAt(idOf(n), make([]byte, read), 0))
				require.True(t, f.Keep(t.Context(), idOf(n)))
				synctest.Wait()
			}
		}
		keep(0, 30, item.ChunkSize)
		require.Zero(t, buffered.writes.Load())
		keep(30, 50, page)
		require.Greater(t, buffered.writes.Load(), int32(10))
		require.Equal(t, 50, f.load(0, 50))
	})
}

func TestCompressedSoftwareGoesPastThePageCacheAndComesBack(t *testing.T) {
	const items = 100
	content := bodyOf(1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content[:item.ChunkSize/3])
	compressed, _ := pack.Compress(item.Answer{Body: content})
	withDisk(t, func(t *testing.T, f *fixture, buffered *fakeDisk) {
		f.disk.direct = &fakeDisk{bytes: buffered.bytes, maxWrites: buffered.maxWrites}
		for n := range items {
			f.Put(idOf(n), f.salt.Seal(nil, idOf(n), compressed))
			require.True(t, f.Keep(t.Context(), idOf(n)))
			synctest.Wait()
		}
		require.Zero(t, buffered.writes.Load())
		require.False(t, f.InMemory(idOf(0)))
		for n := range items {
			require.NoError(t, f.Load(t.Context(), idOf(n)))
			require.True(t, bytes.Equal(f.salt.Seal(nil, idOf(n), compressed), f.Unchecked(idOf(n))), n)
		}
	})
}

func TestADiskIsBusyOnlyWhileACallIsSlow(t *testing.T) {
	withDisk(t, func(t *testing.T, f *fixture, d *fakeDisk) {
		f.keep(0, 20)
		f.put(Transit, 1000, 1100)
		synctest.Wait()
		require.False(t, f.InMemory(idOf(0)))
		d.latency = 3 * busyAfter
		go f.load(0, 1)
		for _, busy := range []bool{false, true, true, true, false} {
			time.Sleep(busyAfter * 2 / 3)
			require.Equal(t, busy, f.DiskIsBusy())
		}
	})
}

func TestALastCopyThatAPeerSendsAgainKeepsItsBlock(t *testing.T) {
	withDisk(t, func(t *testing.T, f *fixture, d *fakeDisk) {
		kept := f.keep(0, 100)
		writes := d.writes.Load()
		for n := range kept {
			f.put(Transit, n, n+1)
			require.Equal(t, 1, f.count(n, n+1))
			synctest.Wait()
		}
		require.Len(t, f.Kept(), kept)
		require.Equal(t, writes, d.writes.Load())
	})
}

func TestThePageCacheTakesABurstThatASlowDiskCannot(t *testing.T) {
	withDisk(t, func(t *testing.T, f *fixture, buffered *fakeDisk) {
		direct := &fakeDisk{bytes: buffered.bytes, latency: 5 * time.Millisecond}
		f.disk.direct = direct
		require.Equal(t, 40, f.keep(0, 40))
		require.Greater(t, buffered.writes.Load(), int32(maxWrites))
		spilled := buffered.writes.Load()
		time.Sleep(2 * respite)
		for n := 40; n < 50; n++ { // at a pace that the disk can take
			require.Equal(t, 1, f.keep(n, n+1))
			time.Sleep(2 * direct.latency)
		}
		require.Equal(t, spilled, buffered.writes.Load())
		require.Equal(t, 50, f.load(0, 50))
	})
}

func TestARealFileTakesChunksAndGivesThemBack(t *testing.T) {
	f := newFixture(t, diskCacheSize, testSize, nil)
	file := NewFile(t.TempDir() + "/cache")
	defer file.Close()
	f.disk.init(file)
	for n := range 50 {
		f.put(Transit, n, n+1)
		require.True(t, f.Keep(t.Context(), idOf(n)))
	}
	require.Equal(t, 50, f.load(0, 50))
}

func TestAdviceStartsAtAPageOfAnySize(t *testing.T) {
	frame := inMemoryOnly(t).frame(2)
	pages := wholePages(frame, 64<<10)
	require.Zero(t, uintptr(unsafe.Pointer(&pages[0]))%(64<<10))
	require.Less(t, len(frame)-len(pages), 64<<10)
}

func TestLoadsThatQueueForAWorkingDiskAreNotTakenForAStall(t *testing.T) {
	withDisk(t, func(t *testing.T, f *fixture, d *fakeDisk) {
		require.Equal(t, 40, f.keep(0, 40))
		f.put(Transit, 1000, 1100)
		synctest.Wait()
		f.disk.progress.sectors = sectorsAt(2 * leastRate) // most of it for others
		d.latency, d.turn = Patience/10, make(chan struct{}, 1)
		var loads sync.WaitGroup
		began := time.Now()
		for n := range 30 {
			loads.Go(func() { assert.NoError(t, f.Load(t.Context(), idOf(n)), n) })
		}
		loads.Wait()
		require.Greater(t, time.Since(began), 2*Patience)
	})
}

func TestTheCachesOwnCallsShowProgressOnADiskWithNoCounter(t *testing.T) {
	for rate, isStalled := range map[int64]bool{2 * leastRate: false, leastRate / 2: true} {
		withDisk(t, func(t *testing.T, f *fixture, d *fakeDisk) {
			require.Equal(t, 40, f.keep(0, 40))
			f.put(Transit, 1000, 1100)
			synctest.Wait()
			d.latency, d.turn = time.Duration(segmentSize*int64(time.Second)/rate), make(chan struct{}, 1)
			d.turn <- struct{}{} // the load waits behind others, which end at that rate
			go func() {
				for began := time.Now(); time.Since(began) < 2*Patience; time.Sleep(d.latency) {
					assert.NoError(t, f.disk.do(func([]byte, int64) (int, error) { return 0, nil }, nil, 1, &f.disk.lateReads))
				}
				<-d.turn
			}()
			assert.Equal(t, isStalled, errors.Is(f.Load(t.Context(), idOf(0)), ErrStalled), rate)
			time.Sleep(3 * Patience)
		})
	}
}

func TestCopiesWaitForADiskThatWritesTheJobsFilesButNotForEver(t *testing.T) {
	for name, lasts := range map[string]time.Duration{"a checkpoint": 3 * Patience, "no end": time.Hour} {
		t.Run(name, func(t *testing.T) {
			withDisk(t, func(t *testing.T, f *fixture, d *fakeDisk) {
				f.disk.progress.sectors = sectorsAt(2 * leastRate)
				d.Stall()
				resume, began := sync.OnceFunc(func() { close(*d.stall.Swap(nil)) }), time.Now()
				defer resume()
				defer time.AfterFunc(lasts, resume).Stop()
				kept := f.keep(0, 40)
				require.Equal(t, lasts < time.Hour, kept == 40, kept)
				require.LessOrEqual(t, time.Since(began), longestWait+busyAfter)
			})
		})
	}
}

func TestADevicesSectorsAreCounted(t *testing.T) {
	file := NewFile(t.TempDir() + "/cache")
	defer file.Close()
	sectors := sectorsOf(file)
	before := sectors()
	if before == 0 {
		t.Skip("the temporary directory is on no block device")
	}
	_, err := file.Write(bodyOf(1))
	require.NoError(t, errors.Join(err, file.Sync()))
	require.Greater(t, sectors(), before)
}

// sectorsAt returns the counter of a device that moves so many bytes a second.
func sectorsAt(rate int64) func() int64 {
	began := time.Now()
	return func() int64 { return int64(time.Since(began).Seconds() * float64(rate) / 512) }
}

func TestADiskThatCrawlsIsWaitedForNoLongerThanOneThatHasStalled(t *testing.T) {
	withDisk(t, func(t *testing.T, f *fixture, d *fakeDisk) {
		require.Equal(t, 40, f.keep(0, 40))
		f.put(Transit, 1000, 1100)
		synctest.Wait()
		f.disk.progress.sectors, d.latency = sectorsAt(1<<20), 3*Patience
		began := time.Now()
		require.ErrorIs(t, f.Load(t.Context(), idOf(0)), ErrStalled)
		require.Equal(t, Patience, time.Since(began))
		time.Sleep(longestWait)
	})
}
