package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"

	"kestrel.example/treecache/internal/item"
	"kestrel.example/treecache/internal/job"
)

// inRuns shuffles paths, but for runs of so many.
func inRuns(paths []string, together int) []string {
	runs := slices.Collect(slices.Chunk(paths, together))
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
	return slices.Concat(runs...)
}

func TestASnapshotThatFitsIsSweptInProportionOnceRanksKeepComingBack(t *testing.T) {
	for _, fits := range []bool{false, true} {
		inWorld(t, func(w *world) {
			paths := inRuns(slices.Concat(w.tree(300)...), 3)
			w.start(job.Spec{SavedDirs: []string{"/sw"}})
			w.plan.SnapshotsFit = fits
			w.read(paths[:300]...)
			assert.LessOrEqual(t, len(w.stored), (1+shuffledLead)*300)
			assert.Equal(t, fits, len(w.stored) > 2000, "%d files are stored", len(w.stored))
		})
	}
}

func TestASnapshotIsNotSweptForRanksThatTakeAFewFilesOfEachDirectoryInTurn(t *testing.T) {
	inWorld(t, func(w *world) {
		dirs := w.tree(100)
		w.start(job.Spec{SavedDirs: []string{"/sw"}})
		w.plan.SnapshotsFit = true
		for _, files := range dirs {
			w.read(files[7], files[4], files[1])
		}
		assert.Empty(t, w.stored)
	})
}

func TestSoftwareIsSweptInAnyOrderOfUseAndInProportionToIt(t *testing.T) {
	for _, together := range []int{1, 5} {
		inWorld(t, func(w *world) {
			paths := inRuns(slices.Concat(w.tree(150)...), together)
			w.start(job.Spec{Software: []string{"/sw"}})
			waits := w.read(paths[:120]...)
			assert.LessOrEqual(t, w.fetched(item.KindEntry, "/sw"), (1+shuffledLead)*120)
			assert.Less(t, waits+w.read(paths[120:]...), len(paths)/2)
		})
	}
}

func TestWhatLiesJustBelowUsedDirectoriesIsSweptFirst(t *testing.T) {
	inWorld(t, func(w *world) {
		used := w.files("/sw", 2, 100)
		for i := range 20 {
			dir := fmt.Sprint("/sw/p", i)
			if files := w.files(dir, 4, 100); i >= 8 {
				used = append(used, files...)
			}
			w.files(dir+"/sub/__pycache__", 2, 100)
			w.files(dir+"/sub", 2, 100)
			w.files(dir+"/sub/deep", 100, 100)
		}
		w.start(job.Spec{Software: []string{"/sw"}})
		w.read(used...)
		for _, near := range []string{"/sw/p3/f0003", "/sw/p8/sub/f0001", "/sw/p9/sub/__pycache__/f0001"} {
			assert.True(t, w.isStored(near), near)
		}
		assert.LessOrEqual(t, w.fetched(item.KindEntry, "/sw"), (1+liveLead)*len(used))
	})
}

func TestAMountPointIsNotSweptForTheSakeOfOneTreeOnIt(t *testing.T) {
	inWorld(t, func(w *world) {
		used := w.files("/mount/project", 5, 100)
		for i := range 30 {
			used = append(used, w.files(fmt.Sprint("/mount/env/d", i), 10, 100)...)
			w.files(fmt.Sprint("/mount/another/d", i), 10, 100)
		}
		w.start(job.Spec{Software: []string{"/mount"}})
		assert.Less(t, w.read(used...), 30)
		assert.LessOrEqual(t, w.fetched(item.KindEntry, "/mount/another")+w.fetched(item.KindListing, "/mount/another"), 5*liveLead)
	})
}

func TestATreeOfSymlinksIsPrefetchedAsFilesAre(t *testing.T) {
	inWorld(t, func(w *world) {
		var links []string
		for _, file := range slices.Concat(w.tree(50)...) {
			links = append(links, "/view"+file)
			w.put("/view"+file, item.Entry{Mode: syscall.S_IFLNK, Target: file})
		}
		w.start(job.Spec{Software: []string{"/sw", "/view"}})
		assert.Less(t, w.read(links...), len(links)/10)
	})
}

// The order of a sweep's steps is left to chance, and now and then it costs a launch more waits. So this goes by the median.
func TestInAShuffledOrderLargeFilesLeaveTheSweepRoomForSmallOnes(t *testing.T) {
	const launches, files = 11, 1000
	var waits []int
	for range launches {
		inWorld(t, func(w *world) {
			dirs := w.tree(files / 10)
			for _, dir := range dirs {
				w.put(dir[0], item.Entry{Mode: syscall.S_IFREG, Size: 2 * item.ChunkSize})
			}
			paths := slices.Concat(dirs...)
			rand.New(rand.NewPCG(1, 1)).Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
			w.start(job.Spec{Software: []string{"/sw"}})
			w.plan.Budget, w.plan.Keepable = 16<<20, 64<<20
			waits = append(waits, w.read(paths...))
		})
	}
	slices.Sort(waits)
	assert.Less(t, waits[launches/2], files/6, waits)
}

func TestLookingFilledFilesUpAgainDoesNotEndTheFilling(t *testing.T) {
	inWorld(t, func(w *world) {
		dirs := w.tree(100)
		w.start(job.Spec{Software: []string{"/sw"}})
		for _, file := range slices.Concat(dirs[:90]...) {
			w.read(file)
			w.stat(file)
		}
		assert.Empty(t, slices.DeleteFunc(slices.Concat(dirs[90:]...), func(p string) bool { return w.ahead[item.EntryOf(p)] }))
		// A sweep's steps run side by side, so the cold files may be any. But their number is fixed.
		guesses := w.fetched(item.KindEntry, "/sw")
		assert.Equal(t, guesses-guesses/coldEvery, len(w.stored))
	})
}

func TestASnapshotsSweepLeavesNoFileCold(t *testing.T) {
	inWorld(t, func(w *world) {
		dirs := w.tree(100)
		w.start(job.Spec{SavedDirs: []string{"/sw"}})
		w.read(slices.Concat(dirs[:20]...)...)
		assert.Empty(t, slices.DeleteFunc(slices.Concat(dirs[20:]...), w.isStored))
	})
}

func TestInAShuffledOrderLargeFilesAreLoadedOnceTheSmallOnesAre(t *testing.T) {
	inWorld(t, func(w *world) {
		dirs := w.tree(100)
		var small, large []string
		for _, files := range dirs {
			w.put(files[0], item.Entry{Mode: syscall.S_IFREG, Size: 3 * item.ChunkSize})
			small, large = append(small, files[1:]...), append(large, files[0])
		}
		rand.New(rand.NewPCG(1, 1)).Shuffle(len(small), func(i, j int) { small[i], small[j] = small[j], small[i] })
		w.start(job.Spec{Software: []string{"/sw"}})
		w.plan.Keepable = 2 << 30 // so a third of the room holds about half of them
		w.read(large[0])
		w.read(small...)
		assert.Empty(t, slices.DeleteFunc(large[1:], w.isStored))
	})
}

func TestInAShuffledOrderADirectoryThatRanksStayInGoesBeforeTheSweep(t *testing.T) {
	inWorld(t, func(w *world) {
		paths, other := slices.Concat(w.tree(150)...), w.files("/sw/other", 12, 100)
		rand.New(rand.NewPCG(1, 1)).Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
		w.start(job.Spec{Software: []string{"/sw"}})
		w.slow = make(chan struct{})
		defer close(w.slow)
		w.read(paths[:200]...)
		guesses := func() int { return w.plan.directoryAt("/sw/other").ahead }
		w.read(other[7])
		assert.Zero(t, guesses())
		w.read(other[2])
		assert.Equal(t, len(other)-2, guesses())
	})
}

func TestOneLargeDirectoryThatIsUsedWholeCountsAsSeveral(t *testing.T) {
	for files, habit := range map[int]bool{20: false, 40: true} {
		inWorld(t, func(w *world) {
			first, next := w.files("/sw/first", files, 100), w.files("/sw/next", 50, 100)
			w.start(job.Spec{Software: []string{"/sw"}})
			w.read(backwards(first)...)
			assert.Equal(t, habit, w.read(backwards(next)...) == 1, files)
		})
	}
}

func TestASnapshotsFirstLargeFileIsSweptUnlessRanksHaveLeftOthersUnread(t *testing.T) {
	for unread, want := range []bool{true, true, false} {
		inWorld(t, func(w *world) {
			dirs, others := w.tree(100), w.files("/sw/large", unread, 3*item.ChunkSize)
			large := dirs[60][0]
			w.put(large, item.Entry{Mode: syscall.S_IFREG, Size: 3 * item.ChunkSize})
			w.start(job.Spec{SavedDirs: []string{"/sw"}})
			for _, p := range others {
				w.stat(p)
			}
			w.read(slices.Concat(dirs[:20]...)...)
			assert.Equal(t, want, w.isStored(large), "%d were left unread", unread)
		})
	}
}
