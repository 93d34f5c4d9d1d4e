package store

import (
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func taken(t *testing.T, f *os.File) int64 {
	info, err := f.Stat()
	require.NoError(t, err)
	return info.Sys().(*syscall.Stat_t).Blocks * 512
}

func TestTheBudgetFollowsTheRoomOnTheDisk(t *testing.T) {
	const GiB = 1 << 30
	now := time.Now()
	allowed := func(b *budget, own, free int64) int64 {
		size, _ := b.allow(usage{own * GiB, free * GiB}, now)
		return size / GiB
	}
	b := &budget{reserve: 100 * GiB}
	require.EqualValues(t, 300, allowed(b, 0, 400))
	require.EqualValues(t, 150, allowed(b, 200, 50), "the job has written")
	require.EqualValues(t, 10, allowed(b, 30, 11), "about a quarter of what is left")
	require.EqualValues(t, 300, allowed(b, 10, 390), "space has returned")

	b.refuse(refusal{began: now}, usage{40 * GiB, 360 * GiB})
	require.EqualValues(t, 20, allowed(b, 40, 360))
	require.EqualValues(t, 10, allowed(b, 20, 360), "btrfs shows freed blocks late")
	now = now.Add(2 * fullFor)
	require.EqualValues(t, 300, allowed(b, 20, 380), "the disk was full only for a while")

	b.refuse(refusal{began: now, quota: true}, usage{40 * GiB, 360 * GiB})
	now = now.Add(time.Hour)
	require.EqualValues(t, 20, allowed(b, 20, 380))
	require.EqualValues(t, 15, allowed(b, 20, 370), "the job's files count against the quota")
	require.EqualValues(t, 10, allowed(b, 15, 200), "or they are another user's")
	require.EqualValues(t, 0, allowed(b, 0, 0), "the disk itself is full")
	require.EqualValues(t, 20, allowed(b, 10, 390))
}

func TestAFileSystemWithNoSizeIsNotFull(t *testing.T) {
	fd, err := unix.MemfdCreate("cache", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	file := os.NewFile(uintptr(fd), "cache")
	defer file.Close()
	u, err := usageOf(file)
	require.NoError(t, err)
	size, _ := (&budget{reserve: MinSize}).allow(u, time.Now())
	require.Greater(t, size, int64(1<<40))
}

// A quotaFile refuses writes that would take it beyond a limit which statfs does not show.
type quotaFile struct {
	*os.File
	limit int64
}

func (f quotaFile) WriteAt(p []byte, off int64) (int, error) {
	if u, _ := usageOf(f.File); u.own+int64(len(p)) > f.limit {
		return 0, syscall.EDQUOT
	}
	return f.File.WriteAt(p, off)
}

// withBudget runs a test on a disk of its own of 128 MiB, of which the cache leaves 32. It never sheds items below spared.
func withBudget(t *testing.T, quota int64, spared int, test func(*testing.T, *fixture, *os.File)) {
	dir := t.TempDir()
	if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=128m"); err != nil {
		t.Skipf("cannot mount a small disk: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	file := NewFile(filepath.Join(dir, "cache"))
	defer file.Close()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, diskCacheSize, testSize, quotaFile{file, quota})
		go f.KeepToBudget(t.Context(), file, 32<<20, func(bytes int64) {
			for n := spared; n < 1000 && bytes > 0; n++ {
				if f.OnDisk(idOf(n)) && f.Class(idOf(n)) == Last {
					f.SetClass(idOf(n), Transit)
					bytes -= segmentSize
				}
			}
		})
		synctest.Wait()
		test(t, f, file)
		time.Sleep(2 * Patience)
	})
}

func TestTheCacheShedsDownToItsBudgetAndGrowsAgain(t *testing.T) {
	const spared = 10
	withBudget(t, math.MaxInt64, spared, func(t *testing.T, f *fixture, file *os.File) {
		all, full := int(f.Keepable()/segmentSize), f.Room()
		require.Equal(t, all, f.keep(0, all))
		require.Greater(t, taken(t, file), int64(50<<20))
		write := func(name string, size int) {
			require.NoError(t, os.WriteFile(file.Name()+name, make([]byte, size), 0o600))
			time.Sleep(2 * latestLook)
		}
		write("-a", 60<<20)
		require.InDelta(t, 35<<20, taken(t, file), 1<<20)
		write("-b", 30<<20)
		require.LessOrEqual(t, taken(t, file), int64(spared*segmentSize))
		require.Less(t, f.Room(), full)
		require.Equal(t, spared, f.load(0, spared))
		f.keep(100, 100+all)
		require.LessOrEqual(t, taken(t, file), int64(spared*segmentSize), "the file has grown")

		require.NoError(t, errors.Join(os.Remove(file.Name()+"-a"), os.Remove(file.Name()+"-b")))
		time.Sleep(2 * latestLook)
		require.Equal(t, full, f.Room())
		f.keep(200, 200+all)
		require.Greater(t, taken(t, file), int64(50<<20))
	})
}

func TestACacheThatMeetsAQuotaGivesHalfOfItBack(t *testing.T) {
	const quota = 40 << 20
	withBudget(t, quota, 0, func(t *testing.T, f *fixture, file *os.File) {
		f.keep(0, 100)
		time.Sleep(2 * fullFor)
		f.keep(100, 200)
		require.InDelta(t, quota/2, taken(t, file), 4<<20)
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

func TestACacheGivesRoomBackThoughBtrfsIsAtItsQuota(t *testing.T) {
	const quota = 48 << 20
	dir := t.TempDir()
	format := exec.Command("sh", "-ec", `truncate -s 256M image; mkfs.btrfs -q image; mkdir disk; mount -o loop image disk
		btrfs quota enable disk; btrfs subvolume create disk/own; btrfs qgroup limit "$0" disk/own`, fmt.Sprint(quota))
	format.Dir = dir
	t.Cleanup(func() { _ = syscall.Unmount(dir+"/disk", syscall.MNT_DETACH) })
	if out, err := format.CombinedOutput(); err != nil {
		t.Skipf("cannot mount btrfs: %v: %s", err, out)
	}
	file := NewFile(dir + "/disk/own/cache")
	f := newFixture(t, diskCacheSize, testSize, file)
	var keeper sync.WaitGroup
	keeper.Go(func() { f.KeepToBudget(t.Context(), file, 1, func(int64) {}) })
	t.Cleanup(func() { keeper.Wait(); _ = file.Close() })
	require.Eventually(t, func() bool { return hasBallast(dir) }, time.Minute, time.Millisecond)
	var err error
	for at := int64(0); err == nil; at += page {
		_, err = file.WriteAt(make([]byte, page), at)
	}
	require.ErrorIs(t, err, syscall.EDQUOT)
	require.NoError(t, file.Sync())
	f.disk.noteRefusal(err, time.Now())
	require.Eventually(t, func() bool { return taken(t, file) < quota*3/4 }, time.Minute, time.Millisecond)
}

// hasBallast reports whether this process holds a file with no name below dir that takes room.
func hasBallast(dir string) bool {
	open, _ := filepath.Glob("/proc/self/fd/*")
	return slices.ContainsFunc(open, func(fd string) bool {
		var stat syscall.Stat_t
		name, _ := os.Readlink(fd)
		return strings.HasPrefix(name, dir) && syscall.Stat(fd, &stat) == nil && stat.Nlink == 0 && stat.Blocks > 0
	})
}
